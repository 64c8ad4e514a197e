/**
 * Has sample servers merge a result that is too large for a gateway, each a hash partition of it.
 *
 * <p>A <i>partition</i> is the rows whose value of one expression falls into a range of {@linkplain io.minitable.sql.function.HashBuckets
 * buckets}. To shards it is one more filter. Its <i>owner</i> is a sample server that does for it what a gateway does for a small result:
 * it reads it from every shard, keeps it as a standing result, and refreshes it from the shards' changes. The gateway gets only figures.
 *
 * <p>Invariant: a request names its partition and its watermark in full, so any server can answer it, and none keeps anything but a
 * cache. Gateways agree on the owners only so that they share that cache.
 */
@NullMarked
package io.minitable.query.exchange;

import org.jspecify.annotations.NullMarked;
