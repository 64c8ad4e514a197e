/**
 * Prints the typed tree as DuckDB SQL that gives PostgreSQL's answers. The SQL needs no macros and does not depend on DuckDB's time
 * zone, null order or integer division settings.
 */
@NullMarked
package io.minitable.duckdb.emit;

import org.jspecify.annotations.NullMarked;
