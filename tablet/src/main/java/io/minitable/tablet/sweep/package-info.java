/**
 * Deletes many rows where they lie: those that have expired, and those of a large {@code DELETE}. A <em>sweep</em> reads a page of rows
 * on the leader, picks some, and logs one request that deletes each of them if it has not been written since.
 *
 * <ul>
 *   <li>These are ordinary deletes, so replicas, samples and pins follow them as they do any other.
 *   <li>Pages go in key order. Rows are stored with the sampled ones first, so in stored order a sweep would empty the samples
 *       long before the table, and every estimate would be too low meanwhile.
 *   <li>All the sweeps of a server share one pace.
 * </ul>
 */
@NullMarked
package io.minitable.tablet.sweep;

import org.jspecify.annotations.NullMarked;
