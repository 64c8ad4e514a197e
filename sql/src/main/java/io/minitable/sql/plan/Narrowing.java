package io.minitable.sql.plan;

import static java.util.Objects.requireNonNull;

import io.minitable.protocol.PartialQuery;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.value.PgType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asks a sample's shards a small question first, and uses the answer to leave out of a partial query the rows that
 * cannot change the final result. This is sound only because every round is read at the same watermark.
 */
public interface Narrowing {
    /** The rows of all the shards, and their DuckDB types. */
    record Round(List<String> types, List<@Nullable Object[]> rows) {}

    /**
     * The query to run instead, which may be one that was asked already. It has the same columns, and maybe more.
     *
     * @param fewRows how many rows of a partial result cost less than narrowing does
     * @param shards runs a query on all the shards
     */
    PartialQuery narrow(PartialQuery query, long fewRows, Function<PartialQuery, Round> shards);

    /** What the first round does, for {@code EXPLAIN}. */
    String purpose();

    /** Whether groups of these keys are equal exactly when their values in Java are. */
    static boolean canIdentify(List<Binding> keys) {
        return keys.stream()
                .map(key -> key.value().type())
                .noneMatch(type -> type.is(PgType.FLOAT4)
                        || type.is(PgType.FLOAT8)
                        || type.isFloatingNumeric()
                        || type.is(PgType.INTERVAL)
                        || DuckDbSql.type(type).endsWith("]"));
    }

    /** A row's group, as a key for a map. */
    static List<@Nullable Object> group(@Nullable Object[] row, int keyCount) {
        return Arrays.stream(row, 0, keyCount)
                .<@Nullable Object>map(value -> value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value)
                .toList();
    }

    static double number(@Nullable Object value) {
        return ((Number) requireNonNull(value)).doubleValue();
    }
}
