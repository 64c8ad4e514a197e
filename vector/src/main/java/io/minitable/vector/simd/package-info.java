/**
 * Inner loops in the Vector API, at the processor's own width. They take and give only arrays, since a vector that crosses a
 * call which is not inlined becomes an object.
 */
@NullMarked
package io.minitable.vector.simd;

import org.jspecify.annotations.NullMarked;
