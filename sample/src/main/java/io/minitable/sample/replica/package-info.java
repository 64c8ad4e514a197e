/**
 * A sample server's replicas: what they hold, which messages they take, and which reads they may answer.
 *
 * <p>For each band, a replica maps key ranges to a <i>floor</i> and a <i>frontier</i>. Its store holds exactly the
 * source's rows of a range at every timestamp from the floor to the frontier. After a crash both are back at the
 * last checkpoint. Every message has a lineage, and only one that agrees with all the earlier ones
 * is applied. A store whose history the source has lost is set aside, never read again.
 *
 * <p>A replica with no rows may take another's checkpoint for its own, with the lineages that belong to it.
 *
 * <p>A range that is being replaced has neither, so it takes no segment and admits no read. A fold raises the floors
 * before it starts, and never above a frontier or a pinned read.
 */
@NullMarked
package io.minitable.sample.replica;

import org.jspecify.annotations.NullMarked;
