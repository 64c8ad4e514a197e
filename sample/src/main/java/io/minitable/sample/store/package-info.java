/**
 * The sample store: for each band of a shard, a list of immutable {@link io.minitable.vector.block blocks}.
 *
 * <p>Changes wait in a queue, and then become a short block of their new versions and a <i>death</i> for each version
 * that they replace. A fold only forgets old deaths. Compaction copies rows to other blocks in the background, and no
 * read can tell. The <i>base</i> is the blocks that each hold a key range of their own; sweeps move changes into it.
 *
 * <p>A band's state is immutable and replaced whole, so readers take no lock. Memory outside the heap is freed only when no
 * lease covers it. Nothing is durable but what the last checkpoint names, and no file that it names is changed or deleted.
 * Only the store's own checks and failures make it damaged, never a query's error.
 */
@NullMarked
package io.minitable.sample.store;

import org.jspecify.annotations.NullMarked;
