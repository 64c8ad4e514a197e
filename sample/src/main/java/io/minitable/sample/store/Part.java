package io.minitable.sample.store;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Slice;
import io.minitable.vector.block.Visibility;

/** A block as a band has it at one moment. */
final class Part {
    final StoredBlock stored;
    final Visibility visibility;

    /** The kept rows that have no death. It is shared with the part's successors, and used under the band's lock. */
    private final long[] alive;

    private Part(StoredBlock stored, Visibility visibility, long[] alive) {
        this.stored = stored;
        this.visibility = visibility;
        this.alive = alive;
    }

    Part(StoredBlock stored, Visibility visibility) {
        this(stored, visibility, visibility.notDeadAt(Long.MAX_VALUE));
    }

    static Part whole(StoredBlock stored) {
        return new Part(stored, Visibility.of(Bitmaps.all(stored.block.rowCount())));
    }

    Block block() {
        return stored.block;
    }

    boolean isAlive(int row) {
        return Bitmaps.get(alive, row);
    }

    int aliveCount() {
        return visibility.keptCount() - visibility.deathCount();
    }

    Part withDeath(int row, long timestamp) {
        Bitmaps.clear(alive, row);
        return new Part(stored, visibility.withDeath(row, timestamp), alive);
    }

    Part foldedAt(long cut) {
        block().expectNoReadBefore(cut);
        return new Part(stored, visibility.foldedAt(cut), alive);
    }

    Part without(long[] rows) {
        return new Part(stored, visibility.without(rows));
    }

    /** About the weight of its kept rows. */
    long load() {
        return Math.ceilDiv(block().weight() * visibility.keptCount(), block().rowCount());
    }

    Slice keptRows() {
        return new Slice(block(), visibility.keptCount(), visibility::kept);
    }
}
