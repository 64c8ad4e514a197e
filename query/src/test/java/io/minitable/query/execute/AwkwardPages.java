package io.minitable.query.execute;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.TableSchema;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pages with the values on which shortcuts go wrong: NaN, integers that no double holds, arrays, a NULL site, and the hours around
 * New York's changes of clocks. The floats are multiples of 1/8, so their sums do not depend on the order of the rows.
 */
final class AwkwardPages {
    static final long FIRST_JOB = 1_800_000_000_000_000_000L;
    static final List<String> ZONES = List.of("UTC", "America/New_York", "Asia/Kolkata");
    static final List<Instant> CLOCK_CHANGES =
            List.of(Instant.parse("2026-03-08T07:00:00Z"), Instant.parse("2026-11-01T06:00:00Z"));

    static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("url", ColumnType.TEXT),
                    Column.of("host", ColumnType.TEXT)
                            .generatedAs(new Generation("split_part(url, '/', 1)", List.of("url"))),
                    Column.of("sect", ColumnType.TEXT)
                            .generatedAs(new Generation("nullif(split_part(url, '?', 2), '')", List.of("url"))),
                    Column.of("lang", ColumnType.TEXT),
                    Column.of("status", ColumnType.INTEGER),
                    Column.of("bytes", ColumnType.INTEGER),
                    Column.of("job", ColumnType.BIGINT),
                    Column.of("score", ColumnType.DOUBLE),
                    Column.of("cost", ColumnType.numeric(10, 2)),
                    Column.of("ts", ColumnType.TIMESTAMPTZ),
                    Column.of("d", ColumnType.DATE),
                    Column.of("tz", ColumnType.TEXT),
                    Column.of("tags", ColumnType.TEXT.array()),
                    Column.of("ok", ColumnType.BOOLEAN)),
            "url");

    private static final int ROWS = 3_000;

    private AwkwardPages() {}

    /** {@code pages} has samples of rows, by {@code host} and by {@code sect}. {@code sects} has the same rows and only the last sample, and {@code langs} has none. */
    static LocalTables load(Path directory, List<List<Object>> rows) {
        var tables = new LocalTables(directory);
        tables.create("pages", SCHEMA, true, rows.stream());
        tables.sampleBy("pages", "", "host", "sect");
        tables.create("sects", SCHEMA, true, rows.stream());
        tables.sampleBy("sects", "sect");
        tables.create(
                "langs",
                TableSchema.of(
                        List.of(Column.of("code", ColumnType.TEXT), Column.of("family", ColumnType.INTEGER)), "code"),
                false,
                IntStream.of(0, 1, 2, 9).mapToObj(number -> Arrays.asList("l" + number, number % 2)));
        return tables;
    }

    static List<List<Object>> rows(RandomGenerator random) {
        return IntStream.range(0, ROWS).mapToObj(number -> row(number, random)).toList();
    }

    private static List<Object> row(int number, RandomGenerator random) {
        String host = "h" + random.ints(2, 0, 60).min().orElseThrow();
        String sect = random.nextInt(3) == 0 ? null : "s" + random.nextInt(400);
        return Arrays.asList(
                host + "/" + number + (sect == null ? "" : "?" + sect),
                host,
                sect,
                random.nextInt(15) == 0 ? null : "l" + random.nextInt(6),
                200 + 100 * random.nextInt(4),
                random.nextInt(20) == 0 ? null : (Object) random.nextInt(-50, 2_000),
                FIRST_JOB + random.nextInt(40),
                score(random),
                BigDecimal.valueOf(random.nextInt(-500, 3_000), 2),
                CLOCK_CHANGES.get(random.nextInt(2)).plusSeconds(random.nextInt(-7_200, 7_200)),
                LocalDate.of(2026, 1, 1).plusDays(random.nextInt(40)),
                ZONES.get(random.nextInt(ZONES.size())),
                number < 6 ? List.of("lone " + number) : tags(random),
                random.nextInt(12) == 0 ? null : (Object) random.nextBoolean());
    }

    private static @Nullable Double score(RandomGenerator random) {
        return switch (random.nextInt(150)) {
            case 0, 1 -> Double.NaN;
            case 2, 3 -> null;
            case 4 -> random.nextBoolean() ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
            default -> random.nextInt(800) / 8.0;
        };
    }

    private static @Nullable List<@Nullable String> tags(RandomGenerator random) {
        return switch (random.nextInt(10)) {
            case 0 -> null;
            case 1 -> List.of();
            case 2 -> Arrays.asList("it's", null, "NULL");
            default -> List.of("t" + random.nextInt(3), "a, b");
        };
    }
}
