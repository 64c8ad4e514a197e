/**
 * Makes a regular expression match the same text in DuckDB, which takes the first match, as in PostgreSQL, which takes
 * the longest.
 */
@NullMarked
package io.minitable.sql.function.regex;

import org.jspecify.annotations.NullMarked;
