/**
 * The {@link io.minitable.tablet.storage.Store} of a real node, on RocksDB. No other package calls RocksDB.
 */
@NullMarked
package io.minitable.tablet.storage.rocks;

import org.jspecify.annotations.NullMarked;
