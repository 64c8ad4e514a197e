package io.minitable.query.execute;

import com.google.common.primitives.Longs;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hard tables of the {@link EstimatesGate}: most samples lack what makes up most of each total, and their rows give no hint of it. They
 * are synthetic, and drawn as {@link Shops} are.
 *
 * <ul>
 *   <li>{@code pages} has four crawls of 1,500 small hosts, and two slow ones with two thirds of the pages. It is sampled by rows and by host.
 *       {@code bare} is the same with only the sample by host, and {@code even} has 4,000 small hosts in each crawl and no others. Crawl 4 of each has 8 hosts.
 *   <li>{@code visits} has two rows for each host of those, and is sampled both ways too.
 *   <li>{@code files} is sampled by rows. In each of 4 languages, one file of 10,000 has much of the {@code bytes}, the {@code parts} and the {@code labels}.
 *       Each {@code topic} is as large on both days, but for topic 0, which grows nineteenfold.
 *   <li>{@code files_history} has two times of them.
 * </ul>
 */
final class Giants {
    private static final int CRAWLS = 4;
    private static final int FILES = 40_000;
    private static final int LANGUAGES = 4;

    private Giants() {}

    static LocalTables drawn(int draw, Path directory) {
        long shift = (long) draw << 32;
        var tables = new LocalTables(directory);
        tables.surveyAt("10%");
        tables.keepLoadedParts();
        TableSchema pages = schema("host page crawl status ms", "host", "page");
        List<List<@Nullable Object>> skewed = pages(shift, 1_500, 2);
        List<List<@Nullable Object>> even = pages(shift, 4_000, 0);
        tables.create("pages", pages, true, skewed.stream());
        tables.create("bare", pages, true, skewed.stream());
        tables.create("even", pages, true, even.stream());
        tables.create(
                "visits",
                schema("host visit", "host", "visit"),
                true,
                Stream.concat(skewed.stream(), even.stream())
                        .map(List::getFirst)
                        .distinct()
                        .flatMap(host -> Stream.of(0L, 1L).map(visit -> Arrays.asList(host, visit))));
        List.of("pages", "even", "visits").forEach(table -> tables.sampleBy(table, "", "host"));
        tables.sampleBy("bare", "host");

        String file = "id lang bytes parts kind topic day";
        tables.create(
                "files", schema(file, "id"), true, IntStream.range(0, FILES).mapToObj(i -> row(fileAt(shift, i))));
        tables.createHistory(
                "files_history",
                schema("as_of " + file, "as_of", "id"),
                IntStream.range(0, 2 * FILES)
                        .mapToObj(i -> row(Longs.concat(new long[] {i / FILES}, fileAt(shift, i % FILES)))));
        tables.create(
                "labels",
                schema("id kind", "id"),
                false,
                IntStream.range(0, 20_020).mapToObj(i -> row(i, Math.min(i / 2, 10))));
        return tables;
    }

    private static List<List<@Nullable Object>> pages(long shift, int smallHosts, int largeHosts) {
        var random = new SplittableRandom(1);
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (int crawl = 0; crawl <= CRAWLS; crawl++) {
            for (int host = 0; host < (crawl == CRAWLS ? 8 : smallHosts + largeHosts); host++) {
                boolean isLarge = host >= smallHosts;
                int size = isLarge ? 4_500 : crawl == CRAWLS ? 200 : 2 + random.nextInt(3);
                for (int page = 0; page < size; page++) {
                    long ms = (isLarge ? 50 : 1) * random.nextLong(100, 200);
                    rows.add(row(shift + 10_000L * crawl + host, page, crawl, random.nextInt(3) == 0 ? 404 : 200, ms));
                }
            }
        }
        return rows;
    }

    private static long[] fileAt(long shift, int i) {
        boolean isGiant = i < LANGUAGES;
        boolean isSteady = i % 5 < 2;
        return new long[] {
            shift + i,
            i % LANGUAGES,
            isGiant ? 2_000_000_000 : 20_000 + i * 7_919L % 40_000,
            isGiant ? 15_000 : 1 + i / 8 % 2,
            isGiant ? 10 : i / 8 % 10,
            isSteady ? 1 + i / 10 % 10 : 0,
            isSteady ? i / 5 % 2 : i / 5 % 20 == 0 ? 0 : 1
        };
    }

    private static List<@Nullable Object> row(long... values) {
        return Arrays.stream(values).<@Nullable Object>mapToObj(value -> value).toList();
    }

    private static TableSchema schema(String columns, String... key) {
        return TableSchema.of(Shops.columns(columns, ColumnType.BIGINT).toList(), key);
    }
}
