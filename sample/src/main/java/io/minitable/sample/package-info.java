/**
 * The sample server. Segments and snapshots arrive in {@code replica}, their rows are kept by {@code store}, and
 * {@code query} answers gateways from them. It runs {@code scan} over the columns of {@code block}, and
 * {@code derive} computes the functions that the scan lacks.
 */
@NullMarked
package io.minitable.sample;

import org.jspecify.annotations.NullMarked;
