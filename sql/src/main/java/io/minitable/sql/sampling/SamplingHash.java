package io.minitable.sql.sampling;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.core.Key;
import io.minitable.core.Sampling;
import java.util.Comparator;
import java.util.List;

/** Computes a {@link Sampling}'s hash of keys. Any thread may use it. */
public final class SamplingHash {
    private static final int MAX_COMPILED = 4_096;
    private static final SamplingHash OF_ROWS = new SamplingHash(Sampling.ROWS);
    private static final LoadingCache<Sampling, SamplingHash> COMPILED =
            CacheBuilder.newBuilder().maximumSize(MAX_COMPILED).build(CacheLoader.from(SamplingHash::new));

    private final List<SiteColumn> columns;

    private SamplingHash(Sampling sampling) {
        this.columns = sampling.parts().stream().map(SiteColumn::of).toList();
    }

    public static SamplingHash by(Sampling sampling) {
        return sampling.isRows() ? OF_ROWS : COMPILED.getUnchecked(sampling);
    }

    /** The unsigned hash that decides which of the sampling's samples hold the row. Fails unless the key is well formed. */
    public long of(Key key) {
        Key site = columns.isEmpty() ? key : columns.getFirst().valueIn(key);
        for (int i = 1; i < columns.size(); i++) {
            site = site.followedBy(columns.get(i).valueIn(key));
        }
        return site.hash();
    }

    /** A position after the key, up to which all keys are of its site: by host, the end of {@code a.org/…} for {@code a.org/x}. */
    public Key endOfRun(Key key) {
        return columns.stream()
                .map(column -> column.endOfRun(key))
                .min(Comparator.naturalOrder())
                .orElseGet(key::successor);
    }
}
