/**
 * Elections and agreement for one group, by MicroRaft. No other package knows that library.
 *
 * <p>MicroRaft sees indexes, terms and members, but no command, disk or state machine. Its use is safe only with these
 * rules:
 *
 * <ul>
 *   <li>Four voters get a fifth that never answers, because it would commit on two of four.
 *   <li>Whatever is thrown inside it halts the node, because it would only log that and go on.
 *   <li>A node that is not a voter in its own effective members asks for no votes, because it would count its own.
 *   <li>A node whose pre-vote is refused from a higher term adopts that term, or the group may never elect.
 *   <li>Votes and acknowledgements wait until what they promise is synced, and so does the leader's own.
 * </ul>
 */
@NullMarked
package io.minitable.replication.consensus;

import org.jspecify.annotations.NullMarked;
