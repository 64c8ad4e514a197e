package io.minitable.tablet.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gets keys that may follow each other closely in a store. A cursor's step costs a tenth of a get, so it steps for as long as that finds
 * them, and from then on uses gets. It may miss what is written after its first call.
 */
final class NeighbourReader implements AutoCloseable {
    private static final int MAX_STEPS = 4;

    private final StoreReader store;
    private final Space space;
    private @Nullable StoreCursor cursor;
    private boolean areScattered;

    NeighbourReader(StoreReader store, Space space) {
        this.store = store;
        this.space = space;
    }

    byte @Nullable [] get(byte[] key) {
        if (cursor == null) {
            cursor = store.cursor(Span.from(space, key));
        }
        for (int steps = 0; !areScattered && steps <= MAX_STEPS && cursor.valid(); steps++, cursor.next()) {
            int order = Arrays.compareUnsigned(cursor.key(), key);
            if (order == 0) {
                return cursor.value();
            } else if (order > 0) {
                // A step past the wanted keys might have to skip millions of deleted ones.
                break;
            }
        }
        areScattered = true;
        return store.get(space, key);
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
    }
}
