package io.minitable.query.fetch;

import io.minitable.types.batch.ListText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows that are computed as they are asked for. */
public interface Rows {
    /** Null after the last. */
    @Nullable
    Object @Nullable [] next();

    static Rows of(Iterator<@Nullable Object[]> rows) {
        return () -> rows.hasNext() ? rows.next() : null;
    }

    default Rows map(UnaryOperator<@Nullable Object[]> mapper) {
        return () -> {
            var row = next();
            return row == null ? null : mapper.apply(row);
        };
    }

    /** About how much of the heap a row or a value takes. */
    static long bytesOf(@Nullable Object value) {
        return 16
                + switch (value) {
                    case String text -> text.length();
                    case ListText list -> list.text().length();
                    case byte[] bytes -> bytes.length;
                    case Object[] row ->
                        Arrays.stream(row).mapToLong(Rows::bytesOf).sum();
                    case List<?> elements ->
                        elements.stream().mapToLong(Rows::bytesOf).sum();
                    case null, default -> 0;
                };
    }

    /** As {@link #bytesOf}, with the headers of the objects in its arrays, which for short texts are most of it. */
    static long heapBytesOf(@Nullable Object[] row) {
        long bytes = bytesOf(row);
        for (Object value : row) {
            if (value instanceof List<?> elements) {
                bytes += 32
                        * elements.stream()
                                .filter(element -> element instanceof String || element instanceof byte[])
                                .count();
            }
        }
        return bytes;
    }

    /** The remaining rows, in a list that may be changed. */
    default List<@Nullable Object[]> toList() {
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (var row = next(); row != null; row = next()) {
            rows.add(row);
        }
        return rows;
    }

    /** Computes the rows and drops them, which shows whether any of them fails. */
    default void drain() {
        Stream.generate(this::next).takeWhile(Objects::nonNull).forEach(_ -> {});
    }

    /** Rows that are made when the first is asked for, and let go of after the last. */
    static Rows later(Supplier<Rows> maker) {
        return new Rows() {
            private @Nullable Rows rows;

            @Override
            public @Nullable Object @Nullable [] next() {
                rows = rows == null ? maker.get() : rows;
                var row = rows.next();
                rows = row == null ? () -> null : rows;
                return row;
            }
        };
    }
}
