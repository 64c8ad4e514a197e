/**
 * Tells whether two nodes have seen one history of some keys.
 *
 * <p>Each leader of a tablet starts a <i>branch</i> with a random id, and the tablet's replicated state lists the latest
 * ones. That list and the tablet's timestamp are its <i>lineage</i>. Splits, merges and moves carry it along. While nothing
 * committed is lost, of any two lineages of a key one leads to the other. A tablet that comes back from an old copy
 * starts a new branch too early, and so its lineage <i>forks</i> from the one that a <i>witness</i> remembers.
 */
@NullMarked
package io.minitable.rpc.history;

import org.jspecify.annotations.NullMarked;
