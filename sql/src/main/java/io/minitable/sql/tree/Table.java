package io.minitable.sql.tree;

import io.minitable.core.Sampling;
import io.minitable.core.TableSchema;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Something that a query can scan. */
public sealed interface Table {
    String name();

    List<Field> columns();

    /** A column. It has an origin only in a result, where it repeats a stored column. */
    record Field(String name, SqlType type, @Nullable Origin origin) {
        public Field(String name, SqlType type) {
            this(name, type, null);
        }
    }

    /** A stored column, as {@code pg_attribute} lists it. */
    record Origin(long tableOid, int columnNumber, int typeModifier) {}

    /**
     * A user's table. Its columns are the schema's, in order, and then the hidden commit timestamp.
     *
     * @param by which kind of its samples is meant, wherever a sample of it is read
     * @param isHistory whether it holds another table's sample at past times. Its own tablets then have no more than that sample
     */
    record Stored(String name, long id, TableSchema schema, Sampling by, boolean isHistory) implements Table {
        public Stored(String name, long id, TableSchema schema) {
            this(name, id, schema, Sampling.ROWS);
        }

        public Stored(String name, long id, TableSchema schema, Sampling by) {
            this(name, id, schema, by, false);
        }

        /** A history is sampled by its source's key, which is all of its own but the time. */
        public static Stored history(String name, long id, TableSchema schema) {
            List<String> key = schema.keyNames();
            return new Stored(name, id, schema, Sampling.of(schema, key.subList(1, key.size())), true);
        }

        public Stored sampledBy(Sampling other) {
            return isHistory && other.isRows() ? this : new Stored(name, id, schema, other, isHistory);
        }

        /** It outlasts a change to the table's columns, which the schema's does not. */
        @Override
        public int hashCode() {
            return Long.hashCode(id);
        }

        @Override
        public List<Field> columns() {
            List<Field> columns = new ArrayList<>();
            schema.columns().forEach(column -> columns.add(new Field(column.name(), SqlType.of(column.type()))));
            columns.add(new Field(TableSchema.COMMIT_TIMESTAMP, SqlType.BIGINT));
            return columns;
        }
    }

    /**
     * Rows that the gateway makes up, such as a catalog's. They are asked for only when the query runs.
     *
     * @param isFixed whether they are the same each time that they are asked for
     */
    record Virtual(String name, List<Field> columns, Supplier<List<@Nullable Object[]>> rows, boolean isFixed)
            implements Table {
        public Virtual(String name, List<Field> columns, Supplier<List<@Nullable Object[]>> rows) {
            this(name, columns, rows, false);
        }
    }
}
