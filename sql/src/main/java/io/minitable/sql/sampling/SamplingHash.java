package io.minitable.sql.sampling;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.core.Key;
import io.minitable.core.Sampling;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes a {@link Sampling}'s hash of keys. Any thread may use it. */
public final class SamplingHash {
    private static final int MAX_COMPILED = 1_024;
    private static final int RECENT_KEYS = 4_096;
    private static final int MAX_RECENT_KEY_BYTES = 512;
    private static final SamplingHash OF_ROWS = new SamplingHash(Sampling.ROWS);
    private static final LoadingCache<Sampling, SamplingHash> COMPILED =
            CacheBuilder.newBuilder().maximumSize(MAX_COMPILED).softValues().build(CacheLoader.from(SamplingHash::new));

    private final List<SiteColumn> columns;

    /** By the low bits of the key's own hash. Threads may race for a slot, since an entry is immutable. */
    private final @Nullable Hashed[] recent = new Hashed[RECENT_KEYS];

    private record Hashed(Key key, long hash) {}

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

    /**
     * The same, for a caller that has {@link Key#hash} at hand. It remembers its latest answers, since a tablet asks
     * several times about each write.
     */
    long of(Key key, long keyHash) {
        if (columns.isEmpty()) {
            return keyHash;
        }
        int slot = (int) keyHash & (RECENT_KEYS - 1);
        Hashed known = recent[slot];
        if (known == null || !known.key.equals(key)) {
            known = new Hashed(key, of(key));
            recent[slot] = key.bytes().length <= MAX_RECENT_KEY_BYTES ? known : null;
        }
        return known.hash;
    }

    /** A position after the key, up to which all keys are of its site: by host, the end of {@code a.org/…} for {@code a.org/x}. */
    public Key endOfRun(Key key) {
        return columns.stream()
                .map(column -> column.endOfRun(key))
                .min(Comparator.naturalOrder())
                .orElseGet(key::successor);
    }
}
