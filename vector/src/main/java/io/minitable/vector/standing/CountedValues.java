package io.minitable.vector.standing;

import io.minitable.vector.page.Page;
import io.minitable.vector.pair.DistinctCounts;
import io.minitable.vector.pair.PairPile;
import io.minitable.vector.parallel.SpareCores;
import java.util.function.IntUnaryOperator;

/** One state of all the shards together: how often each value occurs in each hash part of each scope. */
sealed interface CountedValues permits CountedValues.Distinct, RankedValues, RollingValues {
    /** Makes room for so many scopes in all. The keys, without the hash part, are those of the rows that are new. */
    void addScopes(int scopeCount, Page keys, IntUnaryOperator scopeOfRow);

    /** Applies some changes, whose owners are a scope above a hash part. The checkpoint may throw. */
    void add(PairPile changes, Runnable checkpoint);

    /** About how much memory some changes take, together with what {@link #add} makes of them. */
    long bytesToApply(PairPile changes);

    long sizeBytes();

    record Distinct(DistinctCounts counts) implements CountedValues {
        @Override
        public void addScopes(int scopeCount, Page keys, IntUnaryOperator scopeOfRow) {
            counts.makeRoom(scopeCount);
        }

        @Override
        public void add(PairPile changes, Runnable checkpoint) {
            counts.add(changes, SpareCores.forRows(changes.pairCount()), checkpoint);
        }

        @Override
        public long bytesToApply(PairPile changes) {
            return 2 * changes.sizeBytes() + counts.bytesOfThreads(changes, SpareCores.MAX_THREADS);
        }

        @Override
        public long sizeBytes() {
            return counts.sizeBytes();
        }
    }
}
