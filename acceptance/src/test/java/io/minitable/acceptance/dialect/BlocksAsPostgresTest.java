package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/**
 * Random blocks of writes and queries, in lockstep with PostgreSQL: each statement must give the same rows, count or SQLSTATE. In the
 * templates, {@code #} is a small number, {@code ~} a word, and {@code ?} a parameter of a statement that stays prepared.
 */
class BlocksAsPostgresTest extends BesidePostgres {
    private static final int BLOCKS = Integer.getInteger("dialect.blocks", 25);
    private static final int STATEMENTS = 16;
    private static final Pattern BLANK = Pattern.compile("[#~]|WHERE_");

    private static final List<String> CONDITIONS = List.of(
            "id = #",
            "id IN (#, #, #)",
            "id < #",
            "id BETWEEN # AND 20 AND n <> #",
            "id % 3 = 0",
            "n > #",
            "n IS NULL OR n < #",
            "word = ~",
            "word LIKE 'b%'",
            "1 = 0",
            "id IN (SELECT id FROM own_b WHERE n > #)",
            "id = # AND n < (SELECT max(n) FROM own_a)",
            "n = (SELECT min(n) FROM own_a WHERE id > #)",
            "(SELECT count(*) FROM own_b WHERE id < #) BETWEEN 1 AND n",
            "NOT EXISTS (SELECT FROM own_b b WHERE b.id = own_a.id)");

    private static final List<String> WRITES = List.of(
            "INSERT INTO own_a VALUES (#, #, ~)",
            "INSERT INTO own_a VALUES (#, NULL, ~), (#, #, NULL) ON CONFLICT DO NOTHING",
            "INSERT INTO own_a (id, n) VALUES (#, #) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
            "INSERT INTO own_a VALUES (#, #, ~) ON CONFLICT (id) DO UPDATE SET n = own_a.n + 1 RETURNING *",
            "INSERT INTO own_a SELECT (id + #) % 24, n, word FROM own_a WHERE_ ON CONFLICT DO NOTHING",
            "INSERT INTO own_b SELECT ~, id, n, n / 4.0, ARRAY[n] FROM own_a WHERE_ ON CONFLICT (site, id) DO UPDATE SET n = own_b.n + excluded.n",
            "INSERT INTO own_b VALUES (~, ?, ?, 0.25, '{1,NULL}') ON CONFLICT DO NOTHING",
            "INSERT INTO own_log SELECT n, word FROM own_a WHERE_",
            "INSERT INTO own_log SELECT * FROM own_log WHERE n = #",
            "UPDATE own_a SET word = ~ WHERE_",
            "UPDATE own_a SET n = (n + #) % 24 WHERE_",
            "UPDATE own_a SET n = id WHERE_ RETURNING id, n, word, (SELECT sum(n) FROM own_a)",
            "UPDATE own_a SET n = (SELECT count(*) FROM own_a o WHERE o.n < own_a.n) WHERE_",
            "UPDATE own_a SET n = ? WHERE n > ?",
            "UPDATE own_b SET price = price + 0.5 WHERE site = ~ AND id > #",
            "UPDATE own_log SET n = n + 1 WHERE word = ~",
            "DELETE FROM own_a WHERE_",
            "DELETE FROM own_a WHERE_ RETURNING *",
            "DELETE FROM own_a WHERE id = ?",
            "DELETE FROM own_b WHERE n NOT IN (SELECT id FROM own_a)",
            "DELETE FROM own_log WHERE n < #");

    private static final List<String> QUERIES = List.of(
            "SELECT * FROM own_a WHERE_",
            "SELECT count(*), sum(n), min(word) FROM own_a WHERE_",
            "SELECT id, word FROM own_a WHERE_ ORDER BY id LIMIT 3",
            "SELECT n + 1, id FROM own_a ORDER BY n DESC, id LIMIT 2 OFFSET 1",
            "SELECT count(*) FROM (SELECT FROM own_a WHERE_ LIMIT 4) first",
            "SELECT id, n FROM own_a WHERE id >= ? AND n <> ?",
            "SELECT n FROM own_a WHERE id = ?",
            "SELECT count(*) FROM own_a WHERE ? >= 0",
            "SELECT id, 100 / (n - #) FROM own_a WHERE n > 24",
            "SELECT * FROM own_b WHERE site = ~",
            "SELECT * FROM own_b WHERE site LIKE 'a%' AND id IN (#, #)",
            "SELECT site, sum(price), avg(n) FROM own_b GROUP BY site",
            "SELECT * FROM own_a a JOIN own_b b USING (id) WHERE a.id < #",
            "SELECT a.id, b.site FROM own_a a FULL JOIN own_b b ON b.n = a.n",
            "SELECT x.id, y.id FROM own_a x JOIN own_a y ON y.id = x.n WHERE x.id IN (#, #)",
            "SELECT id, (SELECT max(n) FROM own_b b WHERE b.id = a.id) FROM own_a a",
            "SELECT a.id, top.id FROM own_a a, LATERAL (SELECT id FROM own_a WHERE id > a.n ORDER BY id LIMIT 1) top",
            "SELECT id FROM own_a WHERE_ EXCEPT SELECT id FROM own_b",
            "SELECT id, rank() OVER (ORDER BY n, id) FROM own_a WHERE_",
            "WITH few AS (SELECT * FROM own_a WHERE_ ORDER BY id LIMIT 5) SELECT x.id, y.id FROM few x, few y WHERE x.id < # AND y.id > #",
            "WITH every AS (SELECT * FROM own_a) SELECT x.id, y.n FROM every x, every y WHERE x.id = # AND y.id > #",
            "WITH RECURSIVE walk (id) AS (SELECT # UNION SELECT n FROM own_a JOIN walk USING (id)) SELECT * FROM walk",
            "SELECT * FROM own_totals WHERE id > #",
            "SELECT word, count(*), sum(n) FROM own_log GROUP BY word",
            "COPY own_a TO STDOUT",
            "COPY (SELECT site, id, tags FROM own_b WHERE n > #) TO STDOUT");

    private static final List<String> OTHERS = List.of(
            "TRUNCATE own_b",
            "TRUNCATE own_a; INSERT INTO own_a SELECT i, i % 7, ~ FROM generate_series(1, 20, 2) i",
            "DROP TABLE own_log; CREATE TABLE own_log AS SELECT n, word FROM own_a WHERE_",
            "SAVEPOINT mark",
            "ROLLBACK TO mark",
            "CLOSE ALL; DECLARE walk CURSOR FOR SELECT * FROM own_a WHERE_ ORDER BY id");

    private final Map<List<Object>, PreparedStatement> prepared = new HashMap<>();
    private final List<String> history = new ArrayList<>();

    @Test
    void everyStatementOfABlockSeesTheWritesBeforeIt() throws Exception {
        try (Pair pair = connect()) {
            String a = "CREATE TABLE own_a (id integer PRIMARY KEY, n integer, word text)";
            assertThat(outcome(pair.expected(), a, List.of()))
                    .isEqualTo(outcome(pair.actual(), a + " WITH (tablet_splits = '{8,16}')", List.of()));
            pair.run(
                    "CREATE TABLE own_b (site text, id bigint, n integer, price numeric(8, 2), tags integer[], PRIMARY KEY (site, id))",
                    "CREATE TABLE own_log (n integer, word text)",
                    "CREATE VIEW own_totals AS SELECT id, sum(a.n + b.n) FROM own_a a LEFT JOIN own_b b USING (id) GROUP BY id");
            for (int block = 0; block < BLOCKS; block++) {
                history.clear();
                step(
                        pair,
                        "INSERT INTO own_a SELECT i, (i * #) % 24, ~ FROM generate_series(0, 23, 2) i ON CONFLICT DO NOTHING");
                runBlock(pair);
                for (String table : List.of("own_a", "own_b", "own_log")) {
                    step(pair, "SELECT * FROM " + table);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            smallint    | i                                     | real          | i / 3.0
            varchar(9)  | concat('é', i)                        | jsonb         | jsonb_build_object('n', i)
            uuid        | md5(i::text)::uuid                    | text[]        | ARRAY['a', NULL, i::text]
            bytea       | decode(md5(i::text), 'hex')           | float8        | 1 / i::float8
            date        | date '2027-01-01' + i                 | numeric(30,9) | i / 7.0
            timestamptz | to_timestamp(i * 1000.5)              | boolean       | i > 2
            """)
    void heldKeysAndValuesOfAnyTypeMeetTheStoredOnes(String keyType, String key, String type, String value)
            throws Exception {
        String insert = "INSERT INTO own_typed SELECT %s, i, %s FROM generate_series".formatted(key, value);
        try (Pair pair = connect()) {
            for (String sql : List.of(
                    "DROP TABLE IF EXISTS own_typed",
                    "CREATE TABLE own_typed (k %s PRIMARY KEY, n integer, v %s)".formatted(keyType, type),
                    insert + "(1, 4) i",
                    "BEGIN",
                    insert + "(5, 6) i",
                    "DELETE FROM own_typed WHERE n IN (1, 5)",
                    "UPDATE own_typed SET n = -n WHERE n <> 3",
                    "SELECT * FROM own_typed",
                    "SELECT k, v FROM own_typed ORDER BY k LIMIT 2",
                    "COMMIT",
                    "SELECT * FROM own_typed")) {
                assertThat(step(pair, sql)).isTrue();
            }
        }
    }

    private void runBlock(Pair pair) throws IOException {
        step(pair, "BEGIN; SAVEPOINT mark");
        boolean hasCursor = false;
        for (int i = 0; i < STATEMENTS; i++) {
            int draw = random.nextInt(10);
            String template = pick(draw == 0 ? OTHERS : draw < 5 ? WRITES : QUERIES);
            // PostgreSQL refuses DDL on a table that a cursor reads.
            if (hasCursor && template.matches("(TRUNCATE|DROP|ROLLBACK).*")) {
                step(pair, "FETCH ALL FROM walk");
                step(pair, "CLOSE ALL");
                hasCursor = false;
            }
            step(pair, "SAVEPOINT attempt");
            if (!step(pair, template)) {
                step(pair, "ROLLBACK TO attempt");
            }
            hasCursor |= template.contains("DECLARE");
            if (hasCursor && random.nextBoolean()) {
                step(pair, "FETCH 2 FROM walk");
            }
        }
        step(pair, random.nextInt(4) == 0 ? "ROLLBACK" : "COMMIT");
    }

    /** Returns whether it succeeded. */
    private boolean step(Pair pair, String template) throws IOException {
        String sql = fill(template);
        List<Integer> values = sql.chars()
                .filter(letter -> letter == '?')
                .mapToObj(_ -> random.nextInt(24))
                .toList();
        history.add(sql + (values.isEmpty() ? "" : " -- " + values));
        List<String> expected = outcome(pair.expected(), sql, values);
        List<String> actual = outcome(pair.actual(), sql, values);
        boolean hasFailed = expected.getFirst().startsWith("error");
        assertThat(hasFailed ? actual.subList(0, 1) : actual)
                .as("seed %d: %s after%n%s%n", SEED, actual, String.join(";\n", history))
                .isEqualTo(hasFailed ? List.of("error 23505") : expected);
        return !hasFailed;
    }

    private String fill(String template) {
        return BLANK.matcher(template).replaceAll(blank -> switch (blank.group()) {
            case "#" -> Integer.toString(random.nextInt(24));
            case "~" -> pick(List.of("'ant'", "'bee'", "'bat'"));
            default -> "WHERE " + fill(pick(CONDITIONS));
        });
    }

    private List<String> outcome(Connection connection, String sql, List<Integer> values) throws IOException {
        try {
            if (sql.startsWith("COPY")) {
                var text = new StringWriter();
                long count = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, text);
                return List.of(
                        "count " + count,
                        text.toString().lines().sorted().toList().toString());
            } else if (values.isEmpty()) {
                try (Statement statement = connection.createStatement()) {
                    return outcome(statement, statement.execute(sql), sql);
                }
            }
            List<Object> name = List.of(connection, sql);
            if (!prepared.containsKey(name)) {
                connection.unwrap(PGConnection.class).setPrepareThreshold(1);
                prepared.put(name, connection.prepareStatement(sql));
            }
            PreparedStatement statement = prepared.get(name);
            for (int i = 0; i < values.size(); i++) {
                statement.setInt(i + 1, values.get(i));
            }
            return outcome(statement, statement.execute(), sql);
        } catch (SQLException error) {
            return List.of("error " + error.getSQLState(), error.getMessage());
        }
    }

    private static List<String> outcome(Statement statement, boolean hasRows, String sql) throws SQLException {
        if (!hasRows) {
            return List.of("count " + statement.getUpdateCount());
        }
        List<String> rows = Answer.read(statement.getResultSet()).rows().stream()
                .map(Object::toString)
                .toList();
        boolean isOrdered = sql.matches("FETCH.*|.*ORDER BY [^()]*");
        return List.of("rows", (isOrdered ? rows : rows.stream().sorted().toList()).toString());
    }
}
