package io.minitable.workload.run;

import io.minitable.core.Micros;
import io.minitable.workload.crawl.Proportions;
import io.minitable.workload.history.Panel;
import io.minitable.workload.history.Panel.Dimension;
import io.minitable.workload.history.Panel.Measure;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** One analyst's ten panels. They have the analyst's own filters, three have moving windows, and one is always new. */
public final class Dashboard {
    private final String lang;
    private final String mime;
    private final int status;
    private final String tld;
    private final int minBytes;

    public Dashboard(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        lang = Proportions.LANGUAGE.amongTop(20, random);
        mime = Proportions.MIME.amongTop(4, random);
        status = Integer.parseInt(Proportions.STATUS.amongTop(5, random));
        tld = Proportions.TLD.amongTop(20, random);
        minBytes = 1_000 * random.nextInt(1, 20);
    }

    /** The panels of a refresh at this time, in microseconds since the Unix epoch. */
    public List<Panel> panels(long now) {
        long to = now / 1_000 * 1_000;
        int adHocBytes = ThreadLocalRandom.current().nextInt(20_000, 2_000_000);
        return List.of(
                new Panel(Dimension.LANG, Measure.COUNT, null, mime, null, null, minBytes, null, null, 0),
                new Panel(Dimension.HOST, Measure.COUNT, lang, null, null, null, null, null, null, 20),
                new Panel(Dimension.MIME, Measure.TOTAL_BYTES, lang, null, status, null, null, null, null, 0),
                new Panel(Dimension.STATUS, Measure.COUNT, null, null, null, tld, null, null, null, 0),
                new Panel(Dimension.STATUS, Measure.MEDIAN_BYTES, lang, null, null, tld, null, null, null, 0),
                new Panel(Dimension.MIME, Measure.DISTINCT_HOSTS, lang, null, status, null, null, null, null, 0),
                new Panel(
                        Dimension.HOUR,
                        Measure.COUNT,
                        lang,
                        null,
                        status,
                        null,
                        null,
                        ago(to, Duration.ofDays(1)),
                        to,
                        0),
                new Panel(
                        Dimension.STATUS,
                        Measure.COUNT,
                        null,
                        mime,
                        null,
                        tld,
                        null,
                        ago(to, Duration.ofHours(1)),
                        to,
                        0),
                new Panel(
                        Dimension.LANG,
                        Measure.MEAN_BYTES,
                        null,
                        mime,
                        status,
                        null,
                        null,
                        ago(to, Duration.ofDays(7)),
                        to,
                        0),
                new Panel(Dimension.LANG, Measure.TOTAL_BYTES, null, null, status, null, adHocBytes, null, null, 0));
    }

    private static long ago(long now, Duration span) {
        return now - span.toNanos() / 1_000;
    }

    /** The query as a dashboard would send it to PostgreSQL. Its columns are the group and the value. */
    public static String sql(Panel panel, String table) {
        String group = switch (panel.groupBy()) {
            case LANG -> "lang";
            case MIME -> "mime";
            case STATUS -> "status";
            case HOST -> "host";
            case HOUR -> "date_trunc('hour', fetched_at)";
        };
        String value = switch (panel.measure()) {
            case COUNT -> "count(*)";
            case TOTAL_BYTES -> "sum(bytes)";
            case MEAN_BYTES -> "avg(bytes)";
            case MEDIAN_BYTES -> "percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes)";
            case DISTINCT_HOSTS -> "count(DISTINCT host)";
        };
        String order = panel.top() > 0 ? "2 DESC, 1 LIMIT " + panel.top() : "1";
        return "SELECT %s, %s FROM %s%s GROUP BY 1 ORDER BY %s".formatted(group, value, table, where(panel), order);
    }

    private static String where(Panel panel) {
        StringJoiner conditions = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
        if (panel.lang() != null) {
            conditions.add("lang = '" + panel.lang() + "'");
        }
        if (panel.mime() != null) {
            conditions.add("mime = '" + panel.mime() + "'");
        }
        if (panel.status() != null) {
            conditions.add("status = " + panel.status());
        }
        if (panel.tld() != null) {
            conditions.add("url LIKE '" + panel.tld() + ".%'");
        }
        if (panel.minBytes() != null) {
            conditions.add("bytes >= " + panel.minBytes());
        }
        if (panel.fetchedFrom() != null && panel.fetchedTo() != null) {
            conditions.add("fetched_at >= '" + Micros.toInstant(panel.fetchedFrom()) + "'");
            conditions.add("fetched_at < '" + Micros.toInstant(panel.fetchedTo()) + "'");
        }
        return conditions.toString();
    }
}
