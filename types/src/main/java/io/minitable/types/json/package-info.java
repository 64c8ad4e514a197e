/**
 * Compares, joins and edits {@code jsonb} values as PostgreSQL does.
 *
 * <p>Invariant: DuckDB calls these too, where a call cannot be interrupted and its memory is not counted, so each bounds its input.
 */
@NullMarked
package io.minitable.types.json;

import org.jspecify.annotations.NullMarked;
