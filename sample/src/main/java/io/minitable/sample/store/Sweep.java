package io.minitable.sample.store;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Brings changes back into order of key, one block of the base at a time. A block's <i>stretch</i> is the keys from its
 * first up to the next one's. It is rewritten, with the changed rows of its stretch, once those and its own dead rows weigh
 * about 45% of it. Blocks of changes are hollowed out by this, until they are merged or gone.
 */
final class Sweep {
    private static final long MAX_CHANGED_LOAD = 2L * Block.MAX_ROWS;

    private final List<Part> base;
    private final List<Key> starts;

    /** The blocks of changes that are older than the retention. Rows that die young are thus never swept. */
    private final List<Part> settled;

    /** A fence of a block of changes, which stands for the rows up to the next. Planning reads nothing else. */
    private record Sample(Key key, long load) {}

    private Sweep(BandState band) {
        this.base = Compaction.base(band);
        this.starts = base.stream().skip(1).map(part -> part.block().firstKey()).toList();
        this.settled = band.parts().stream()
                .filter(part -> !part.stored.inBase && part.block().lastCommit() <= band.highestFloor())
                .toList();
    }

    static Optional<Compaction> plan(BandState band) {
        var sweep = new Sweep(band);
        List<List<Sample>> stretches = sweep.samplesByStretch();
        for (int stretch = 0; stretch < stretches.size(); stretch++) {
            List<Sample> samples = stretches.get(stretch);
            if (sweep.isDue(stretch, samples.stream().mapToLong(Sample::load).sum())) {
                return Optional.of(sweep.of(stretch, samples));
            }
        }
        return Optional.empty();
    }

    private List<List<Sample>> samplesByStretch() {
        List<List<Sample>> stretches = new ArrayList<>();
        while (stretches.size() <= starts.size()) {
            stretches.add(new ArrayList<>());
        }
        for (Part part : settled) {
            Block block = part.block();
            for (int row = 0; row < block.rowCount(); row += Block.FENCE_ROWS) {
                if (part.visibility.keeps(row)) {
                    Key key = block.fences().get(row / Block.FENCE_ROWS);
                    long rows = Math.min(Block.FENCE_ROWS, block.rowCount() - row);
                    int stretch =
                            -Collections.binarySearch(starts, key, (start, at) -> start.compareTo(at) <= 0 ? -1 : 1)
                                    - 1;
                    stretches.get(stretch).add(new Sample(key, rows * block.weight() / block.rowCount()));
                }
            }
        }
        return stretches;
    }

    /** Even churn wears all blocks alike, so each has a limit of its own, and they are not all due at once. */
    private boolean isDue(int stretch, long changedLoad) {
        if (base.isEmpty()) {
            return changedLoad >= Compaction.SHORT;
        }
        Part part = base.get(stretch);
        long weight = part.block().weight();
        long percent = 30 + part.stored.number * 19 % 31;
        return (weight - part.load() + changedLoad) * 100 >= weight * percent;
    }

    private Compaction of(int stretch, List<Sample> samples) {
        List<Slice> sources = new ArrayList<>();
        if (!base.isEmpty()) {
            sources.add(base.get(stretch).keptRows());
        }
        Key start = stretch == 0 ? Key.EMPTY : starts.get(stretch - 1);
        Optional<KeyRange> stretchKeys = KeyRange.between(start, end(stretch, samples));
        for (Part part : settled) {
            stretchKeys.filter(part.block()::mayHold).ifPresent(keys -> sources.add(keptRowsOf(part, keys)));
        }
        return new Compaction(sources, true);
    }

    /** Where the stretch ends, or earlier if it has too many changes for one step. */
    private Key end(int stretch, List<Sample> samples) {
        samples.sort(Comparator.comparing(Sample::key));
        long load = 0;
        for (Sample sample : samples) {
            load += sample.load;
            if (load > MAX_CHANGED_LOAD) {
                return sample.key.successor();
            }
        }
        return stretch < starts.size() ? starts.get(stretch) : Key.EMPTY;
    }

    private static Slice keptRowsOf(Part part, KeyRange keys) {
        return new Slice(part.block(), part.visibility.keptCount(), () -> {
            long[] rows = part.visibility.kept();
            part.block().keepKeys(rows, keys);
            return rows;
        });
    }
}
