/**
 * Raft for many groups, with no I/O and no clock. Messages and ticks go in; the log changes, and at the end of a turn each
 * group says what it has to send.
 *
 * <p>Nodes put a <em>beat</em> on every batch of messages. It names the node's <em>generation</em>, which changes whenever
 * one of its replicas stops leading, changes the members or stops following. So a beat repeats the last append and the last
 * acknowledgement of its generation, for all groups at once, and a group with nothing to do sends nothing.
 *
 * <ul>
 *   <li>A vote or an acknowledgement is sent only once what it promises is synced.
 *   <li>A read is confirmed when most voters have echoed a later <em>round</em> while they followed.
 *   <li>A time is <em>closed</em> for a group when most voters had synced it while they followed. Every batch raises the
 *       receiver's <em>floor</em> to the sender's, so the votes bring that time to every later leader.
 *   <li>Members change one at a time, and count from when they are appended.
 * </ul>
 */
@NullMarked
package io.minitable.replication.consensus;

import org.jspecify.annotations.NullMarked;
