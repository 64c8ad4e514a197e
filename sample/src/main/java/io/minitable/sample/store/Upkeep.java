package io.minitable.sample.store;

import io.minitable.vector.block.Dictionaries;
import io.minitable.vector.block.RowDigests;
import io.minitable.vector.block.ShardColumns;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;

/** What a shard does in the background. Each of the four steps is run by one thread at a time, under a lease. */
final class Upkeep {
    private final Collection<ColumnBand> bands;
    private final ShardColumns columns;
    private final Dictionaries dictionaries;
    private final DictionaryRenewal renewal;

    /** The blocks that were on the disk at the start. Checking them finds damage before a query does. */
    private final Queue<StoredBlock> unverified;

    /** Only a fold makes rows dead for good, so only then is it worth looking for waste. */
    private final AtomicBoolean mayHaveWaste = new AtomicBoolean();

    Upkeep(Collection<ColumnBand> bands, ShardColumns columns, List<StoredBlock> opened) {
        this.bands = bands;
        this.columns = columns;
        this.dictionaries = columns.dictionaries();
        this.renewal = new DictionaryRenewal(dictionaries);
        this.unverified = new ArrayDeque<>(opened);
    }

    void folded() {
        mayHaveWaste.set(true);
    }

    /** Gives whether a batch was not enough to empty the queues. */
    boolean applySome() {
        boolean more = false;
        for (ColumnBand band : bands) {
            more |= band.applySome();
        }
        return more;
    }

    /** Merges short blocks of changes, and gives whether there were any. It leaves the CPU to a band that is behind. */
    boolean mergeSome() {
        boolean merged = false;
        for (ColumnBand band : bands) {
            Optional<Compaction> plan = band.isBehind() ? Optional.empty() : Compaction.ofShortChanges(band.state());
            plan.ifPresent(band::rewrite);
            merged |= plan.isPresent();
        }
        return merged;
    }

    /** Gives whether it did anything, and counts the rows that it has copied. */
    boolean compactSome(IntConsumer copiedRows) {
        boolean worked = verifyOne();
        boolean seekWaste = mayHaveWaste.getAndSet(false);
        if (seekWaste) {
            renewal.review(bands.stream().map(ColumnBand::state).toList());
        }
        for (ColumnBand band : bands) {
            BandState state = band.state();
            Optional<Compaction> plan = Compaction.ofShortNeighbours(state, band.isFilling());
            if (seekWaste) {
                plan = plan.or(() -> Sweep.plan(state)).or(() -> Compaction.ofWasteful(state, dictionaries));
            }
            if (plan.isPresent()) {
                copiedRows.accept(band.rewrite(plan.get()));
                mayHaveWaste.compareAndSet(false, seekWaste);
                worked = true;
            }
        }
        return worked || digestOne();
    }

    /** Keeps the digests of the columns in use up with the deaths, each of which is a miss of the cache for every column. */
    void followDeaths() {
        int[] inUse = columns.digestedLately();
        for (ColumnBand band : bands) {
            if (inUse.length > 0 && !band.isFilling() && !band.isBehind()) {
                band.state().parts().forEach(part -> RowDigests.keepUp(part.block(), part.visibility, inUse));
            }
        }
    }

    private boolean digestOne() {
        Optional<Part> next = bands.stream()
                .filter(band -> !band.isFilling() && !band.isBehind())
                .flatMap(band -> band.state().parts().stream())
                .filter(part -> RowDigests.isUnprepared(part.block()))
                .findFirst();
        next.ifPresent(part -> RowDigests.prepare(part.block(), part.visibility));
        return next.isPresent();
    }

    private boolean verifyOne() {
        StoredBlock next = unverified.poll();
        if (next != null
                && bands.stream()
                        .flatMap(band -> band.state().parts().stream())
                        .anyMatch(part -> part.stored.equals(next))) {
            next.block.verify();
        }
        return next != null;
    }
}
