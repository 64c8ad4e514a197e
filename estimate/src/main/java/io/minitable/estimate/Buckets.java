package io.minitable.estimate;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.compute.PlanBodies;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Invocation;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.Typing;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hash by which a {@link Probe} matches the rows of its variants. Java may compute one variant and the engine another, so it is
 * defined here for both: the MD5 of the keys' texts, such as {@code "de|404|"}. A time is written in microseconds and a fraction
 * as the bits of its double, since the two would print those differently.
 */
public final class Buckets {
    /** Bounds the size of a summary. Rows that share a bucket are compared together. */
    static final int COUNT = 16_384;

    static final long NONE = -1;

    private static final Builtin BUCKET = Builtin.ofFinalStep("probe bucket", false, Buckets::sql, Buckets::inJava);

    private Buckets() {}

    static Scalar of(List<? extends Scalar> keys) {
        return keys.isEmpty() ? Numbers.whole(0) : new Call(BUCKET, List.copyOf(keys), SqlType.BIGINT);
    }

    /** A bucket within that of a partition, or {@link #NONE} if a value is NULL. Those of one partition are next to each other. */
    static Scalar within(Scalar partition, List<? extends Scalar> keys, Scalar value) {
        return Numbers.choice(
                Scalars.call("is null", value),
                Numbers.whole(NONE),
                Scalars.call("+", Scalars.call("*", partition, Numbers.whole(COUNT)), of(keys)));
    }

    private static String sql(Invocation call) {
        String texts = IntStream.range(0, call.arguments().size())
                .mapToObj(i -> ", " + textOf("{" + i + "}", call.argument(i).type()) + ", '|'")
                .collect(joining());
        return call.fill("CAST(md5_number_lower(concat(''" + texts + ")) % " + COUNT + " AS BIGINT)");
    }

    private static String textOf(String key, SqlType type) {
        return switch (type.kind()) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> "epoch_us(" + key + ")";
            case NUMERIC, FLOAT4, FLOAT8 -> "CAST(CAST(CAST(" + key + " AS DOUBLE) + 0 AS BIT) AS BIGINT)";
            default -> "CAST(" + key + " AS VARCHAR)";
        };
    }

    private static @Nullable JavaBody inJava(Call call) {
        List<PgType> kinds = Typing.kinds(call.arguments());
        return kinds.stream().anyMatch(kind -> kind.isArray() || kind == PgType.BYTEA)
                ? null
                : row -> {
                    var text = new StringBuilder();
                    for (int i = 0; i < row.count(); i++) {
                        text.append(row.isNull(i) ? "" : written(row, i, kinds.get(i)))
                                .append('|');
                    }
                    return Long.remainderUnsigned(PlanBodies.lastHalfOfMd5(text.toString()), COUNT);
                };
    }

    private static Object written(Arguments row, int key, PgType kind) {
        return switch (kind) {
            case DATE -> row.whole(key) * Interval.DAY_MICROS;
            case TIME, TIMESTAMP, TIMESTAMPTZ -> row.whole(key);
            case INTERVAL -> row.interval(key).lengthMicros();
            case NUMERIC, FLOAT4, FLOAT8 -> Double.doubleToLongBits(row.real(key) + 0.0);
            default -> row.value(key);
        };
    }
}
