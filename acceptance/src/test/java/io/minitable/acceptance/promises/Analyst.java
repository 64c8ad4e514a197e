package io.minitable.acceptance.promises;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.promises.Ledger.Row;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/** Reads the ledger's samples under every watermark setting, and compares the reads that share a watermark. */
final class Analyst extends SqlClient {
    /** The 100% sample comes and goes. Each rate divides 100, so estimates are whole numbers. */
    private static final List<Integer> PERCENTS = List.of(5, 10, 25, 50, 50, 100);

    private static final List<String> PREFIXES = List.of("", "", "a", "c", "f", "j");
    private static final List<Integer> LIMITS_MILLIS = List.of(500, 2_000, 10_000);
    private static final int REMEMBERED_LISTINGS = 4;

    private final List<Listing> earlier = new ArrayList<>();
    private int limitMillis;
    private boolean marks;

    private record Listing(int percent, String prefix, Map<String, Row> rows, long watermark) {}

    Analyst(TestCluster cluster, Evidence evidence, Random random) {
        super(cluster, evidence, random);
    }

    @Override
    void act(Statement statement) throws SQLException {
        limitMillis = pick(LIMITS_MILLIS);
        marks = random.nextBoolean();
        statement.execute("ROLLBACK; RESET ALL; SET minitable.max_staleness = '%dms'; SET minitable.on_stale = '%s'"
                .formatted(limitMillis, marks ? "mark" : "refuse"));
        switch (earlier.isEmpty() ? 0 : random.nextInt(4)) {
            case 0 -> remember(list(statement, pick(PERCENTS), pick(PREFIXES), false));
            case 1 -> readPinned(statement);
            case 2 -> readAgain(statement, pick(earlier));
            default -> readOwnWrite(statement);
        }
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void remember(Listing listing) {
        earlier.add(listing);
        if (earlier.size() > REMEMBERED_LISTINGS) {
            earlier.removeFirst();
        }
    }

    private void readPinned(Statement statement) throws SQLException {
        statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        compareWith(statement, list(statement, pick(PERCENTS), pick(PREFIXES), false));
        statement.execute("COMMIT");
        evidence.count("pinned blocks");
    }

    private void readAgain(Statement statement, Listing listing) throws SQLException {
        statement.execute("SET minitable.read_at = " + listing.watermark);
        compareWith(statement, listing);
        evidence.count("read_at");
    }

    /** At the listing's watermark, a smaller sample is the part of it under that rate, and a panel is its totals. */
    private void compareWith(Statement statement, Listing larger) throws SQLException {
        int percent = Math.min(larger.percent, pick(PERCENTS));
        Map<String, Row> expected = new HashMap<>(larger.rows);
        expected.keySet().removeIf(key -> !Ledger.isSampled(key, percent));
        Listing smaller = list(statement, percent, larger.prefix, true);
        evidence.require(
                smaller.watermark == larger.watermark && smaller.rows.equals(expected),
                "%d%% at %d is not nested in %d%% at %d"
                        .formatted(percent, smaller.watermark, larger.percent, larger.watermark));
        compareWithPanel(statement, smaller);
    }

    private void compareWithPanel(Statement statement, Listing listing) throws SQLException {
        statement.execute("SET minitable.sample = '" + listing.percent + "%'");
        long start = Span.now();
        ResultSet result;
        try {
            result = statement.executeQuery(
                    "SELECT tag %% 3, count(*), sum(hits), sum(tag) FROM ledger WHERE k LIKE '%s%%' GROUP BY 1"
                            .formatted(listing.prefix));
        } catch (SQLException refused) {
            if ("0A000".equals(refused.getSQLState())
                    && refused.getMessage().contains("one sampled row")
                    && hasOnlyLoneGroups(listing)) {
                evidence.count("panels refused for lone groups");
                return;
            }
            throw refused;
        }
        Stamp stamp = stamp(statement, listing.percent, true, start);
        Map<Long, List<Long>> panel = new HashMap<>();
        while (result.next()) {
            panel.put(result.getLong(1), List.of(result.getLong(2), result.getLong(3), result.getLong(4)));
        }
        Map<Long, List<Long>> expected = listing.rows.values().stream()
                .collect(Collectors.groupingBy(
                        row -> row.tag() % 3,
                        Collectors.collectingAndThen(Collectors.toList(), rows -> totals(rows, listing.percent))));
        evidence.require(
                stamp.watermark() == listing.watermark && panel.equals(expected),
                "%s estimated %s, but the rows at %d give %s".formatted(stamp, panel, listing.watermark, expected));
        evidence.count("panels");
    }

    /** A sample refuses to scale groups that all have one row. */
    private static boolean hasOnlyLoneGroups(Listing listing) {
        long groups = listing.rows.values().stream()
                .map(row -> row.tag() % 3)
                .distinct()
                .count();
        return listing.percent < 100 && groups > 0 && groups == listing.rows.size();
    }

    private static List<Long> totals(List<Row> rows, int percent) {
        long scale = 100 / percent;
        return List.of(
                scale * rows.size(),
                scale * rows.stream().mapToLong(Row::hits).sum(),
                scale * rows.stream().mapToLong(Row::tag).sum());
    }

    private void readOwnWrite(Statement statement) throws SQLException {
        long timestamp = evidence.latestAcknowledged();
        statement.execute("SET minitable.min_watermark = " + timestamp);
        Listing listing = list(statement, pick(PERCENTS), pick(PREFIXES), false);
        evidence.require(listing.watermark >= timestamp, listing.watermark + " is under min_watermark " + timestamp);
        evidence.count("min_watermark");
    }

    private Listing list(Statement statement, int percent, String prefix, boolean pinned) throws SQLException {
        long start = Span.now();
        Map<String, Row> rows = Ledger.rows(
                statement.executeQuery("SELECT %s FROM ledger TABLESAMPLE BERNOULLI (%d) WHERE k LIKE '%s%%'"
                        .formatted(Ledger.COLUMNS, percent, prefix)));
        Stamp stamp = stamp(statement, percent, pinned, start);
        evidence.readSample(Ledger.sampledKeysFrom(prefix, percent), rows, stamp);
        return new Listing(percent, prefix, rows, stamp.watermark());
    }

    private Stamp stamp(Statement statement, int percent, boolean pinned, long start) throws SQLException {
        Stamp stamp = Stamp.of(statement, percent, pinned, Span.since(start));
        evidence.stamped(stamp);
        evidence.require(
                stamp.stale() ? marks && stamp.ageMillis() >= limitMillis : stamp.ageMillis() <= limitMillis,
                "%s was given with a limit of %d ms and marking %s".formatted(stamp, limitMillis, marks));
        return stamp;
    }
}
