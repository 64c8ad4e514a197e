package io.minitable.sample.store;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.sample.block.Block;
import io.minitable.sample.block.Dictionaries;
import io.minitable.sample.block.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Rows to be copied into new blocks, and the rules that choose them. {@link Sweep} has one more. */
record Compaction(List<Slice> sources, boolean intoBase) {
    /** A block with less load is short. It is under half, so that the halves of a split do not merge again at once. */
    static final long SHORT = Block.MAX_ROWS * 3L / 8;

    private static final long FULL = Block.MAX_ROWS * 3L / 4;

    /** A block of changes with no more load is merged with any other. */
    private static final long TINY = 256;

    private static final int MAX_SHORT_NEIGHBOURS = 16;

    private static Optional<Compaction> of(List<Part> parts, boolean intoBase) {
        return Optional.of(new Compaction(parts.stream().map(Part::keptRows).toList(), intoBase));
    }

    /**
     * Merges the shortest blocks of changes, if that makes a full block or at least triples the size of each. So a row
     * is copied five times at most, and a band has about a dozen short blocks at most.
     */
    static Optional<Compaction> ofShortChanges(BandState band) {
        List<Part> shortest = band.parts().stream()
                .filter(part -> !part.stored.inBase && part.load() < SHORT)
                .sorted(Comparator.comparingLong(Part::load))
                .toList();
        int count = 0;
        long total = 0;
        for (int i = 0; i < shortest.size() && total < FULL; i++) {
            long load = shortest.get(i).load();
            if (load <= Math.max(TINY, total / 2) || total + load >= FULL) {
                count = i + 1;
            }
            total += load;
        }
        return count > 1 ? of(shortest.subList(0, count), false) : Optional.empty();
    }

    /** Merges short neighbours in the base. While snapshots are arriving, it waits until they make a full block. */
    static Optional<Compaction> ofShortNeighbours(BandState band, boolean filling) {
        List<Part> run = new ArrayList<>();
        long total = 0;
        for (Part part : base(band)) {
            if (!run.isEmpty() && !continues(run.getLast(), part, band.floors())) {
                if (isRipe(run, total, filling)) {
                    break;
                }
                run.clear();
                total = 0;
            }
            if (part.load() < SHORT) {
                if (total + part.load() > Block.MAX_ROWS) {
                    return of(run, true);
                }
                run.add(part);
                total += part.load();
            }
        }
        return isRipe(run, total, filling) ? of(run, true) : Optional.empty();
    }

    static List<Part> base(BandState band) {
        return band.parts().stream()
                .filter(part -> part.stored.inBase)
                .sorted(Comparator.comparing(part -> part.block().firstKey()))
                .toList();
    }

    /** Keys that have no floor will get blocks of their own, which a merged one must not span. */
    private static boolean continues(Part last, Part next, KeyRangeMap<Long> floors) {
        return next.load() < SHORT
                && KeyRange.between(last.block().lastKey(), next.block().firstKey())
                        .map(between -> floors.gaps(between).isEmpty())
                        .orElse(true);
    }

    private static boolean isRipe(List<Part> run, long total, boolean filling) {
        return run.size() > 1 && (!filling || total >= FULL || run.size() >= MAX_SHORT_NEIGHBOURS);
    }

    /** Rewrites a block that keeps under a quarter of its rows, or that holds on to a retired dictionary. */
    static Optional<Compaction> ofWasteful(BandState band, Dictionaries dictionaries) {
        return band.parts().stream()
                .filter(part -> part.visibility.keptCount() < part.block().rowCount() / 4
                        || !part.block().dictionaryNumbers().stream().allMatch(dictionaries::isCurrent))
                .findFirst()
                .flatMap(part -> of(List.of(part), part.stored.inBase));
    }
}
