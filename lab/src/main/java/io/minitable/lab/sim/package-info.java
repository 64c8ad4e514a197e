/**
 * The whole system on a virtual clock, network and disk. Controllers, tablet servers, sample servers and clients are the
 * production classes; only RocksDB, the column store, SQL and the sockets are left out.
 *
 * <p>A seed decides everything, so a run replays exactly. A run is load under random faults, then healing and a demand
 * for progress, then a check of all that the clients saw. Some runs also have disasters, which may lose writes, but
 * only with a report.
 */
@NullMarked
package io.minitable.lab.sim;

import org.jspecify.annotations.NullMarked;
