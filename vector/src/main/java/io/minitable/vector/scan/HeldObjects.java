package io.minitable.vector.scan;

import io.minitable.types.numeric.Recipes;
import io.minitable.vector.heap.Heap;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;

/** Counts the texts, arrays and long numerics that the vectors of one thread hold, each vector at its fullest. */
final class HeldObjects {
    private static final int MAX_BYTES = 32 << 20;
    private static final int OBJECT_BYTES = 32;

    private long bytes;

    long sizeBytes() {
        return bytes;
    }

    /** What one vector holds. */
    final class Share {
        private long mostBytes;
        private long batchBytes;

        void clear() {
            batchBytes = 0;
        }

        /** Gives the value back, unless there is no room for it. */
        Object hold(Object value) {
            batchBytes += OBJECT_BYTES
                    + switch (value) {
                        case String text -> text.length();
                        case byte[] cell -> cell.length;
                        case Recipes.Worked(BigDecimal number) -> OBJECT_BYTES + number.precision();
                        case List<?> elements -> {
                            elements.stream().filter(Objects::nonNull).forEach(this::hold);
                            yield elements.size();
                        }
                        default -> 0;
                    };
            if (batchBytes > mostBytes) {
                Heap.claim(batchBytes - mostBytes);
                bytes += batchBytes - mostBytes;
                mostBytes = batchBytes;
                if (bytes > MAX_BYTES) {
                    throw new Unsupported("long results");
                }
            }
            return value;
        }
    }
}
