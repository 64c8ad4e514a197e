package io.minitable.sql.sampling;

import io.minitable.core.HashBand;
import io.minitable.core.Key;

/** Tells a band's rows from the others. Any thread may use it. */
public final class BandFilter {
    private final HashBand band;
    private final SamplingHash hash;

    public BandFilter(HashBand band) {
        this.band = band;
        this.hash = SamplingHash.by(band.by());
    }

    public boolean holds(Key key) {
        return band.contains(hash.of(key));
    }

    /** The same, for a caller that has {@link Key#hash} at hand. */
    public boolean holds(Key key, long keyHash) {
        return band.contains(hash.of(key, keyHash));
    }
}
