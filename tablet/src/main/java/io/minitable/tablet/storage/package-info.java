/**
 * The ordered byte store under all the tablets of a node: RocksDB, and a twin in memory.
 *
 * <p>The store has no log of its own, as the Raft log is one already. A crash takes it back to some
 * batch at or after the last flush, in all spaces alike, and never to the middle of a batch. Only a
 * {@link io.minitable.tablet.storage.RowFile} that was ingested later may survive too.
 *
 * <p>The loop reads only rows that a {@link io.minitable.tablet.storage.RowLoader} has brought into memory, except
 * for those past its bound and the later batches of a large entry.
 */
@NullMarked
package io.minitable.tablet.storage;

import org.jspecify.annotations.NullMarked;
