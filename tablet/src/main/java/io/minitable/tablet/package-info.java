/**
 * The tablet server: it holds replicas of the source tables' key ranges.
 *
 * <p>A write comes in through {@code server}, is packed into a log entry in {@code replica}, is applied in {@code state}
 * and ends in {@code storage}. Then {@code forward} sends it to the samples. Through {@code api}, that package and
 * {@code query} see only committed history.
 *
 * <p>{@code pin} holds tablets at one timestamp for exact queries and for {@code backup}, and {@code tail} keeps the rows with the
 * largest numbers for the bounds of sums. {@code sweep} deletes expired rows, and those of large deletes.
 */
@NullMarked
package io.minitable.tablet;

import org.jspecify.annotations.NullMarked;
