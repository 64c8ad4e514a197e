package io.minitable.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a generated column follows from its row's key. It never changes, so a key has the same value on every node and at any time.
 *
 * @param sql the expression as it was written, such as {@code split_part(url, '/', 1)}
 * @param keyNames what it calls the key's columns, in key order, whatever they have been renamed to
 * @param version the cluster's when the column was made. Its functions keep the meanings that they had then.
 */
public record Generation(String sql, List<String> keyNames, ClusterVersion version) {
    public Generation {
        keyNames = List.copyOf(keyNames);
    }

    /** One that every release can compute. */
    public Generation(String sql, List<String> keyNames) {
        this(sql, keyNames, ClusterVersion.FIRST);
    }

    public boolean hasFormerMeanings() {
        return version.equals(ClusterVersion.FIRST);
    }

    /** Computes the generated columns of one table. */
    @FunctionalInterface
    public interface Values {
        /** The value of the generated column at this position, as {@link ColumnType#coerce} gives it. */
        @Nullable
        Object valueAt(int position, Key key);
    }
}
