/**
 * The messages that nodes exchange and store, generated from {@code src/main/protobuf}. The calls that carry them are in
 * {@code io.minitable.rpc.methods}. In the order in which a write meets them, the files are:
 *
 * <ol>
 *   <li>{@code routing}: a client finds the table and its tablets.
 *   <li>{@code tablet}: it writes to a tablet's leader.
 *   <li>{@code replication} and {@code tablet_state}: the replicas log the write and apply it.
 *   <li>{@code forward}: the leader sends the change to sample servers.
 *   <li>{@code keeper}: they report their frontiers, and a gateway reads the watermark.
 *   <li>{@code query}: the gateway asks the shards for partial results.
 * </ol>
 *
 * <p>Off that path, {@code control} is what nodes ask of the controllers, {@code tablet_admin} and {@code shard} are the
 * upkeep of tablets and sample shards, and {@code control_state} is what the controllers store. {@code common} and
 * {@code catalog} hold shared values. Each of the other files serves one feature, which its first comment names.
 *
 * <p>The messages of {@code replication}, {@code tablet_state}, {@code control_state}, {@code keeper} and
 * {@code sample_store}, and those that they contain, reach the disk, so their field numbers belong to the data folder's
 * format. Those that {@code backup} stores belong to the format of backups.
 */
package io.minitable.protocol;
