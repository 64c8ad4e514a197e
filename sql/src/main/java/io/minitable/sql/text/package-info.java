/**
 * Functions of text, JSON and arrays of text, computed on UTF-8 bytes with no object for each row.
 *
 * <p>{@link io.minitable.sql.text.Terms} compiles an expression into a tree of {@link io.minitable.sql.text.Term}s.
 *
 * <p>Invariants: a term gives what the function's DuckDB SQL gives, or declines the row. It never fails, so errors and odd
 * spellings are written once, in that SQL. Its time for a row is linear in the row's bytes, and its memory is bounded.
 */
@NullMarked
package io.minitable.sql.text;

import org.jspecify.annotations.NullMarked;
