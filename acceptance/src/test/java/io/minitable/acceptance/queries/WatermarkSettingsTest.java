package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class WatermarkSettingsTest {
    private static final String COUNT = "SELECT count(*) FROM ledger";
    private static final TestCluster cluster = TestCluster.shared();
    private static final AtomicLong nextId = new AtomicLong();

    @BeforeAll
    static void create() throws SQLException {
        cluster.execute("CREATE TABLE ledger (id bigint PRIMARY KEY)");
        cluster.createSamples("ledger", "100%");
    }

    private static Analyst analyst(int gateway) throws SQLException {
        return new Analyst(cluster, gateway, "SET minitable.sample = '100%'", "SET minitable.max_staleness = '90s'");
    }

    private static long insert() throws SQLException {
        return Long.parseLong(
                cluster.value("INSERT INTO ledger VALUES (" + nextId.incrementAndGet() + ") RETURNING _commit_ts"));
    }

    @Test
    void aMinimumWatermarkReadsYourOwnWrite() throws SQLException {
        try (Analyst analyst = analyst(1)) {
            for (int i = 0; i < 10; i++) {
                long committed = insert();
                analyst.run("SET minitable.min_watermark = " + committed);
                assertThat(analyst.number(COUNT)).isEqualTo(nextId.get());
                assertThat(analyst.watermark()).isGreaterThanOrEqualTo(committed);
            }
        }
    }

    @Test
    void aWatermarkThatIsNotReachedInTimeIsRefused() throws SQLException {
        try (Analyst analyst = analyst(0)) {
            analyst.run(
                    "SET minitable.max_staleness = '1s'; SET minitable.min_watermark = " + (insert() + 3_600_000_000L));
            analyst.assertFails(COUNT, "72000", "min_watermark");
        }
    }

    @Test
    void readAtSeesExactlyTheWritesUpToIt() throws SQLException {
        long committed = insert();
        long rows = nextId.get();
        insert();
        try (Analyst analyst = analyst(0)) {
            analyst.run("SET minitable.read_at = " + committed);
            assertThat(analyst.number(COUNT)).isEqualTo(rows);
            assertThat(analyst.watermark()).isEqualTo(committed);
            analyst.run("SET minitable.read_at = " + (committed - 1));
            assertThat(analyst.number(COUNT)).isEqualTo(rows - 1);
            analyst.run("SET minitable.on_stale = 'mark'; SET minitable.read_at = " + (committed - 3_600_000_000L));
            analyst.assertFails(COUNT, "72000", "");
        }
    }

    @Test
    void repeatableReadPinsOneWatermark() throws SQLException {
        try (Analyst pinned = analyst(0);
                Analyst other = analyst(1)) {
            pinned.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
            long rows = pinned.number(COUNT);
            long watermark = pinned.watermark();
            insert();
            await().atMost(TestCluster.PATIENCE).until(() -> other.number(COUNT) == nextId.get());
            assertThat(pinned.number(COUNT)).isEqualTo(rows);
            assertThat(pinned.watermark()).isEqualTo(watermark);
            pinned.run("COMMIT");
            assertThat(pinned.number(COUNT)).isEqualTo(nextId.get());
        }
    }

    @Test
    void watermarksNeverGoBackAcrossGateways() throws SQLException {
        try (Analyst first = analyst(0);
                Analyst second = analyst(1)) {
            List<Long> seen = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                Analyst analyst = i % 2 == 0 ? first : second;
                seen.add(analyst.number("SELECT minitable_watermark(), count(*) FROM ledger"));
                assertThat(analyst.watermark())
                        .isEqualTo(seen.getLast())
                        .isEqualTo(analyst.number("SHOW minitable.last_watermark"));
            }
            assertThat(seen).isSorted();
        }
    }

    @Test
    void aConnectionsWatermarksNeverGoBackAcrossTables() throws SQLException {
        Analyst.createNumbers(cluster, "beside_ledger", 30);
        try (Analyst analyst = new Analyst(cluster, 0, "SET minitable.max_staleness = '90s'")) {
            List<Long> seen = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                analyst.run("SELECT count(*) FROM %s TABLESAMPLE BERNOULLI (10)"
                        .formatted(i % 2 == 0 ? "ledger" : "beside_ledger"));
                seen.add(analyst.watermark());
            }
            assertThat(seen).isSorted();
        }
    }

    @Test
    void aStaleAnswerIsRefusedOrMarked() throws SQLException {
        try (Analyst analyst = analyst(0)) {
            analyst.run("SET minitable.read_at = " + insert());
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> analyst.number("SELECT minitable_age_ms(), count(*) FROM ledger") > 300);
            analyst.run("SET minitable.max_staleness = '300ms'");
            analyst.assertFails(COUNT, "72000", "300 ms");
            analyst.run("SET minitable.on_stale = 'mark'");
            assertThat(analyst.run("SELECT minitable_stale(), count(*) > 0 FROM ledger"))
                    .containsExactly(List.of("t", "t"));
            assertThat(analyst.notices().getFirst()).endsWith("stale=true");
            analyst.run("SET client_min_messages = error");
            analyst.run(COUNT);
            assertThat(analyst.notices()).anyMatch(notice -> notice.endsWith("stale=true"));
        }
    }

    @Test
    void anAnswerThatBecomesStaleOnTheGatewayNeverSaysThatItIsFresh() throws SQLException {
        String slow = """
                SELECT %s, (SELECT count(*) FROM ledger),
                  (SELECT max(length(md5(md5((a * b)::text))))
                   FROM generate_series(1, 2500) a, generate_series(1, 2500) b)""";
        try (Analyst analyst = analyst(0)) {
            analyst.run("SET minitable.max_staleness = '700ms'");
            analyst.run("SET minitable.on_stale = 'mark'");
            analyst.run(slow.formatted("1"));
            boolean saysStale;
            try {
                saysStale = analyst.run(slow.formatted("minitable_stale()"))
                        .getFirst()
                        .getFirst()
                        .equals("t");
            } catch (SQLException refusal) {
                assertThat(refusal.getMessage()).contains("became stale");
                return;
            }
            assertThat(analyst.notices().getFirst()).endsWith("stale=" + saysStale);
        }
    }
}
