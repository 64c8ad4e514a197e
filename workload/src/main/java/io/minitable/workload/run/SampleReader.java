package io.minitable.workload.run;

import io.minitable.core.Micros;
import io.minitable.core.Rate;
import io.minitable.workload.history.Event;
import io.minitable.workload.history.Event.Keys;
import io.minitable.workload.history.Event.Stamp;
import io.minitable.workload.history.Panel;
import io.minitable.workload.history.Recorder;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A SQL connection that reads samples, and turns each answer into an event. For one thread at a time. */
final class SampleReader implements AutoCloseable {
    private static final Pattern NOTICE =
            Pattern.compile("sample=(off|[\\d.]+)%?(?: by=\\S+)? watermark=(\\d+) age_ms=(\\d+) stale=(true|false)");

    private static final String ROUGH = "no sample meets minitable.max_error";

    private final Connection connection;
    private final Plan plan;
    private long minWatermark;
    private boolean pinned;

    /** Whether the last answer said that it may have blanks. */
    private boolean wasRough;

    interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    /** Half of the readers have stale answers refused, and half have them marked. */
    SampleReader(Target target, Plan plan, String sampleSetting, Duration socketTimeout) throws SQLException {
        this.connection = target.connect(socketTimeout);
        this.plan = plan;
        try {
            execute(
                    "SET TIME ZONE 'UTC'; SET minitable.sample = '%s'; SET minitable.max_staleness = '%ds'; SET minitable.on_stale = '%s'"
                            .formatted(
                                    sampleSetting,
                                    plan.maxStalenessSeconds,
                                    ThreadLocalRandom.current().nextBoolean() ? "refuse" : "mark"));
            if (plan.autoError != null) {
                execute("SET minitable.max_error = '" + plan.autoError + "'");
            }
        } catch (SQLException failed) {
            connection.close();
            throw failed;
        }
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    void requireWatermark(long timestamp) throws SQLException {
        execute("SET minitable.min_watermark = " + timestamp);
        minWatermark = timestamp;
    }

    /** The table's ready samples that the history covers. */
    List<SampleName> readySamples() throws SQLException {
        Rate covered = Rate.parse(plan.coverage().percent() + "%");
        List<SampleName> samples = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(
                        "SELECT rate, sampled_by IS NOT NULL FROM minitable.samples WHERE state = 'ready' AND table_name = '"
                                + plan.table + "'")) {
            while (rows.next()) {
                samples.add(new SampleName(Rate.parse(rows.getString(1)), rows.getBoolean(2)));
            }
        }
        return samples.stream()
                .filter(sample -> sample.rate().compareTo(covered) <= 0
                        && (!sample.bySite() || plan.coverage().sites()))
                .toList();
    }

    Event.Estimate estimate(Panel panel, @Nullable Rate rate) throws SQLException {
        List<Event.Group> groups = new ArrayList<>();
        Stamp stamp = read(Dashboard.sql(panel, plan.table), rate, groups, row -> {
            String name = panel.groupBy() == Panel.Dimension.HOUR
                    ? Long.toString(row.getObject(1, OffsetDateTime.class).toEpochSecond())
                    : row.getString(1);
            double value = row.getDouble(2);
            return new Event.Group(name, row.wasNull() ? Double.NaN : value);
        });
        return new Event.Estimate(stamp, panel, groups, rate == null && wasRough ? plan.roughestShown() : 0);
    }

    Event.Listing list(SampleName sample, Keys keys) throws SQLException {
        String sql = """
                SELECT url, _commit_ts, version, host, lang, mime, status, bytes, fetched_at
                FROM %s %s WHERE url >= '%s'""".formatted(plan.table, sample.clause(), keys.from())
                + (keys.to().isEmpty() ? "" : " AND url < '" + keys.to() + "'");
        List<Event.Seen> rows = new ArrayList<>();
        return new Event.Listing(read(sql, sample.rate(), rows, SampleReader::seen), sample.bySite(), keys, rows);
    }

    /** Lists the same keys in each sample, at one watermark. */
    List<Event.Listing> listTogether(List<SampleName> samples, Keys keys) throws SQLException {
        List<Event.Listing> listings = new ArrayList<>();
        execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        try {
            for (SampleName sample : samples) {
                listings.add(list(sample, keys));
                pinned = true;
            }
        } finally {
            pinned = false;
        }
        execute("COMMIT");
        return listings;
    }

    private static Event.Seen seen(ResultSet row) throws SQLException {
        Event.Page page = new Event.Page(
                row.getLong(3),
                row.getString(4),
                row.getString(5),
                row.getString(6),
                row.getInt(7),
                row.getInt(8),
                Micros.of(row.getObject(9, OffsetDateTime.class).toInstant()));
        return new Event.Seen(row.getString(1), row.getLong(2), page);
    }

    /** @param rate the sample that must answer, or null if the gateway chooses */
    <T> Stamp read(String sql, @Nullable Rate rate, List<T> into, RowReader<T> reader) throws SQLException {
        long start = Recorder.nowMicros();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            long end = Recorder.nowMicros();
            while (rows.next()) {
                into.add(reader.read(rows));
            }
            Matcher notice = findNotice(statement.getWarnings(), rate);
            wasRough = saysRough(statement.getWarnings());
            return new Stamp(
                    notice.group(1),
                    Long.parseLong(notice.group(2)),
                    Long.parseLong(notice.group(3)),
                    Boolean.parseBoolean(notice.group(4)),
                    plan.maxStalenessSeconds * 1_000L,
                    minWatermark,
                    pinned,
                    start,
                    end);
        }
    }

    private static boolean saysRough(@Nullable SQLWarning first) {
        for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
            if (String.valueOf(warning.getMessage()).contains(ROUGH)) {
                return true;
            }
        }
        return false;
    }

    private Matcher findNotice(SQLWarning first, @Nullable Rate rate) throws SQLException {
        for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
            Matcher notice = NOTICE.matcher(String.valueOf(warning.getMessage()));
            if (notice.find() && (rate == null || notice.group(1).equals(Plan.percent(rate)))) {
                return notice;
            } else if (rate == null && String.valueOf(warning.getMessage()).contains("without a watermark")) {
                // Nothing can check such an answer, so it counts as the miss that a sample's would have been.
                throw new SQLException(warning.getMessage(), "72000");
            }
        }
        throw new IllegalStateException("a read at " + plan.settingOf(rate) + " came without its watermark");
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
