package io.minitable.tablet.storage;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest edit of each key, in no order until it is replayed. While it does not change, any thread may read it. */
final class EditBuffer implements Batch {
    private final Map<Space, PackedEdits> spaces = new EnumMap<>(Space.class);

    /** Deleted before any of the edits. */
    private final List<Span> spans = new ArrayList<>();

    private long bytes;

    EditBuffer() {
        for (Space space : Space.values()) {
            spaces.put(space, new PackedEdits());
        }
    }

    /** Null if the key was not edited. */
    PackedEdits.@Nullable Edit find(Space space, byte[] key) {
        PackedEdits.Edit edit = of(space).find(key);
        for (int i = 0; edit == null && i < spans.size(); i++) {
            edit = spans.get(i).contains(space, key) ? new PackedEdits.Edit(null) : null;
        }
        return edit;
    }

    private PackedEdits of(Space space) {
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
        for (byte[] key : of(span.space()).keysIn(span)) {
            delete(span.space(), key);
        }
        spans.add(span);
        bytes += span.start().length + span.end().length;
    }

    long bytes() {
        return bytes;
    }

    /** The bytes that it can hold without growing. */
    long capacity() {
        return spaces.values().stream().mapToLong(PackedEdits::capacity).sum();
    }

    void replayInKeyOrder(Batch target) {
        spans.forEach(target::delete);
        spaces.forEach((space, edits) -> edits.replayInKeyOrder(space, target));
    }

    void clear() {
        spaces.values().forEach(PackedEdits::clear);
        spans.clear();
        bytes = 0;
    }
}
