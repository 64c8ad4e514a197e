/**
 * One long test of the promises under faults, with a judge that shares nothing with {@code minitable check}.
 *
 * <p>Start at {@link PromisesTest}. While {@link Faults} harms the cluster, a {@link Crowd} of clients uses the {@link
 * Ledger} table and adds what it sees to the {@link Evidence}. {@link KeyRecord} then judges the rows, and {@link
 * Timeline} the watermarks and ages. {@link Truncations} does all that for a second table.
 */
package io.minitable.acceptance.promises;
