package io.minitable.core;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A slice of one sampling's hash range. Both bounds are unsigned and included, so that the whole range is a band too.
 * Bands of two samplings share no hash, though they may hold the same row.
 */
public record HashBand(Sampling by, long first, long last) {
    public static final HashBand ALL = new HashBand(0, -1L);

    public HashBand {
        if (Long.compareUnsigned(first, last) > 0) {
            throw new IllegalArgumentException("a band cannot end before it starts");
        }
    }

    /** A band of the hashes of whole keys. */
    public HashBand(long first, long last) {
        this(Sampling.ROWS, first, last);
    }

    public static HashBand upTo(long last) {
        return new HashBand(0, last);
    }

    /** Whether it has a hash that its own sampling gave. */
    public boolean contains(long hash) {
        return Long.compareUnsigned(first, hash) <= 0 && Long.compareUnsigned(hash, last) <= 0;
    }

    public boolean encloses(HashBand other) {
        return by.equals(other.by) && contains(other.first) && contains(other.last);
    }

    public boolean overlaps(HashBand other) {
        return by.equals(other.by) && (contains(other.first) || other.contains(first));
    }

    /** For each sampling of some bands, in order, the hashes from 0 up to the highest that they have. */
    public static List<HashBand> extents(List<HashBand> bands) {
        SortedMap<Sampling, HashBand> extents = new TreeMap<>();
        for (HashBand band : bands) {
            extents.merge(
                    band.by, new HashBand(band.by, 0, band.last), (one, other) -> one.encloses(other) ? one : other);
        }
        return List.copyOf(extents.values());
    }

    @Override
    public String toString() {
        return "[%016x .. %016x]".formatted(first, last) + (by.isRows() ? "" : " by columns " + by.columns());
    }
}
