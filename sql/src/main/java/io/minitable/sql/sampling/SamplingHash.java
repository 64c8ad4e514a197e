package io.minitable.sql.sampling;

import io.minitable.core.Key;
import io.minitable.core.Sampling;
import java.util.List;
import java.util.function.UnaryOperator;

/** Computes a {@link Sampling}'s hash of keys. Any thread may use it. */
public final class SamplingHash {
    private static final SamplingHash OF_ROWS = new SamplingHash(List.of(UnaryOperator.identity()));

    /** Each gives a part of the site's key. */
    private final List<UnaryOperator<Key>> parts;

    private SamplingHash(List<UnaryOperator<Key>> parts) {
        this.parts = parts;
    }

    public static SamplingHash by(Sampling sampling) {
        return sampling.isRows()
                ? OF_ROWS
                : new SamplingHash(
                        sampling.parts().stream().map(SamplingHash::reader).toList());
    }

    private static UnaryOperator<Key> reader(Sampling.Part part) {
        return key -> key.column(part.keyIndex());
    }

    /** The unsigned hash that decides which of the sampling's samples hold the row. Fails unless the key is well formed. */
    public long of(Key key) {
        Key site = parts.getFirst().apply(key);
        for (int i = 1; i < parts.size(); i++) {
            site = site.followedBy(parts.get(i).apply(key));
        }
        return site.hash();
    }
}
