package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.Results;
import io.minitable.acceptance.TestCluster;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/** A connection that keeps the notices of its last statement. */
final class Analyst implements AutoCloseable {
    private static final Pattern WATERMARK_NOTICE =
            Pattern.compile("sample=\\S+% watermark=(\\d+) age_ms=\\d+ stale=(true|false)");

    private final Connection connection;
    private List<String> notices = List.of();

    Analyst(TestCluster cluster, int gateway, String... statements) throws SQLException {
        connection = cluster.connect(gateway, "minitable");
        for (String sql : statements) {
            run(sql);
        }
    }

    /** Creates a table of the numbers from 1, in three tablets and two shards, with samples of 10% and 1%. */
    static void createNumbers(TestCluster cluster, String table, int rows) throws SQLException {
        cluster.execute(
                "CREATE TABLE %s (id bigint PRIMARY KEY, kind int, weight int) WITH (tablet_splits = '{%d,%d}', shard_splits = '{%d}')"
                        .formatted(table, rows / 3, 2 * rows / 3, rows / 2),
                "INSERT INTO %s SELECT n, n %% 7, n * 7919 %% 1000 FROM generate_series(1::bigint, %d) n"
                        .formatted(table, rows));
        cluster.createSamples(table, "10%", "1%");
    }

    /** The ids of such a table that are in a sample. */
    static long[] sampledIds(int rows, String rate) {
        HashBand hashes = Rate.parse(rate).hashes();
        return LongStream.rangeClosed(1, rows)
                .filter(id -> hashes.contains(Key.of(id).hash()))
                .toArray();
    }

    List<List<String>> run(String sql) throws SQLException {
        notices = List.of();
        try (Statement statement = connection.createStatement()) {
            List<List<String>> rows = statement.execute(sql) ? Results.rows(statement.getResultSet()) : List.of();
            notices = Results.notices(statement);
            return rows;
        }
    }

    long number(String sql) throws SQLException {
        return Long.parseLong(run(sql).getFirst().getFirst());
    }

    List<String> notices() {
        return notices;
    }

    long watermark() {
        Matcher notice = WATERMARK_NOTICE.matcher(notices.getFirst());
        assertThat(notice.matches()).as(notices.getFirst()).isTrue();
        return Long.parseLong(notice.group(1));
    }

    void assertFails(String sql, String state, String messagePart) {
        assertThatThrownBy(() -> run(sql))
                .hasMessageContaining(messagePart)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        failure -> assertThat(failure.getSQLState()).isEqualTo(state));
    }

    /** What the server has last reported of a setting. */
    String reported(String setting) throws SQLException {
        return connection.unwrap(PGConnection.class).getParameterStatus(setting);
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
