package io.minitable.tablet.storage;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** The latest edit of each key, in no order until it is replayed. While it does not change, any thread may read it. */
final class EditBuffer implements Batch {
    private final Map<Space, PackedEdits> spaces = new EnumMap<>(Space.class);
    private long bytes;

    EditBuffer() {
        for (Space space : Space.values()) {
            spaces.put(space, new PackedEdits());
        }
    }

    PackedEdits of(Space space) {
        return Objects.requireNonNull(spaces.get(space));
    }

    @Override
    public void put(Space space, byte[] key, byte[] value) {
        bytes += of(space).add(key, value);
    }

    @Override
    public void delete(Space space, byte[] key) {
        bytes += of(space).add(key, null);
    }

    @Override
    public void delete(Span span) {
        throw new IllegalStateException("spans are never buffered");
    }

    long bytes() {
        return bytes;
    }

    void replayInKeyOrder(Batch target) {
        spaces.forEach((space, edits) -> edits.replayInKeyOrder(space, target));
    }

    void clear() {
        spaces.values().forEach(PackedEdits::clear);
        bytes = 0;
    }
}
