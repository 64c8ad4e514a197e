package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.minitable.acceptance.TestCluster;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A few rows that no sample has are most of one kind's total. Its bound must reach them, and no other kind's may. */
class OutlierBoundsTest {
    private static final int ROWS = 60_000;
    private static final int GIANT = 100_000_000;
    private static final int KIND = 3;
    private static final String TOTALS = "SELECT %s(sum(weight)) FROM parcels GROUP BY kind ORDER BY kind";

    @AutoClose
    private final TestCluster cluster = TestCluster.start(4, 2, Map.of());

    private String lastWrite = "0";

    @Test
    void boundsFollowTheSourcesOutliersThroughWritesSplitsMovesMergesAndRestarts() throws SQLException, IOException {
        Analyst.createNumbers(cluster, "parcels", ROWS);
        long[] unsampled = LongStream.iterate(KIND, id -> id <= ROWS, id -> id + 7 * 500)
                .filter(id -> !Rate.parse("10%").hashes().contains(Key.of(id).hash()))
                .toArray();
        setWeight(unsampled[0], GIANT);
        requireTightBounds("found by the first scan");

        setWeight(unsampled[unsampled.length - 1], 4 * GIANT);
        requireTightBounds("written since");
        write("DELETE FROM parcels WHERE id = " + unsampled[unsampled.length - 1]);
        requireTightBounds("deleted again");

        await("each of three tablets' two followers has its tails")
                .atMost(TestCluster.PATIENCE)
                .until(() -> tailsBy("copy", cluster.nodes(RoleName.TABLET))
                                + tailsBy("scan", cluster.nodes(RoleName.TABLET))
                        >= 9);
        Map<LocalNode, Double> scans =
                Maps.toMap(cluster.nodes(RoleName.TABLET), node -> tailsBy("scan", List.of(node)));
        cluster.execute("CALL minitable.split_tablet('parcels', 10000)");
        List<String> first = cluster.query(
                        "SELECT tablet_id, leader, replicas FROM minitable.tablets WHERE table_name = 'parcels' ORDER BY 1")
                .getFirst();
        String spare = cluster.nodes(RoleName.TABLET).stream()
                .map(node -> node.name())
                .filter(name -> !first.get(2).contains(name))
                .findFirst()
                .orElseThrow();
        cluster.execute("CALL minitable.move_tablet(%s, '%s', '%s')".formatted(first.get(0), first.get(1), spare));
        setWeight(unsampled[1], 2 * GIANT);
        awaitTightBounds("after a split and a move");

        cluster.execute("CALL minitable.merge_tablet('parcels', %d)".formatted(2 * ROWS / 3));
        requireTightBounds("after a merge");
        setWeight(unsampled[unsampled.length - 2], 4 * GIANT);
        requireTightBounds("written among the absorbed keys");
        LocalNode leader = cluster.node(
                cluster.value(
                        "SELECT leader FROM minitable.tablets WHERE table_name = 'parcels' ORDER BY tablet_id LIMIT 1 OFFSET 1"));
        cluster.kill(leader);
        write("UPDATE parcels SET kind = kind WHERE id % 5000 = 0");
        awaitTightBounds("after a leader's death");
        scans.forEach((node, before) -> assertThat(tailsBy("scan", List.of(node)))
                .as("no tablet is scanned again, by %s", node.name())
                .isLessThanOrEqualTo(before));
        cluster.restart();
        awaitTightBounds("after its return");

        // The gateway's last tail is seconds old, and lacks an outlier that the watermark has.
        setWeight(unsampled[3], 8 * GIANT);
        try (Analyst analyst = analyst()) {
            analyst.run("SELECT count(*) FROM parcels");
            cluster.nodes(RoleName.TABLET).forEach(cluster::kill);
            assertThat(analyst.run(TOTALS.formatted("minitable_high"))).allMatch(row -> row.getFirst() == null);
            assertThat(analyst.notices()).anyMatch(notice -> notice.contains("have not reported"));
        }
        cluster.restart();
        awaitTightBounds("after a restart");

        cluster.execute("ALTER TABLE parcels ADD COLUMN fee int DEFAULT 1");
        write("UPDATE parcels SET fee = " + GIANT + " WHERE id = " + unsampled[2]);
        try (Analyst analyst = analyst()) {
            assertThat(Double.parseDouble(analyst.run("SELECT minitable_high(sum(fee)) FROM parcels")
                            .getFirst()
                            .getFirst()))
                    .isBetween(1.0 * GIANT + ROWS - 2, 1.01 * GIANT);
        }
    }

    private static double tailsBy(String way, List<LocalNode> nodes) {
        return nodes.stream()
                .mapToDouble(node -> TestCluster.metric(node, "minitable_tablet_tails_total{by=\"" + way))
                .sum();
    }

    private void setWeight(long id, int weight) throws SQLException {
        write("UPDATE parcels SET weight = " + weight + " WHERE id = " + id);
    }

    private void write(String statement) throws SQLException {
        cluster.execute(statement);
        // A later write that changes nothing gives a timestamp for a delete too.
        lastWrite = cluster.value("UPDATE parcels SET kind = kind WHERE id = 1 RETURNING _commit_ts");
    }

    private Analyst analyst() throws SQLException {
        return new Analyst(
                cluster,
                0,
                "SET minitable.max_staleness = '1h'",
                "SET minitable.sample = '10%'",
                "SET minitable.min_watermark = " + lastWrite);
    }

    private void awaitTightBounds(String when) {
        await().atMost(TestCluster.PATIENCE).ignoreExceptions().untilAsserted(() -> requireTightBounds(when));
    }

    private void requireTightBounds(String when) throws SQLException {
        List<List<String>> truths = cluster.query(TOTALS.formatted(""));
        try (Analyst analyst = analyst()) {
            List<List<String>> highs = analyst.run(TOTALS.formatted("minitable_high"));
            assertThat(highs).as(when).hasSameSizeAs(truths).allMatch(row -> row.getFirst() != null);
            for (int kind = 0; kind < truths.size(); kind++) {
                assertThat(Double.parseDouble(highs.get(kind).getFirst())
                                / Double.parseDouble(truths.get(kind).getFirst()))
                        .as("kind %d, %s", kind, when)
                        .isBetween(kind == KIND ? 0.999 : 0.9, 1.25);
            }
        }
    }
}
