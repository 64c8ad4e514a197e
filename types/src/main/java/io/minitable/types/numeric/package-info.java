/**
 * PostgreSQL's arithmetic on numerics, with all their digits.
 *
 * <p>Invariant: DuckDB calls these too, where a call cannot be interrupted and its memory is not counted, so each bounds its input.
 */
@NullMarked
package io.minitable.types.numeric;

import org.jspecify.annotations.NullMarked;
