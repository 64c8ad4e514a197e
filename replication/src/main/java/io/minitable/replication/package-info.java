/**
 * Replicated groups: many Raft groups on one loop and one shared log.
 *
 * <p>A {@link io.minitable.replication.ReplicationHost} runs the replicas of one node. Each replica
 * feeds committed commands to a {@link io.minitable.replication.StateMachine}, whose durable form
 * belongs to a {@link io.minitable.replication.StateStore}. Every method here is called on the
 * node's loop, and every future completes on it.
 *
 * <ul>
 *   <li>A command is applied only after a majority of the voters has synced it.
 *   <li>The log is trimmed only up to what the store has flushed.
 *   <li>A replica that has started neither votes nor acknowledges until it has everything that it ever promised.
 *   <li>A log that is known to lack entries is never reported as all that its replica had.
 *   <li>A group at rest has at most three voters, and a move passes through four.
 * </ul>
 */
@NullMarked
package io.minitable.replication;

import org.jspecify.annotations.NullMarked;
