package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table without a sample is joined to a sample as both were at its watermark. No page is ever without its host. */
class SourceBesideSamplesTest {
    private static final TestCluster cluster = TestCluster.shared();
    private static final int HOSTS = 12;

    /** The pages without a host, and the hosts. */
    private static String orphans(String name) {
        return "SELECT count(*) FILTER (WHERE h.host IS NULL), (SELECT count(*) FROM %1$s_hosts) FROM %1$s LEFT JOIN %1$s_hosts h USING (host)"
                .formatted(name);
    }

    private static Analyst create(String name, String rate) throws SQLException {
        cluster.execute(
                "CREATE TABLE %s (id int PRIMARY KEY, host int)".formatted(name),
                "CREATE TABLE %s_hosts (host int PRIMARY KEY) WITH (tablet_splits = '{6}')".formatted(name),
                "INSERT INTO %s_hosts SELECT generate_series(0, %d)".formatted(name, HOSTS - 1),
                "INSERT INTO %s SELECT n, n %% %d FROM generate_series(1, 600) n".formatted(name, HOSTS));
        cluster.createSamples(name, rate);
        return new Analyst(cluster, 0, "SET minitable.sample = '" + rate + "'", "SET minitable.max_staleness = '90s'");
    }

    /** Returns when the host was deleted. */
    private static long remove(String name, int host) throws SQLException {
        try (var writer = new Analyst(cluster, 0, "DELETE FROM %s WHERE host = %d".formatted(name, host))) {
            return writer.number("DELETE FROM %s_hosts WHERE host = %d RETURNING _commit_ts".formatted(name, host));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 50})
    void theWatermarkIsRaisedToTheLatestChangeOfTheSource(int percent) throws SQLException {
        String name = "pages_at_" + percent;
        try (Analyst analyst = create(name, percent + "%")) {
            for (int host = 0; host < HOSTS - 1; host++) {
                long removed = remove(name, host);
                analyst.run(host % 2 == 0 ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ");
                assertThat(analyst.run(orphans(name))).containsExactly(List.of("0", "" + (HOSTS - 1 - host)));
                assertThat(analyst.watermark()).isGreaterThanOrEqualTo(removed);
                analyst.run("COMMIT");
            }
        }
    }

    @Test
    void aBlockCannotJoinWhatHasChangedSinceItsWatermark() throws SQLException {
        try (Analyst analyst = create("pinned_pages", "100%")) {
            analyst.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            analyst.run("SELECT count(*) FROM pinned_pages");
            remove("pinned_pages", 0);
            analyst.assertFails(orphans("pinned_pages"), "40001", "pinned_pages_hosts");
        }
    }

    @Test
    void norCanItJoinItsOldSourceToALaterWatermark() throws SQLException {
        try (Analyst analyst = create("later_pages", "100%")) {
            analyst.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            analyst.run("SELECT count(*) FROM later_pages_hosts");
            cluster.execute("INSERT INTO later_pages_hosts VALUES (99)");
            analyst.run("SET minitable.min_watermark = "
                    + cluster.value("INSERT INTO later_pages VALUES (0, 99) RETURNING _commit_ts"));
            analyst.assertFails(orphans("later_pages"), "40001", "later_pages_hosts");
        }
    }

    @Test
    void aBlockThatHasJoinedThemKeepsBoth() throws SQLException {
        try (Analyst analyst = create("kept_pages", "100%")) {
            analyst.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            List<List<String>> first = analyst.run(orphans("kept_pages"));
            remove("kept_pages", 0);
            assertThat(analyst.run(orphans("kept_pages"))).isEqualTo(first).containsExactly(List.of("0", "" + HOSTS));
        }
    }
}
