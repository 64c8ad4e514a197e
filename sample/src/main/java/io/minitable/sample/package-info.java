/**
 * The sample server. Segments and snapshots arrive in {@code replica}, their rows are kept by {@code store}, and
 * {@code query} answers gateways from them, with the executor of {@code io.minitable.vector}.
 */
@NullMarked
package io.minitable.sample;

import org.jspecify.annotations.NullMarked;
