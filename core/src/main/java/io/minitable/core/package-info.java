/**
 * The values that every other module speaks in: keys and their ranges, the hash and its bands, schemas and rows.
 *
 * <p>The values are immutable, except {@link io.minitable.core.KeyRangeMap}. Keys and row values describe their own
 * layout, so a tablet can hash, order and merge them without a schema.
 */
@NullMarked
package io.minitable.core;

import org.jspecify.annotations.NullMarked;
