/**
 * What replicas do on one node: starting, applying, catching up, moving and leaving.
 *
 * <p>A replica's <em>log</em> is blank until it is founded or takes a snapshot. Its <em>machine</em> is missing until
 * then too, and also for a split's child after a crash, until the parent applies the split again. Each start begins a
 * new <em>incarnation</em>, whose <em>stage</em> is to recover until the rule in {@code rejoin} lets it <em>join</em>.
 */
@NullMarked
package io.minitable.replication.group;

import org.jspecify.annotations.NullMarked;
