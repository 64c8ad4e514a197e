/**
 * Turns SQL text into the syntax tree, with PostgreSQL's tokens and precedence. Time is linear in the
 * length of the text and nesting is bounded, so no input can exhaust the stack.
 *
 * <p>{@link io.minitable.sql.parse.Parser} chooses a parser by a statement's first word. They all share one {@code Tokens}.
 * A query descends from {@code QueryParser} through {@code ExpressionParser} and {@code OperandParser} to {@code
 * CallParser}.
 */
@NullMarked
package io.minitable.sql.parse;

import org.jspecify.annotations.NullMarked;
