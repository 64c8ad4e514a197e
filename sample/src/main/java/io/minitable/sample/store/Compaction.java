package io.minitable.sample.store;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Dictionaries;
import io.minitable.vector.block.Slice;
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

    private static final int GATHERED_CHUNKS = 16;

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

    /**
     * Merges short neighbours in the base. While snapshots are arriving, it waits until they make a full block, and
     * meanwhile only gathers the smallest chunks into blocks that are still short.
     */
    static Optional<Compaction> ofShortNeighbours(BandState band, boolean filling) {
        for (List<Part> run : runsOfShort(band)) {
            int count = 0;
            long total = 0;
            while (count < run.size() && total + run.get(count).load() <= Block.MAX_ROWS) {
                total += run.get(count++).load();
            }
            if (count > 1 && (!filling || total >= FULL || count < run.size())) {
                return of(run.subList(0, count), true);
            }
            List<Part> last = run.subList(Math.max(0, count - GATHERED_CHUNKS), count);
            if (last.size() == GATHERED_CHUNKS
                    && last.stream().mapToLong(Part::load).sum() < SHORT) {
                return of(last, true);
            }
        }
        return Optional.empty();
    }

    private static List<List<Part>> runsOfShort(BandState band) {
        List<List<Part>> runs = new ArrayList<>();
        Part previous = null;
        for (Part part : base(band)) {
            if (part.load() < SHORT) {
                if (previous == null || !adjoins(previous, part, band.floors())) {
                    runs.add(new ArrayList<>());
                }
                runs.getLast().add(part);
            }
            previous = part.load() < SHORT ? part : null;
        }
        return runs;
    }

    static List<Part> base(BandState band) {
        return band.parts().stream()
                .filter(part -> part.stored.inBase)
                .sorted(Comparator.comparing(part -> part.block().firstKey()))
                .toList();
    }

    /** Keys that have no floor will get blocks of their own, which a merged one must not span. */
    private static boolean adjoins(Part previous, Part next, KeyRangeMap<Long> floors) {
        return KeyRange.between(previous.block().lastKey(), next.block().firstKey())
                .map(between -> floors.gaps(between).isEmpty())
                .orElse(true);
    }

    /** Rewrites a block that keeps under a quarter of its rows, lacks a generated column, or holds on to a retired dictionary. */
    static Optional<Compaction> ofWasteful(BandState band, Dictionaries dictionaries) {
        return band.parts().stream()
                .filter(part -> part.visibility.keptCount() < part.block().rowCount() / 4
                        || part.block().lacksGeneratedColumn()
                        || !part.block().dictionaryNumbers().stream().allMatch(dictionaries::isCurrent))
                .findFirst()
                .flatMap(part -> of(List.of(part), part.stored.inBase));
    }
}
