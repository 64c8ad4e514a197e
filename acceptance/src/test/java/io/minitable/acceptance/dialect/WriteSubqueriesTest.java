package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Gives writes with subqueries to a cluster and to a real PostgreSQL. In the cluster another session keeps changing a
 * column that they do not use, so that rows have to be computed again.
 */
class WriteSubqueriesTest extends BesidePostgres {
    private static final int STATEMENTS = Integer.getInteger("dialect.queries", 150) / 4;
    private static final int ROWS = 200;
    private static final String KEYS =
            IntStream.range(0, 150).mapToObj(Integer::toString).collect(Collectors.joining(", "));

    private static final List<String> VALUES = List.of(
            "(SELECT max(n) FROM scored)",
            "(SELECT sum(n) % 1000 FROM scored)",
            "(SELECT avg(n) FROM scored)",
            "(SELECT n FROM scored WHERE id = 7)",
            "(SELECT n FROM scored ORDER BY n DESC, id LIMIT 1)",
            "(SELECT o.n FROM scored o WHERE o.id = s.id)",
            "(SELECT o.n + (SELECT min(n) FROM scored) FROM scored o WHERE o.id = s.id + 1)",
            "(SELECT count(*) FROM scored o WHERE o.n > s.n)",
            "(WITH top AS (SELECT max(n) m FROM scored) SELECT (SELECT m FROM top) + m - s.n FROM top)",
            "(WITH ranked AS MATERIALIZED (SELECT n + 0 * random()::int m FROM scored ORDER BY n DESC LIMIT 3)"
                    + " SELECT (SELECT min(m) FROM ranked) + max(m) - s.n FROM ranked)",
            "cardinality(ARRAY(SELECT n FROM scored WHERE n % 2 = 0))",
            "CASE WHEN s.id < 0 THEN (SELECT n FROM scored) ELSE 1 END",
            "CASE WHEN s.id < 0 THEN (SELECT 1 / (n - n) FROM scored WHERE id = 1) ELSE 2 END",
            "(SELECT max(n) FROM scored WHERE id = NULL)");

    private static final List<String> CONDITIONS = List.of(
            "true",
            "s.id IN (" + KEYS + ")",
            "s.id < 100",
            "s.n > (SELECT avg(n) FROM scored)",
            "s.n IN (SELECT n FROM scored GROUP BY n HAVING count(*) > 1)",
            "s.id IN (SELECT id FROM scored ORDER BY n, id LIMIT 50)",
            "s.id IN (" + KEYS + ") AND EXISTS (SELECT FROM scored o WHERE o.id = s.id + 1 AND o.n >= s.n)",
            "s.id = (SELECT min(id) FROM scored WHERE n > 10)",
            "s.n NOT IN (SELECT n + 1 FROM scored WHERE id BETWEEN 10 AND 20)");

    private static final List<String> TYPED = List.of(
            "boolean: t",
            "smallint: -7",
            "bigint: 9007199254740993",
            "real: 0.1",
            "double precision: NaN",
            "numeric(38, 10): 1234567890123456789012345678.0123456780",
            "text: it''s {0}",
            "char(4): ab",
            "bytea: \\x00ff",
            "uuid: 6ba7b810-9dad-11d1-80b4-00c04fd430c8",
            "date: 0044-03-15",
            "timestamp: 2024-02-29 23:59:59.999999",
            "timestamptz: 2024-03-31 01:30+02",
            "jsonb: {\"a\": [1.50, null]}",
            "text[]: {a,NULL,\"b c\"}",
            "numeric(30, 10)[]: {12345678901234567.89}");

    @Test
    void subqueriesSeeTheTableAsItWasBeforeTheWrite() throws Exception {
        List<String> differences = new ArrayList<>();
        var stop = new AtomicBoolean();
        var hits = new AtomicLong();
        try (Pair pair = connect();
                ExecutorService threads = Executors.newSingleThreadExecutor()) {
            pair.run("CREATE TABLE scored (id integer PRIMARY KEY, n bigint, hits integer DEFAULT 0)");
            Future<?> other = threads.submit(() -> countHits(stop, hits));
            try {
                await().atMost(TestCluster.PATIENCE).until(() -> hits.get() > 0);
                for (int i = 0; i < STATEMENTS; i++) {
                    pair.run("INSERT INTO scored SELECT i, i * i % " + (50 + i) + " FROM generate_series(0, "
                            + (ROWS - 1) + ") i ON CONFLICT (id) DO UPDATE SET n = excluded.n");
                    String write = write();
                    differences.addAll(pair.differences(write));
                    differences.addAll(pair.differences("SELECT id, n FROM scored /* after " + write + " */"));
                    pair.run("DELETE FROM scored WHERE id >= " + ROWS);
                }
            } finally {
                stop.set(true);
            }
            other.get();
        }
        assertThat(differences).isEmpty();
    }

    @Test
    void aSubqueryThatDrawsValuesIsRunOnce() throws SQLException {
        TestCluster cluster = TestCluster.shared();
        cluster.execute(
                "CREATE TABLE drawn (id integer PRIMARY KEY, batch uuid, seen uuid, picked boolean)",
                "INSERT INTO drawn SELECT generate_series(0, " + ROWS + ")",
                "UPDATE drawn SET batch = (SELECT gen_random_uuid()), seen = coalesce(seen, (SELECT gen_random_uuid())),"
                        + " picked = id % 20 IN (SELECT n FROM generate_series(0, 19) n WHERE random() < 0.5)"
                        + " WHERE id IN (" + KEYS + ")");
        assertThat(cluster.query("SELECT count(DISTINCT batch), count(DISTINCT seen), bool_and(batch <> seen),"
                        + " count(DISTINCT id % 20 || picked::text) FROM drawn"))
                .containsExactly(List.of("1", "1", "t", "20"));
    }

    @Test
    void aResultKeepsItsValueWhateverItsType() throws SQLException {
        List<String> differences = new ArrayList<>();
        try (Pair pair = connect()) {
            for (int i = 0; i < TYPED.size(); i++) {
                String table = "typed" + i;
                String[] typed = TYPED.get(i).split(": ", 2);
                pair.run(
                        "CREATE TABLE %s (id integer PRIMARY KEY, v %s)".formatted(table, typed[0]),
                        "INSERT INTO %s VALUES (1, '%s'), (2, NULL), (3, NULL)".formatted(table, typed[1]));
                for (String write : List.of(
                        "UPDATE % SET v = (SELECT v FROM % WHERE id = 1) WHERE id = 2 RETURNING v, (SELECT v FROM % WHERE id = 3)",
                        "UPDATE % SET v = v WHERE v = (SELECT v FROM % WHERE id = 2) RETURNING id, (SELECT v FROM % WHERE id = 1)::text",
                        "DELETE FROM % WHERE v IN (SELECT v FROM % ORDER BY id LIMIT 1) RETURNING id, v")) {
                    differences.addAll(pair.differences(write.replace("%", table)));
                }
            }
        }
        assertThat(differences).isEmpty();
    }

    @Test
    void aCommonTableIsComputedOnceThoughItsQueryDependsOnTheRow() throws SQLException {
        TestCluster cluster = TestCluster.shared();
        cluster.execute(
                "CREATE TABLE tagged (id integer PRIMARY KEY, tag text)",
                "INSERT INTO tagged SELECT generate_series(0, " + ROWS + ")",
                "UPDATE tagged t SET tag = (WITH one AS (SELECT gen_random_uuid()::text u)"
                        + " SELECT u FROM one WHERE t.id >= 0 AND u = (SELECT u FROM one)) WHERE id IN (" + KEYS + ")");
        assertThat(cluster.query("SELECT count(DISTINCT tag), count(tag) FROM tagged"))
                .containsExactly(List.of("1", "150"));
    }

    private String write() {
        String returning = " RETURNING s.id, s.n, " + pick(VALUES) + " AS seen";
        return switch (random.nextInt(4)) {
            case 0 -> "DELETE FROM scored s WHERE " + pick(CONDITIONS) + returning;
            case 1 ->
                "INSERT INTO scored AS s SELECT i, 1 FROM generate_series(50, " + (ROWS + 20) + ") i"
                        + " ON CONFLICT (id) DO UPDATE SET n = s.n + " + pick(VALUES) + " WHERE " + pick(CONDITIONS)
                        + returning;
            default -> "UPDATE scored s SET n = n + " + pick(VALUES) + " WHERE " + pick(CONDITIONS) + returning;
        };
    }

    private static boolean countHits(AtomicBoolean stop, AtomicLong hits) throws SQLException {
        var keys = new Random(SEED);
        try (Connection connection = TestCluster.shared().connect(1, "minitable");
                Statement statement = connection.createStatement()) {
            while (!stop.get()) {
                statement.execute(
                        "UPDATE scored SET hits = " + hits.incrementAndGet() + " WHERE id = " + keys.nextInt(ROWS));
            }
        }
        return true;
    }
}
