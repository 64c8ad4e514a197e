/**
 * The columns that a shard's rows are stored in, and the view through which queries read them.
 *
 * <p>A {@link io.minitable.vector.block.Block} is an immutable run of row versions in key order. Its {@link
 * io.minitable.vector.block.Visibility} says when each was replaced. A {@link io.minitable.vector.block.ShardView} pairs
 * blocks with the rows that are visible at one timestamp. A <i>bitmap</i> is a {@code long[]} with bit {@code row % 64}
 * of word {@code row / 64} for each row, and no bit beyond the last row.
 *
 * <p>Columns and dictionaries are outside the heap, little-endian. Those of a store may be used by any thread, but only
 * while a view that has them is open. No stored byte is used before its checksum has passed.
 */
@NullMarked
package io.minitable.vector.block;

import org.jspecify.annotations.NullMarked;
