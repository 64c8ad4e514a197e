package io.minitable.core;

import java.util.Comparator;

/** Names one of a table's samples. Of two with the same sampling, the smaller is a subset of the larger. */
public record Sample(Sampling by, Rate rate) implements Comparable<Sample> {
    private static final Comparator<Sample> ORDER =
            Comparator.comparing(Sample::by).thenComparing(Sample::rate);

    public static Sample ofRows(Rate rate) {
        return new Sample(Sampling.ROWS, rate);
    }

    public HashBand hashes() {
        return new HashBand(by, 0, rate.lastHash());
    }

    /** Such as {@code 1%}, or {@code 1% by host}. */
    public String describe(TableSchema schema) {
        return by.isRows() ? rate.toString() : rate + " by " + by.describe(schema);
    }

    /** Row samples come first, and within a sampling the smallest. */
    @Override
    public int compareTo(Sample other) {
        return ORDER.compare(this, other);
    }
}
