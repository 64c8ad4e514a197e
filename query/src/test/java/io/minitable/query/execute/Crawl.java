package io.minitable.query.execute;

import static java.util.stream.Collectors.joining;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three sampled tables and a small one, with skew, NULLs and a composite key. */
final class Crawl {
    static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
    static final int DOCS = 6_000;
    private static final List<String> LANGUAGES = List.of("en", "de", "fr", "ja", "sw");

    private Crawl() {}

    static LocalTables load(Path directory) {
        var tables = new LocalTables(directory);
        var random = new SplittableRandom(3);
        List<List<@Nullable Object>> docs =
                IntStream.range(0, DOCS).mapToObj(i -> doc(i, random)).toList();
        tables.create(
                "docs",
                TableSchema.of(
                        List.of(
                                Column.of("url", ColumnType.TEXT),
                                Column.of("host", ColumnType.TEXT),
                                Column.of("lang", ColumnType.TEXT),
                                Column.of("bytes", ColumnType.INTEGER),
                                Column.of("score", ColumnType.DOUBLE),
                                Column.of("cost", ColumnType.numeric(10, 2)),
                                Column.of("fetched", ColumnType.TIMESTAMPTZ),
                                Column.of("ok", ColumnType.BOOLEAN)),
                        "url"),
                true,
                docs.stream());
        tables.create(
                "ranks",
                TableSchema.of(List.of(Column.of("url", ColumnType.TEXT), Column.of("rank", ColumnType.BIGINT)), "url"),
                true,
                docs.stream()
                        .filter(_ -> random.nextBoolean())
                        .map(doc -> Arrays.asList(doc.getFirst(), random.nextLong(1_000))));
        tables.create(
                "events",
                TableSchema.of(
                        List.of(
                                Column.of("site", ColumnType.INTEGER),
                                Column.of("at", ColumnType.TIMESTAMPTZ),
                                Column.of("hits", ColumnType.SMALLINT)),
                        "site",
                        "at"),
                true,
                IntStream.range(0, 1_000)
                        .mapToObj(i -> Arrays.asList(i % 10, START.plusSeconds(i / 10 * 3_600L), (short) (i % 7))));
        tables.create(
                "langs",
                TableSchema.of(
                        List.of(Column.of("code", ColumnType.TEXT), Column.of("family", ColumnType.TEXT)), "code"),
                false,
                Stream.of("en", "de", "fr", "xx")
                        .map(code -> Arrays.asList(code, code.contains("e") ? "germanic" : "other")));
        return tables;
    }

    private static List<@Nullable Object> doc(int number, RandomGenerator random) {
        String host = "h" + (int) Math.pow(400, random.nextDouble());
        return Arrays.asList(
                host + "/" + number,
                host,
                number % 50 == 0 ? null : LANGUAGES.get((int) (LANGUAGES.size() * Math.pow(random.nextDouble(), 2))),
                number % 31 == 0 ? null : (Object) (int) Math.exp(random.nextGaussian(7, 1)),
                random.nextInt(4_096) / 64.0,
                BigDecimal.valueOf(random.nextInt(10_000), 2),
                START.plusSeconds(random.nextInt(3 * 86_400)),
                number % 9 != 0);
    }

    /** Rows as text, with floating-point noise rounded away, and sorted unless the query orders them. */
    static List<String> comparable(String sql, List<List<@Nullable Object>> rows) {
        Stream<String> lines =
                rows.stream().map(row -> row.stream().map(Crawl::text).collect(joining(" | ")));
        return (sql.matches("(?s).*ORDER BY [^()]*") ? lines : lines.sorted()).toList();
    }

    private static String text(@Nullable Object value) {
        if (value instanceof List<?> elements) {
            return elements.stream().map(Crawl::text).toList().toString();
        }
        return (value instanceof Double real && Double.isFinite(real)) || value instanceof BigDecimal
                ? value.getClass().getSimpleName()
                        + new BigDecimal(value.toString())
                                .round(new MathContext(11))
                                .stripTrailingZeros()
                                .toPlainString()
                : value instanceof Number ? value.getClass().getSimpleName() + value : String.valueOf(value);
    }
}
