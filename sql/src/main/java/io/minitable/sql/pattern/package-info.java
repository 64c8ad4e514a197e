/**
 * {@code LIKE} patterns and regular expressions as one kind of tree, {@link io.minitable.sql.pattern.Regular}, and as a deterministic
 * automaton over UTF-8. Sizes are bounded: a pattern that is too large, or not plainly valid, has neither and is left to DuckDB.
 */
@NullMarked
package io.minitable.sql.pattern;

import org.jspecify.annotations.NullMarked;
