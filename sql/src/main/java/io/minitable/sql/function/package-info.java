/**
 * The built-in functions and operators: their PostgreSQL signatures, each beside the DuckDB SQL
 * that computes the same answer.
 *
 * <p>A call passes through here twice. The binder hands it to {@link io.minitable.sql.function.Typing}, which chooses an
 * overload, converts the arguments and folds constants. The printer hands the typed call to {@link
 * io.minitable.sql.function.Builtins}, which fills that overload's {@link io.minitable.sql.function.Template}. The
 * overloads are in the classes that {@code Builtins} lists, and {@code Registry} explains how they are written.
 *
 * <p>Invariant: a user's text reaches DuckDB only as a literal, through {@link io.minitable.sql.function.Literals}.
 */
@NullMarked
package io.minitable.sql.function;

import org.jspecify.annotations.NullMarked;
