/**
 * Computes the expressions for which the executor has no kernel, and its unnests and joins.
 *
 * <p>Functions of text and JSON run {@linkplain io.minitable.vector.derive.InPlace in place}, and others in the engine's worker process, both
 * as seldom as they can. An expression whose inputs have few possible values is computed once for each, into a {@link
 * io.minitable.vector.derive.LookupTable}. Any other is computed once for each row of a block that a query wants, into a
 * {@link io.minitable.vector.derive.BlockResult}. Blocks never change and dictionaries only grow, so neither is ever out
 * of date. One cache of bounded size holds both for all queries.
 *
 * <p>An expression's <i>word</i> for a row is a {@code long}: its integer, the bits of its float, or the code of its
 * string.
 *
 * <p>Invariants: a failure is reported only at a row that was asked for, and whose inputs cause it. Nothing that is
 * cached refers to the memory of a store.
 */
@NullMarked
package io.minitable.vector.derive;

import org.jspecify.annotations.NullMarked;
