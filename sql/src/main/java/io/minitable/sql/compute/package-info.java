/**
 * The Java bodies of built-in functions and casts: plain code for one row, which the vector engine applies wherever it has no
 * kernel, and which the binder uses to fold constants.
 *
 * <p>Invariant: a body gives the value or the SQLSTATE that the function's DuckDB SQL gives, or else it {@linkplain
 * io.minitable.sql.function.JavaBody.Declined declines}. A query may run in either engine, and must not show which.
 */
@NullMarked
package io.minitable.sql.compute;

import org.jspecify.annotations.NullMarked;
