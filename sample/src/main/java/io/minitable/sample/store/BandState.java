package io.minitable.sample.store;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRangeMap;
import io.minitable.vector.block.BandBlocks;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A band at one moment. It is immutable, its floors too.
 *
 * @param blocks the same parts, as a view takes them
 */
record BandState(List<Part> parts, KeyRangeMap<Long> floors, BandBlocks blocks) {
    private static final AtomicLong LAST_ORIGIN = new AtomicLong();

    static BandState of(HashBand hashes, KeyRangeMap<Long> floors, List<Part> parts) {
        var none = new BandBlocks(LAST_ORIGIN.incrementAndGet(), 0, hashes, Long.MIN_VALUE, List.of());
        return new BandState(List.of(), floors, none).with(parts, floors);
    }

    /** The next state, without the parts that keep no row. */
    BandState with(List<Part> changed, KeyRangeMap<Long> newFloors) {
        List<Part> left =
                changed.stream().filter(part -> part.visibility.keptCount() > 0).toList();
        long highestFloor =
                newFloors.parts().stream().mapToLong(KeyRangeMap.Part::value).reduce(blocks.historyFrom(), Math::max);
        List<BandBlocks.Entry> entries = left.stream()
                .map(part -> new BandBlocks.Entry(part.block(), part.visibility))
                .toList();
        return new BandState(
                left,
                newFloors,
                new BandBlocks(blocks.origin(), blocks.version() + 1, blocks.hashes(), highestFloor, entries));
    }

    long highestFloor() {
        return blocks.historyFrom();
    }

    long aliveRows() {
        return parts.stream().mapToLong(Part::aliveCount).sum();
    }
}
