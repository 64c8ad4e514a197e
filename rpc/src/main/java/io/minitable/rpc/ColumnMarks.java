package io.minitable.rpc;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.SchemaDescriptor;
import java.util.Objects;

/**
 * A mark is the number of a table's columns, and a hash of what they were made as. No alteration changes that of the first so many. So
 * it shows a Java client that knows a column whose place, after the cluster went back in time, has been given to another.
 */
public final class ColumnMarks {
    public static final long NONE = 0;

    private static final LoadingCache<SchemaDescriptor, long[]> BY_COUNT =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ColumnMarks::byCount));

    private ColumnMarks() {}

    public static long of(SchemaDescriptor schema) {
        return BY_COUNT.getUnchecked(schema)[schema.getColumnsCount()];
    }

    /** A schema with fewer columns than the mark may only be older, and contradicts nothing. */
    public static boolean contradicts(SchemaDescriptor schema, long mark) {
        long count = mark >>> Integer.SIZE;
        return mark != NONE && count <= schema.getColumnsCount() && BY_COUNT.getUnchecked(schema)[(int) count] != mark;
    }

    public static String firstName(ColumnDescriptor column) {
        return column.getFirstName().isEmpty() ? column.getName() : column.getFirstName();
    }

    private static long[] byCount(SchemaDescriptor schema) {
        long[] marks = new long[schema.getColumnsCount() + 1];
        for (int count = 1; count < marks.length; count++) {
            ColumnDescriptor column = schema.getColumns(count - 1);
            int hash = Objects.hash(marks[count - 1], firstName(column), column.getKind(), column.getScale());
            marks[count] = ((long) count << Integer.SIZE) | Integer.toUnsignedLong(hash);
        }
        return marks;
    }
}
