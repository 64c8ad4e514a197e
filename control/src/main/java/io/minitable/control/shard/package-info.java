/**
 * Splits, merges, moves and repairs sample shards.
 *
 * <p>The controllers direct no copy. A new replica is only named in the catalog. It then copies another replica's files
 * by itself, or else the tablets fill it. The old one goes once the new ones can answer every read that it could. So each step
 * follows from the catalog and the latest reports, and a new leader carries on with no record of its own.
 *
 * <p>The shards that are not being built always tile the table.
 */
@NullMarked
package io.minitable.control.shard;

import org.jspecify.annotations.NullMarked;
