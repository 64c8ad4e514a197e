package io.minitable.vector.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.type.SqlType;
import io.minitable.vector.block.Dictionary;
import java.util.Arrays;

/** Keeps the {@linkplain ValueCounts wide codes} of dictionaries' entries, for all queries. Any thread may use it. */
final class WideCodes {
    private final Cache<Dictionary, long[]> known;

    WideCodes(long maxBytes) {
        this.known = Caffeine.newBuilder()
                .executor(Runnable::run)
                .weakKeys()
                .expireAfterAccess(ShapeCache.IDLE_LIMIT)
                .maximumWeight(maxBytes / Long.BYTES)
                .<Dictionary, long[]>weigher((_, halves) -> halves.length)
                .build();
    }

    /** The codes of the entries that a dictionary has now. Threads may race to fill one in, as they write the same. */
    @SuppressWarnings("ArrayRecordComponent")
    record Table(Dictionary dictionary, SqlType type, long[] halves) {
        void copy(int entry, long[] out, int at) {
            out[at] = halves[2 * entry];
            out[at + 1] = halves[2 * entry + 1];
            if (out[at] == 0 || out[at + 1] == 0) {
                ValueCounts.wideCode(dictionary.get(entry), type, out, at);
                System.arraycopy(out, at, halves, 2 * entry, 2);
            }
        }
    }

    Table of(Dictionary dictionary, SqlType type) {
        int size = dictionary.size();
        long[] halves = known.asMap()
                .compute(
                        dictionary,
                        (_, old) -> old == null
                                ? new long[2 * size]
                                : old.length < 2 * size ? Arrays.copyOf(old, 2 * (size + size / 8)) : old);
        return new Table(dictionary, type, halves);
    }

    long sizeBytes() {
        return Long.BYTES
                * known.policy().eviction().orElseThrow().weightedSize().orElse(0);
    }
}
