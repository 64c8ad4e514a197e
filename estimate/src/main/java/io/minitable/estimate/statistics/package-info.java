/**
 * Estimators and 95% intervals for a Bernoulli sample, as plain arithmetic on what the sample's aggregates give, and
 * on what the source's tails show of outliers.
 *
 * <p>A side that the sample cannot bound is infinite here, and NULL in SQL.
 */
@NullMarked
package io.minitable.estimate.statistics;

import org.jspecify.annotations.NullMarked;
