package io.minitable.workload.crawl;

import io.minitable.client.Row;
import io.minitable.core.EncodedValues;
import io.minitable.core.Micros;
import io.minitable.core.TableSchema;
import io.minitable.workload.history.Event.Keys;
import io.minitable.workload.history.Event.Page;
import io.minitable.workload.history.Event.Seen;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A made-up web, in which page number n always has the same address. Rows take about 300 bytes, and hosts have Zipf
 * sizes. Any process with the same seed and size sees the same web.
 *
 * <p>Like a real crawl it can be shared out by host: the keys are cut into parts with equally many pages, and page n
 * lies in part n modulo the parts. In a scattered crawl it lies anywhere.
 */
public final class Crawl {
    public static final String COLUMNS = """
            url text PRIMARY KEY, host text NOT NULL, lang text, mime text, status smallint, bytes integer, \
            fetched_at timestamptz, version bigint, digest bytea, title text""";

    /** Follows those in a table that is sampled by site. */
    public static final String SITE_COLUMN = "site text GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED";

    /** How far back the fetch times of the first rows go. */
    public static final Duration HISTORY = Duration.ofDays(30);

    static final double ZIPF_EXPONENT = 0.99;

    private static final int PAGES_A_HOST = 50;
    private static final int MAX_HOSTS = 1_000_000;
    private static final int TITLE_WORDS = 22;

    private final long seed;
    private final int parts;
    private final boolean scattered;
    private final SiteMap map;

    /** What never changes about a page. */
    public record Site(String url, String host, String lang, String mime) {}

    public Crawl(long seed, long rows) {
        this(seed, rows, 1, false);
    }

    public Crawl(long seed, long rows, int parts, boolean scattered) {
        this.scattered = scattered;
        this.seed = new SplittableRandom(seed).nextLong();
        this.parts = parts;
        this.map = new SiteMap(this.seed, Math.clamp(rows / PAGES_A_HOST, 10, MAX_HOSTS));
    }

    /** A number below the count, where the chance of n falls as 1/(n+1)^0.99. */
    public static long zipf(long count, RandomGenerator random) {
        double power = 1 - ZIPF_EXPONENT;
        double low = Math.pow(0.5, power);
        double rank = Math.pow(low + random.nextDouble() * (Math.pow(count + 0.5, power) - low), 1 / power);
        return Math.clamp(Math.round(rank) - 1, 0, count - 1);
    }

    public Site site(long number) {
        RandomGenerator random = new SplittableRandom(seed + number);
        long part = number % parts;
        SiteMap.Place place = map.at(
                scattered
                        ? random.nextLong(SiteMap.POSITIONS)
                        : random.nextLong(position(part, parts), position(part + 1, parts)));
        String url = place.keyPrefix() + Long.toString(number, Character.MAX_RADIX) + ".html";
        // Most of a host's pages are in its own language.
        String lang = random.nextInt(5) == 0 ? Proportions.LANGUAGE.draw(random) : place.lang();
        return new Site(url, place.host(), lang, Proportions.MIME.draw(random));
    }

    private static long position(long cut, long ranges) {
        return Math.multiplyExact(SiteMap.POSITIONS, cut) / ranges;
    }

    /** The result of fetching the page. Sizes are lognormal, with a median of 40 kB. */
    public static Page fetch(Site site, long fetchedAt, RandomGenerator random) {
        int bytes = (int) Math.min(50_000_000, 40_000 * Math.exp(1.2 * random.nextGaussian()));
        int status = Integer.parseInt(Proportions.STATUS.draw(random));
        return new Page(random.nextLong(Long.MAX_VALUE), site.host, site.lang, site.mime, status, bytes, fetchedAt);
    }

    /** The whole row, in the order of {@link #COLUMNS}. */
    public static List<Object> row(String url, Page page, RandomGenerator random) {
        return List.of(
                url,
                page.host(),
                page.lang(),
                page.mime(),
                (short) page.status(),
                page.bytes(),
                Micros.toInstant(page.fetchedAt()),
                page.version(),
                digest(random),
                title(random));
    }

    /** Encodes such a row for a table with or without the {@link #SITE_COLUMN}. */
    public static EncodedValues encode(List<Object> row, TableSchema schema) {
        return schema.valueOf(
                Arrays.asList(row.toArray(new Object[schema.columns().size()])));
    }

    /** The columns that a new fetch of an unchanged page sets, by position. */
    public static Map<Integer, Object> changes(Page page) {
        return Map.of(
                4, (short) page.status(), 5, page.bytes(), 6, Micros.toInstant(page.fetchedAt()), 7, page.version());
    }

    /** A row of the crawl table, as a history holds it. */
    @SuppressWarnings("NullAway") // The workload writes no NULL.
    public static Seen seen(Row row) {
        List<@Nullable Object> values = row.values();
        Page page = new Page(
                (Long) values.get(7),
                (String) values.get(1),
                (String) values.get(2),
                (String) values.get(3),
                (Short) values.get(4),
                (Integer) values.get(5),
                Micros.of((Instant) values.get(6)));
        return new Seen((String) values.getFirst(), row.commitTimestamp(), page);
    }

    private static byte[] digest(RandomGenerator random) {
        byte[] digest = new byte[20];
        random.nextBytes(digest);
        return digest;
    }

    private static String title(RandomGenerator random) {
        StringBuilder title = new StringBuilder(TITLE_WORDS * 7).append(SiteMap.word(random));
        for (int i = 1; i < TITLE_WORDS; i++) {
            title.append(' ').append(SiteMap.word(random));
        }
        return title.toString();
    }

    /** Keys that cut the table into this many ranges of about the same size. */
    public List<String> splitKeys(int ranges) {
        return IntStream.range(1, ranges).mapToObj(cut -> keyAt(cut, ranges)).toList();
    }

    /** One part's keys, cut into this many ranges of about the same size. */
    public List<Keys> ranges(int part, int count) {
        long all = (long) parts * count;
        return LongStream.range((long) part * count, (part + 1L) * count)
                .mapToObj(cut -> new Keys(keyAt(cut, all), keyAt(cut + 1, all)))
                .toList();
    }

    private String keyAt(long cut, long ranges) {
        return cut == 0 || cut == ranges ? "" : map.at(position(cut, ranges)).keyPrefix();
    }
}
