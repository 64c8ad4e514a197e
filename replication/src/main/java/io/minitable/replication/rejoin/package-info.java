/**
 * The rule by which a replica may vote and acknowledge again. It has no I/O and does not depend on the Raft core, so an exhaustive
 * model runs the very class that the nodes run.
 */
@NullMarked
package io.minitable.replication.rejoin;

import org.jspecify.annotations.NullMarked;
