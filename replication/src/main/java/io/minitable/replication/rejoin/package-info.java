/**
 * The rule by which a replica may vote and acknowledge again. It has no I/O and knows no Raft library, so an exhaustive
 * model runs the very class that the nodes run.
 */
@NullMarked
package io.minitable.replication.rejoin;

import org.jspecify.annotations.NullMarked;
