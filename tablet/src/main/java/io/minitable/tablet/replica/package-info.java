/**
 * Joins tablets to their Raft groups: proposals in, snapshots out and in, and the care of the store that they share.
 *
 * <ul>
 *   <li>The replicas of one table on one node never overlap, counting those whose snapshots are still arriving.
 *   <li>The loop never waits for a flush or a compaction. When those fall behind, writes wait, and are then refused.
 *   <li>Nothing is served from a store in which a checksum has failed. Its replicas are fetched anew.
 *   <li>A replica of a tablet that a force gave up is destroyed only once its rows are durable elsewhere.
 * </ul>
 */
@NullMarked
package io.minitable.tablet.replica;

import org.jspecify.annotations.NullMarked;
