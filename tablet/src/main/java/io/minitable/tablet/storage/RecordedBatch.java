package io.minitable.tablet.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A batch that is kept in memory, to be applied later or not at all. */
final class RecordedBatch implements Batch {
    private final List<Consumer<Batch>> edits = new ArrayList<>();
    private boolean deletesSpans;

    @Override
    public void put(Space space, byte[] key, byte[] value) {
        edits.add(batch -> batch.put(space, key, value));
    }

    @Override
    public void delete(Space space, byte[] key) {
        edits.add(batch -> batch.delete(space, key));
    }

    @Override
    public void delete(Span span) {
        edits.add(batch -> batch.delete(span));
        deletesSpans = true;
    }

    boolean deletesSpans() {
        return deletesSpans;
    }

    void replay(Batch target) {
        edits.forEach(edit -> edit.accept(target));
    }
}
