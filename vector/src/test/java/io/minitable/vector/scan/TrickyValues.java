package io.minitable.vector.scan;

import io.minitable.sql.function.Folding;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;

/** For each type, ordinary values and those at its edges. */
final class TrickyValues {
    static final List<SqlType> NUMERICS =
            List.of(SqlType.numeric(10, 2), SqlType.numeric(38, 0), SqlType.numeric(32, 6), SqlType.FLOATING_NUMERIC);

    static final List<SqlType> TYPES = Stream.concat(
                    NUMERICS.stream(),
                    Stream.of("bool int2 int4 int8 float4 float8 text date time timestamp timestamptz interval uuid"
                                    .split(" "))
                            .map(name -> SqlType.of(PgType.ofCatalogName(name).orElseThrow())))
            .toList();

    private TrickyValues() {}

    static Constant any(SqlType type, Random random) {
        if (type.kind().isArray()) {
            return new Constant(
                    Stream.generate(() -> orNull(type.element(), random).value())
                            .limit(random.nextInt(4))
                            .toList(),
                    type);
        }
        Object value = TextValues.parse(type.kind(), oneOf(textsOf(type), random), ZoneOffset.UTC);
        return new Constant(type.isFixedNumeric() ? Folding.number((Number) value, type) : value, type);
    }

    static Constant orNull(SqlType type, Random random) {
        return random.nextInt(10) == 0 ? new Constant(null, type) : any(type, random);
    }

    static String oneOf(String texts, Random random) {
        String[] each = texts.split("\\|", -1);
        return each[random.nextInt(each.length)];
    }

    private static String textsOf(SqlType type) {
        String small = "0|1|-1|2|3|-3|5|7|12|31|100|-2000|32767";
        String fractions = small + "|0.5|-0.5|1.5|2.5|0.1|0.3|0.29|1.005|-2.675|0.001|12345.678|99999.995";
        return switch (type.kind()) {
            case BOOL -> "t|f";
            case INT2 -> small + "|-32768";
            case INT4 -> small + "|2024|2147483647|-2147483648";
            case INT8 -> small + "|10240|123456789012|9223372036854775807|-9223372036854775808";
            case FLOAT4 -> fractions + "|1e30|1e-30|NaN|Infinity";
            case FLOAT8 -> fractions + "|-0|1e15|1e300|-1e-300|NaN|Infinity|-Infinity";
            case NUMERIC ->
                type.isFloatingNumeric()
                        ? fractions + "|28.999999999999996|29|0.30000000000000004|123456789012345678"
                        : type.precision() > Limits.LONG_DIGITS
                                ? fractions
                                        + "|9223372036854775807|-9223372036854775809|200000000000000000|-123456789012345678901234.5"
                                : fractions;
            case DATE -> "2024-02-29|2021-01-03|1970-01-01|1969-12-31|2000-12-31|2023-03-31|0044-03-15 BC";
            case TIME -> "00:00|12:00|09:05:03.25|23:59:59.999999";
            case TIMESTAMP, TIMESTAMPTZ ->
                "2024-02-29 12:00|2021-01-03 00:00:01.5|1969-12-31 23:59:59.999999|2000-12-31 01:02:03|2023-03-26 02:30|2023-10-29 02:30|2011-11-22 13:11|0044-03-15 10:00 BC";
            case INTERVAL ->
                "0|1 day|24 hours|1 month|30 days|-1 day 2 hours|1 year 2 mons -3 days 04:05:06.789|15 minutes|-14 months|-00:00:01.5";
            case UUID -> "00000000-0000-0000-0000-000000000001|ffffffff-0000-0000-8000-000000000000";
            case JSON, JSONB -> "{\"a\": 1, \"b\": {\"a\": [1, \"x\"]}}|[1, null, \"a\"]|\"a\"|2.50|null";
            default -> "|a|b|ab|a,b,,c|,| a b |Hello wORLD-x1y|é😀ß|%a_|12|-7.25|t|2024-02-29|2023-02-30";
        };
    }
}
