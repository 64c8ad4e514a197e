package io.minitable.vector.scan;

import java.util.ArrayList;
import java.util.List;

/** Collects the rows that meet a condition on their keys, so that their groups can be made anew. */
final class GroupRows implements Sink {
    private final Condition keys;
    private final List<Frame> frames = new ArrayList<>();
    private long heldBytes;

    GroupRows(Condition keys) {
        this.keys = keys;
    }

    @Override
    public boolean accept(Selection rows) {
        keys.keep(rows);
        if (rows.count() > 0) {
            frames.add(rows.frame());
            heldBytes += rows.frame().sizeBytes();
        }
        return rows.count() > 0;
    }

    void merge(GroupRows other) {
        frames.addAll(other.frames);
        heldBytes += other.heldBytes;
    }

    List<Frame> frames() {
        return frames;
    }

    @Override
    public long sizeBytes() {
        return heldBytes;
    }
}
