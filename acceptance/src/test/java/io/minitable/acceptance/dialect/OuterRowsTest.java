package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Asks a cluster and a real PostgreSQL about correlated and lateral subqueries, which the engine turns into hash joins. */
class OuterRowsTest extends BesidePostgres {
    private static final int QUERIES = Integer.getInteger("dialect.queries", 150);

    private static final String COMMON_TABLES = "WITH ranked AS (SELECT buyer, id e FROM purchases ORDER BY amount),"
            + " tops AS (SELECT id e FROM purchases ORDER BY amount DESC LIMIT 900) ";

    /** Each has the column {@code e}, in an order that PostgreSQL keeps. An offset stops it from hashing the rows. */
    private static final List<String> SORTED = List.of(
            "SELECT amount e FROM purchases WHERE buyer = b.id ORDER BY amount DESC",
            "SELECT id e FROM purchases WHERE buyer = b.id ORDER BY amount % 7, label DESC NULLS LAST, id",
            "SELECT amount e FROM purchases WHERE buyer = b.id ORDER BY amount DESC LIMIT 3",
            "SELECT id e FROM purchases WHERE buyer = b.id ORDER BY amount / 3.0 LIMIT 40 OFFSET 2",
            "SELECT id e FROM purchases WHERE buyer <= b.id AND id < 900 ORDER BY abs(amount - b.id), id",
            "SELECT e FROM (SELECT buyer, amount e FROM purchases ORDER BY amount DESC) sorted WHERE buyer = b.id OFFSET 0",
            "SELECT DISTINCT amount % 50 e FROM purchases WHERE buyer = b.id ORDER BY 1 DESC",
            "SELECT DISTINCT ON (amount % 9) id e FROM purchases WHERE buyer = b.id ORDER BY amount % 9 DESC, id",
            "SELECT max(id) e FROM purchases WHERE buyer = b.id GROUP BY amount % 9 ORDER BY count(*), 1 DESC",
            "SELECT DISTINCT e FROM unnest(ARRAY[b.id, b.id + 2, b.id + 1]) e ORDER BY 1 DESC",
            "SELECT e FROM (VALUES (nullif(b.id % 3, 0)), (b.id + 9), (5), (b.id)) v (e) WHERE e IS NOT NULL",
            "SELECT b.id + k e FROM (VALUES (3), (1), (2)) v (k)",
            "SELECT b.id + 7 e UNION ALL SELECT b.id UNION ALL SELECT 1",
            "(SELECT id e FROM purchases WHERE buyer = b.id ORDER BY amount LIMIT 4) UNION ALL SELECT -b.id",
            "SELECT amount e FROM purchases WHERE buyer = b.id UNION SELECT 5 ORDER BY 1 DESC",
            "WITH own AS MATERIALIZED (SELECT id e FROM purchases WHERE buyer = b.id ORDER BY amount) SELECT e FROM own",
            "SELECT e FROM tops WHERE e % 40 = b.id AND e > (SELECT min(e) FROM tops) OFFSET 0",
            "SELECT e FROM ranked WHERE buyer = b.id AND e > (SELECT min(e) FROM ranked) OFFSET 0");

    private static final List<String> PASSING = List.of(
            "%s",
            "%s",
            "SELECT e + 1 e FROM (%s) q WHERE e %% 5 <> 0",
            "SELECT e FROM (%s) q LIMIT 5",
            "SELECT e FROM (%s) q OFFSET 1",
            "SELECT (e * row_number() OVER ())::int e FROM (%s) q");

    private static final List<String> TAKING = List.of(
            "SELECT id, (SELECT json_agg(e)::text FROM (%s) r) FROM buyers b",
            "SELECT id, (SELECT string_agg(e::text, '/') || count(*) FROM (%s) r) FROM buyers b",
            "SELECT id, ARRAY(SELECT e FROM (%s) r) FROM buyers b",
            "SELECT id, (SELECT e FROM (%s) r LIMIT 1) FROM buyers b",
            "SELECT id, list FROM buyers b LEFT JOIN LATERAL (SELECT array_agg(e) list FROM (%s) r) l ON true",
            "SELECT id, array_agg(e) FROM buyers b, LATERAL (%s) r GROUP BY id",
            "SELECT id, array_agg(e) FROM buyers b LEFT JOIN LATERAL (%s) r ON true GROUP BY id",
            "SELECT id, (SELECT sum(e::bigint * n) FROM (SELECT e, row_number() OVER () n FROM (%s) r) s) FROM buyers b",
            "SELECT id, (SELECT max(e - n) FROM (SELECT e, lag(e) OVER () n FROM (%s) r) s) FROM buyers b",
            "SELECT id, (SELECT max(n) FROM (SELECT last_value(e) OVER () n FROM (%s) r) s) FROM buyers b",
            "SELECT id, (SELECT sum(n) FROM (SELECT sum(e) OVER (ROWS UNBOUNDED PRECEDING) n FROM (%s) r) s) FROM buyers b");

    /** Each has the column {@code x}, whose digits the engine's value does not show. */
    private static final List<String> NUMERICS = List.of(
            "SELECT id, coalesce(credit, 0) x FROM buyers",
            "SELECT id, CASE WHEN id % 3 = 0 THEN 1.5 ELSE credit END x FROM buyers",
            "SELECT id, credit / (id + 3) x FROM buyers",
            "SELECT buyer id, avg(amount) x FROM purchases GROUP BY buyer",
            "SELECT * FROM (VALUES (1, 1), (2, 2.50), (3, 1.00), (4, 0.125)) v (id, x)",
            "SELECT id, credit x FROM buyers UNION ALL SELECT id + 100, id FROM buyers",
            "SELECT id, x FROM buyers, LATERAL (SELECT coalesce(credit, 7) x) own");

    private static final List<String> USES = List.of(
            "x",
            "x::text",
            "x * 2 + 0.5",
            "x || '!'",
            "json_build_object('v', x)::text",
            "round(x, 20)",
            "x::text = '0'");

    private static final List<String> PLACES = List.of(
            "SELECT id, (SELECT %2$s) FROM (%1$s) q",
            "SELECT id, (SELECT (SELECT %2$s) FROM buyers o WHERE o.id = q.id) FROM (%1$s) q",
            "SELECT id, y FROM (%1$s) q, LATERAL (SELECT %2$s y) l",
            "SELECT id, y FROM (%1$s) q LEFT JOIN LATERAL (SELECT %2$s y WHERE id > 1) l ON true",
            "SELECT id, y FROM (%1$s) q, LATERAL (VALUES (%2$s)) l (y)",
            "SELECT id FROM (%1$s) q WHERE (SELECT (%2$s)::text) = (%2$s)::text",
            "SELECT q.id FROM (%1$s) q JOIN buyers o ON o.id = q.id AND (SELECT (%2$s)::text) = (%2$s)::text",
            "SELECT max(length((SELECT (%2$s)::text))), min(length((SELECT (%2$s)::text))) FROM (%1$s) q",
            "SELECT id FROM (%1$s) q WHERE EXISTS (SELECT FROM buyers o WHERE o.credit / (o.id + 3) = q.x)");

    @BeforeAll
    static void load() throws SQLException {
        try (Pair both = connect()) {
            both.run(
                    "CREATE TABLE buyers (id integer PRIMARY KEY, credit numeric(10, 2), best integer)",
                    "INSERT INTO buyers SELECT i, nullif(i % 4, 0) * 10.5 FROM generate_series(0, 39) i",
                    "CREATE TABLE purchases (id integer PRIMARY KEY, buyer integer, amount integer, label text)",
                    "INSERT INTO purchases SELECT i, i % 37, i * 7919 % 100003, nullif(i % 5, 0)"
                            + " FROM generate_series(1, 10000) i");
        }
    }

    private static void assertSame(List<String> queries) throws SQLException {
        try (Pair both = connect()) {
            assertThat(queries.stream().distinct().flatMap(query -> both.differences(query).stream()))
                    .isEmpty();
        }
    }

    @Test
    void theRowsOfASubqueryKeepTheirOrder() throws SQLException {
        List<String> queries = new ArrayList<>();
        while (queries.size() < QUERIES) {
            String query = pick(TAKING).formatted(pick(PASSING).formatted(pick(SORTED)));
            queries.add(COMMON_TABLES + query);
        }
        assertSame(queries);
    }

    @Test
    void aWindowTakesSortedRowsInTheirOrder() throws SQLException {
        String sorted = " FROM (SELECT * FROM purchases ORDER BY buyer, amount DESC) sorted";
        assertSame(List.of(
                "SELECT DISTINCT ON (buyer) buyer, amount" + sorted,
                "SELECT DISTINCT ON (buyer) buyer, amount" + sorted + " ORDER BY buyer",
                "SELECT id, row_number() OVER (PARTITION BY buyer), lead(id) OVER (PARTITION BY buyer)" + sorted,
                "SELECT DISTINCT buyer, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w" + sorted
                        + " WINDOW w AS (PARTITION BY buyer)"));
    }

    @Test
    void aWriteStoresTheFirstOfASortedSubquery() throws SQLException {
        assertSame(List.of("UPDATE buyers b SET best = (SELECT (array_agg(e))[1] FROM (" + SORTED.getFirst()
                + ") r) RETURNING id, best"));
    }

    @Test
    void anOuterNumericKeepsItsDigits() throws SQLException {
        List<String> queries = new ArrayList<>();
        while (queries.size() < QUERIES) {
            queries.add(pick(PLACES).formatted(pick(NUMERICS), pick(USES)));
        }
        assertSame(queries);
    }

    @Test
    void theTextOfAnOuterNumericThatHasLostItsScaleIsRefused() throws SQLException {
        try (Pair both = connect()) {
            assertThat(List.of(
                            "SELECT (SELECT ARRAY[x]::text) FROM (SELECT coalesce(credit, 0) x FROM buyers) q",
                            "SELECT (SELECT x::text) FROM (SELECT ARRAY[credit, 1] x FROM buyers) q",
                            "SELECT (SELECT x::text) FROM buyers, unnest(ARRAY[credit, 1]) x"))
                    .allSatisfy(query ->
                            assertThat(Answer.of(both.actual(), query).state()).isEqualTo("0A000"));
        }
    }
}
