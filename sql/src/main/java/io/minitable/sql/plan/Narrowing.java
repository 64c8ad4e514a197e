package io.minitable.sql.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.minitable.protocol.PartialQuery;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a sample's shards a small question first, and uses the answer to leave out of a partial query the rows that
 * cannot change the final result. This is sound only because every round is read at the same watermark.
 */
public interface Narrowing {
    /**
     * The query to run instead, which may be one that was asked already. It has the same columns, and maybe more.
     *
     * @param fewRows how many rows of a partial result cost less than narrowing does
     * @param shards runs a query on all the shards, and gives all their rows
     */
    PartialQuery narrow(PartialQuery query, long fewRows, Function<PartialQuery, List<@Nullable Object[]>> shards);

    /** What the first round does, for {@code EXPLAIN}. */
    String purpose();

    /** Whether groups of these keys are equal exactly when they print alike. */
    static boolean canIdentify(List<Binding> keys) {
        return keys.stream()
                .map(key -> key.value().type())
                .noneMatch(type -> type.is(PgType.FLOAT4)
                        || type.is(PgType.FLOAT8)
                        || type.isFloatingNumeric()
                        || type.is(PgType.INTERVAL)
                        || DuckDbSql.type(type).endsWith("]"));
    }

    /** SQL for the first columns of a partial result, together. */
    static String group(int keyCount) {
        return IntStream.range(0, keyCount).mapToObj(i -> ", p" + i).collect(joining("", "row(0", ")"));
    }

    static double number(@Nullable Object value) {
        return ((Number) requireNonNull(value)).doubleValue();
    }
}
