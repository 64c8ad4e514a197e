/**
 * A tablet's state machine and the way that it lies in the store. Nothing here knows of Raft, the network or a clock.
 *
 * <ul>
 *   <li>One log entry is one batch: its rows, change records, retry records, {@code last} and the applied index
 *       survive a crash together or not at all. A large entry takes several, each with the writes that are left,
 *       which a restart finishes.
 *   <li>A write commits above {@code last}, and {@code last} never goes back.
 *   <li>Rows and change records are keyed by table, not by tablet, so a split moves no data. It follows that the
 *       replicas of one node never overlap.
 *   <li>Applying an entry depends only on replicated state, so all replicas agree.
 * </ul>
 */
@NullMarked
package io.minitable.tablet.state;

import org.jspecify.annotations.NullMarked;
