/**
 * Row batches, in which results travel between servers and between engines without loss. A batch names its columns' types as
 * DuckDB does, but is written and read without it.
 */
@NullMarked
package io.minitable.types.batch;

import org.jspecify.annotations.NullMarked;
