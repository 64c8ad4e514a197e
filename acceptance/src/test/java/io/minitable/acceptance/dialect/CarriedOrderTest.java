package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Asks a cluster and a real PostgreSQL about rows that have an order and use no outer row, beside subqueries that use them. */
class CarriedOrderTest extends BesidePostgres {
    private static final int QUERIES = Integer.getInteger("dialect.queries", 150);

    /** Each has the column {@code e}, in an order that PostgreSQL keeps. */
    private static final List<String> ORDERED = List.of(
            "SELECT e FROM generate_series(12, 1, -1) e",
            "SELECT e FROM unnest(ARRAY[5, 1, 9, 3, 7, 1]) e",
            "SELECT unnest(ARRAY(SELECT id FROM parcels WHERE id < 12 ORDER BY weight)) e",
            "SELECT e FROM (VALUES (8), (2), (11), (4), (6)) v (e)",
            "SELECT 7 e UNION ALL SELECT 2 UNION ALL SELECT min(id) FROM parcels UNION ALL SELECT 5",
            "SELECT 4 e UNION ALL SELECT generate_series(9, 5, -1)",
            "SELECT depot e FROM parcels GROUP BY depot ORDER BY sum(weight) DESC, 1",
            "SELECT id e FROM parcels ORDER BY weight, id LIMIT 20",
            "SELECT id e FROM parcels WHERE id < 30 ORDER BY id",
            "SELECT id e FROM parcels ORDER BY id LIMIT 25",
            "SELECT e FROM (SELECT id e, rank() OVER (ORDER BY weight) r FROM parcels WHERE id < 20) w WHERE r > 1",
            "SELECT e FROM (SELECT max(id) FROM parcels) m, (SELECT id e FROM parcels WHERE id < 20 ORDER BY weight) s",
            "WITH RECURSIVE r (e) AS (SELECT 12 UNION ALL SELECT e - 1 FROM r WHERE e > 1) SELECT e FROM r");

    /** PostgreSQL runs each of these subqueries once for each row. */
    private static final List<String> PASSING = List.of(
            "SELECT (SELECT max(id) FROM parcels WHERE depot = e) e FROM (%s) q",
            "SELECT (SELECT id FROM parcels WHERE depot = e ORDER BY weight, id LIMIT 1) e FROM (%s) q",
            "SELECT e FROM (%s) q WHERE e < (SELECT count(*) FROM parcels WHERE depot = e)",
            "SELECT e FROM (%s) q WHERE e NOT IN (SELECT id FROM parcels WHERE id %% 4 = 0)",
            "SELECT e + (EXISTS (SELECT FROM parcels WHERE weight = e))::int e FROM (%s) q",
            "SELECT CASE WHEN e > 3 THEN e + (SELECT sum(1000 / id)::int FROM parcels) END e FROM (%s) q",
            "SELECT e + (SELECT max(id) FROM parcels) e FROM (%s) q",
            "SELECT m e FROM (%s) q, LATERAL (SELECT min(id) m FROM parcels WHERE depot = q.e) l",
            "SELECT m e FROM (%s) q LEFT JOIN LATERAL (SELECT max(id) m FROM parcels WHERE depot = q.e) l ON m > 0",
            "SELECT (e + count(*) OVER ())::int e FROM (%s) q",
            "SELECT e + lag(e, 1, 0) OVER () e FROM (%s) q",
            "SELECT e FROM (%s) q OFFSET 1");

    private static final List<String> TAKING = List.of(
            "SELECT ARRAY(%s)",
            "SELECT ARRAY(SELECT e FROM (%s) r LIMIT 3)",
            "SELECT sum(e) FROM (SELECT e FROM (%s) r LIMIT 2 OFFSET 1) l",
            "SELECT array_agg(e) FROM (%s) r",
            "SELECT e, row_number() OVER () FROM (%s) r",
            "SELECT e FROM (%s) r");

    @BeforeAll
    static void load() throws SQLException {
        try (Pair both = connect();
                Statement cluster = both.actual().createStatement()) {
            both.run(
                    "CREATE TABLE parcels (id integer PRIMARY KEY, depot integer, weight integer)",
                    "INSERT INTO parcels SELECT i, i * 7 % 31, i * 7919 % 1009 FROM generate_series(1, 1000) i");
            cluster.execute("CALL minitable.create_sample('parcels', '100%', wait => true)");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "100%"})
    void rowsKeepTheirOrderBesideSubqueries(String sample) throws SQLException {
        List<String> differences = new ArrayList<>();
        try (Pair both = connect();
                Statement cluster = both.actual().createStatement()) {
            cluster.execute("SET minitable.sample = '" + sample + "'");
            for (int count = 0; count < QUERIES; count++) {
                String rows = pick(PASSING).formatted(pick(ORDERED));
                String query = pick(TAKING)
                        .formatted(random.nextBoolean() ? rows : pick(PASSING).formatted(rows));
                Answer expected = Answer.of(both.expected(), query);
                Answer actual = Answer.of(both.actual(), query);
                if (expected.error() != null || !expected.rows().equals(actual.rows())) {
                    differences.add("\n" + query + "\n    " + expected + "\n    " + actual);
                }
            }
        }
        assertThat(differences).isEmpty();
    }

    @Test
    void anInsertTakesItsRowsInTheirOrder() throws SQLException {
        try (Pair both = connect()) {
            both.run(
                    "CREATE TABLE first_parcels (k integer PRIMARY KEY, id integer)",
                    "INSERT INTO first_parcels SELECT e % 3, (SELECT max(id) FROM parcels WHERE depot = e)"
                            + " FROM generate_series(30, 1, -1) e ON CONFLICT DO NOTHING");
            assertThat(both.differences("SELECT * FROM first_parcels")).isEmpty();
        }
    }

    @Test
    void aLimitStillEndsAnEndlessJoinOfSeries() throws SQLException {
        try (Pair both = connect()) {
            assertThat(Answer.of(
                                    both.actual(),
                                    "SELECT a + (SELECT max(id) FROM parcels)"
                                            + " FROM generate_series(1, 1000000000000) a, generate_series(1, 3) b LIMIT 5")
                            .rows())
                    .hasSize(5);
        }
    }

    @Test
    void aLimitStillEndsAnEndlessRecursion() throws SQLException {
        try (Pair both = connect()) {
            assertThat(both.differences("WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)"
                            + " SELECT n, row_number() OVER () FROM r LIMIT 2"))
                    .isEmpty();
        }
    }
}
