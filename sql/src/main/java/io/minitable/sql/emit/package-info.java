/**
 * Prints the typed tree as DuckDB SQL that gives PostgreSQL's answers. The SQL needs no macros and
 * does not depend on DuckDB's time zone, null order or integer division settings. Where DuckDB's operators
 * behave otherwise than PostgreSQL's, the plan is rewritten first, after all planning and estimating.
 */
@NullMarked
package io.minitable.sql.emit;

import org.jspecify.annotations.NullMarked;
