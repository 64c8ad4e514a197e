package io.minitable.sample.query;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.SamplingDescriptor;
import io.minitable.scheduling.Lane;
import io.minitable.scheduling.MeasuredCost;
import io.minitable.sql.fragment.FragmentHashes;

/**
 * What this server has spent on fragments lately, by their {@linkplain FragmentHashes#family family} and about how many rows they had
 * to scan. A refresh scans none. Any thread may call.
 */
final class FragmentCosts {
    private static final int MAX_ENTRIES = 20_000;

    private final LoadingCache<Key, Entry> entries =
            CacheBuilder.newBuilder().maximumSize(MAX_ENTRIES).build(CacheLoader.from(Entry::new));

    /** Numbers of rows between the same powers of 4 have one magnitude. */
    private record Key(long tableId, SamplingDescriptor by, String rate, int family, int magnitude) {}

    static final class Entry {
        private final MeasuredCost cost = new MeasuredCost();
        private volatile boolean isBuild = true;

        Lane lane() {
            return cost.lane(isBuild);
        }

        /** Whether the result of such a scan will probably be kept. */
        boolean isBuild() {
            return isBuild;
        }

        void finished(long nanos, boolean wasBuild) {
            cost.add(nanos);
            isBuild = wasBuild;
        }

        void stopped(long nanos) {
            cost.addLowerBound(nanos);
        }
    }

    Entry of(SampleQueryRequest request, long rowsToScan) {
        return entries.getUnchecked(new Key(
                request.getTableId(),
                request.getBy(),
                request.getRate(),
                FragmentHashes.family(request.getQuery()),
                (Long.SIZE + 1 - Long.numberOfLeadingZeros(rowsToScan)) / 2));
    }
}
