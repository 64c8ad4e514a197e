package io.minitable.sql.sampling;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Sampling;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Computes a {@link Sampling}'s hash of keys. Any thread may use it. */
public final class SamplingHash {
    private static final SamplingHash OF_ROWS = new SamplingHash(Sampling.ROWS);

    private final Sampling sampling;

    /** Each gives a column of the site. */
    private final List<UnaryOperator<Key>> parts;

    private SamplingHash(Sampling sampling) {
        this.sampling = sampling;
        this.parts = sampling.isRows()
                ? List.of(UnaryOperator.identity())
                : sampling.parts().stream().map(SamplingHash::reader).toList();
    }

    public static SamplingHash by(Sampling sampling) {
        return sampling.isRows() ? OF_ROWS : new SamplingHash(sampling);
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

    /** Keys from this one on that are all of its site, as the rest of {@code (a, *)} is by the first column. */
    public Optional<KeyRange> runFrom(Key key) {
        return sampling.parts().stream()
                .map(part -> key.endOfPrefix(part.keyIndex() + 1))
                .min(Comparator.naturalOrder())
                .map(end -> new KeyRange(key, end));
    }
}
