package io.minitable.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a generated column follows from its row's key. It never changes, so a key has the same value on every node and at any time.
 *
 * @param sql the expression as it was written, such as {@code split_part(url, '/', 1)}
 * @param keyNames what it calls the key's columns, in key order, whatever they have been renamed to
 */
public record Generation(String sql, List<String> keyNames) {
    public Generation {
        keyNames = List.copyOf(keyNames);
    }

    /** Computes the generated columns of one table. */
    @FunctionalInterface
    public interface Values {
        /** The value of the generated column at this position, as {@link ColumnType#coerce} gives it. */
        @Nullable
        Object valueAt(int position, Key key);
    }
}
