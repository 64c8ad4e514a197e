package io.minitable.acceptance.dialect;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Operators and casts of constants of each type, which the binder may compute before the query runs. */
final class RandomConstants {
    private static final List<String> VALUES = List.of(
            "7::smallint",
            "-2147483647",
            "9007199254740993",
            "2.50",
            "0.5::real",
            "-1.5::float8",
            "true",
            "'12'::text",
            "' 12 '::varchar",
            "'1  '::bpchar",
            "'12'::name",
            "'1'",
            "'\\x31'::bytea",
            "'1'::jsonb",
            "'{\"a\": 1}'::jsonb",
            "'[\"1\", 2]'::jsonb",
            "'\"a\"'::jsonb",
            "'[1,  2]'::json",
            "date '2024-03-31'",
            "time '23:30'",
            "timestamp '2024-03-10 02:30'",
            "timestamptz '2024-11-03 05:30+00'",
            "interval '1 month -1 day 02:00'",
            "array[1, 2]",
            "array['1']",
            "'00000000-0000-0000-0000-000000000001'::uuid");
    private static final List<String> OPERATORS = List.of("||", "+", "-", "*", "/", "%", "=", "<");
    private static final List<String> TYPES = List.of(
            "smallint",
            "bigint",
            "numeric",
            "numeric(4,1)",
            "real",
            "float8",
            "boolean",
            "text",
            "varchar(2)",
            "char(4)",
            "name",
            "bytea",
            "json",
            "jsonb",
            "date",
            "time",
            "timestamp",
            "timestamptz",
            "interval",
            "text[]");

    private RandomConstants() {}

    /** Each value with itself under each operator, and cast to each type. */
    static Stream<String> ofOneValue() {
        return VALUES.stream()
                .flatMap(value -> Stream.concat(
                        OPERATORS.stream().map(operator -> query(value, operator, value)),
                        TYPES.stream().map(type -> "select (" + value + ")::" + type + " as v")));
    }

    static String ofTwoValues(Random random) {
        return query(pick(random, VALUES), pick(random, OPERATORS), pick(random, VALUES));
    }

    private static String query(String left, String operator, String right) {
        return "select (" + left + ") " + operator + " (" + right + ")";
    }

    private static String pick(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
