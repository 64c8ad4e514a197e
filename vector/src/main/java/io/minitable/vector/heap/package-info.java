/**
 * The one door through which the engine's arrays come onto the Java heap.
 *
 * <p>Budgets divide memory among queries and caches by estimates, which come late and leave things out. The door goes by the heap itself,
 * so it holds whatever those miss. Invariant: a query that has taken much takes no more unless the heap keeps room for the rest of the node.
 *
 * <p>So any allocation in a query may fail. What queries share must make its arrays before it changes, or be dropped after a refusal.
 */
@NullMarked
package io.minitable.vector.heap;

import org.jspecify.annotations.NullMarked;
