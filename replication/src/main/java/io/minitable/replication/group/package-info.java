/**
 * The life of replicas on one node: starting, applying, catching up, moving and leaving.
 *
 * <p>A replica has three parts, and each may be missing. Its <em>log</em> is blank until it is founded or takes a
 * snapshot. Its <em>machine</em> is missing until then too, and also for a split's child after a crash, until the
 * parent applies the split again. Its <em>seat</em> is taken only once the replica has <em>joined</em>: it has either
 * had no earlier life, or has heard from every node that could have counted on that life.
 */
@NullMarked
package io.minitable.replication.group;

import org.jspecify.annotations.NullMarked;
