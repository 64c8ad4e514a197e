/**
 * Counts how often each value occurs in each group, for distinct counts and quantiles.
 *
 * <p>A <i>pair</i> is an <i>owner</i>, which numbers a group, and a value's {@linkplain io.minitable.sql.fragment.ValueCounts code}. Its count
 * may be negative, and then says that rows were removed. A wide code has two halves, and any other is its own second half.
 *
 * <p>Invariant: a code belongs to the same <i>partition</i> on every node. So millions of pairs are added up a partition at a time, in a
 * table that fits a core's cache, and by several threads that share nothing. Between uses they lie packed in pages.
 */
@NullMarked
package io.minitable.vector.pair;

import org.jspecify.annotations.NullMarked;
