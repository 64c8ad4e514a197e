package io.minitable.gateway.statement;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.sql.generated.GeneratedColumns;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rows that are taken one at a time, and that may hold resources until they are closed. */
public interface Rows extends AutoCloseable {
    /** The next row, or null after the last. */
    @Nullable
    Object @Nullable [] next();

    @Override
    default void close() {}

    static @Nullable Object[] row(@Nullable Object... values) {
        return values;
    }

    /** A row for each item. */
    static <T> List<@Nullable Object[]> map(Collection<T> items, Function<T, @Nullable Object[]> toRow) {
        List<@Nullable Object[]> rows = new ArrayList<>(items.size());
        items.forEach(item -> rows.add(toRow.apply(item)));
        return rows;
    }

    static Rows of(List<@Nullable Object[]> rows) {
        Iterator<@Nullable Object[]> remaining = rows.iterator();
        return () -> remaining.hasNext() ? remaining.next() : null;
    }

    static Rows of(Rows source, Runnable onClose) {
        return new Rows() {
            @Override
            public @Nullable Object @Nullable [] next() {
                return source.next();
            }

            @Override
            public void close() {
                onClose.run();
            }
        };
    }

    /** Takes all that are left, and closes. */
    default List<@Nullable Object[]> toList() {
        try {
            List<@Nullable Object[]> rows = new ArrayList<>();
            for (@Nullable Object[] row = next(); row != null; row = next()) {
                rows.add(row);
            }
            return rows;
        } finally {
            close();
        }
    }

    /** A stored row as the variables of its table's scan hold it. */
    static @Nullable Object[] ofScan(TableSchema schema, Key key, ByteString value, long timestamp) {
        List<@Nullable Object> row = new ArrayList<>(GeneratedColumns.decode(schema, key, value));
        row.add(timestamp);
        return row.toArray();
    }
}
