package io.minitable.tablet.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads from a store or from a snapshot of it. Keys are ordered as unsigned bytes. */
public interface StoreReader {
    byte @Nullable [] get(Space space, byte[] key);

    /** The value of each key, or null. Nothing may write those keys meanwhile. It may be quicker if they lie side by side, in order. */
    default List<byte @Nullable []> getAll(Space space, List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        keys.forEach(key -> values.add(get(space, key)));
        return values;
    }

    /** A cursor at the first entry of the span. */
    StoreCursor cursor(Span span);
}
