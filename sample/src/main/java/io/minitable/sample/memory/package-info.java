/**
 * Shard storage on the heap, for tests and the simulator. It counts rows with signs, so a change
 * that is applied twice or never shows as a wrong row.
 */
@NullMarked
package io.minitable.sample.memory;

import org.jspecify.annotations.NullMarked;
