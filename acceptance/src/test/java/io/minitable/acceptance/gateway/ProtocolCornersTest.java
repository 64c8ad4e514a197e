package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.BIND;
import static io.minitable.acceptance.gateway.Wire.EXECUTE;
import static io.minitable.acceptance.gateway.Wire.SYNC;
import static io.minitable.acceptance.gateway.Wire.parse;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class ProtocolCornersTest {
    @Test
    void aParseThatFailsLeavesNoUnnamedStatement() throws Exception {
        try (Wire wire = new Wire(TestCluster.shared())) {
            assertThat(wire.send(parse("SELECT 1"), SYNC).readThrough('Z')).isEqualTo("1 Z");
            assertThat(wire.send(parse("SELEC 2"), SYNC).readThrough('Z')).isEqualTo("42601 Z");
            assertThat(wire.send(BIND, EXECUTE, SYNC).readThrough('Z')).isEqualTo("26000 Z");
        }
    }

    @Test
    void aBatchThatFailsLeavesNoEarlierUnnamedStatement() throws Exception {
        TestCluster.shared()
                .execute(
                        "CREATE TABLE rebound (id integer PRIMARY KEY, n integer)",
                        "INSERT INTO rebound VALUES (1, 0), (2, 0)");
        try (Wire wire = new Wire(TestCluster.shared())) {
            wire.send(Wire.query("SET minitable.batch_order = by_key")).readThrough('Z');
            String update = parse("UPDATE rebound SET n = n + 1 WHERE id = 1");
            String duplicate = parse("INSERT INTO rebound VALUES (2, 0)");
            wire.send(update, BIND, EXECUTE, duplicate, BIND, EXECUTE, SYNC).readThrough('Z');
            assertThat(wire.send(BIND, EXECUTE, SYNC).readThrough('Z')).doesNotContain("C");
            assertThat(wire.value("SELECT n FROM rebound WHERE id = 1")).isEqualTo("1");
        }
    }

    @Test
    void theAnswerOfASampleDoesNotWaitForTheNextStatement() throws Exception {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE prompt (id integer PRIMARY KEY)");
        cluster.createSamples("prompt", "100%");
        try (Wire wire = new Wire(cluster)) {
            wire.send(Wire.query("SELECT count(*) FROM prompt TABLESAMPLE BERNOULLI (100); SELECT pg_sleep(600)"));
            try {
                assertThat(wire.readThrough('C')).endsWith("D C");
            } finally {
                cluster.execute("SELECT pg_terminate_backend(" + wire.processId() + ")");
            }
        }
    }

    @Test
    void onlyAPortalWithRowsCanBeExecutedAfterItsEnd() throws Exception {
        try (Wire wire = new Wire(TestCluster.shared())) {
            wire.send(parse("SELECT 1"), BIND, EXECUTE, EXECUTE, SYNC);
            assertThat(wire.readThrough('Z')).isEqualTo("1 2 D C C Z");
            wire.send(parse("RESET search_path"), BIND, EXECUTE, EXECUTE, SYNC);
            assertThat(wire.readThrough('Z')).isEqualTo("1 2 C 55000 Z");
        }
    }

    @Test
    void aQueryStringDropsTheUnnamedStatement() throws Exception {
        try (Wire wire = new Wire(TestCluster.shared())) {
            wire.send(parse("SELECT 1"), SYNC).readThrough('Z');
            assertThat(wire.value("SELECT 2")).isEqualTo("2");
            assertThat(wire.send(BIND, EXECUTE, SYNC).readThrough('Z')).isEqualTo("26000 Z");
        }
    }

    @Test
    void rollingBackToASavepointClosesTheCursorsOpenedSince() throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run("BEGIN; DECLARE earlier CURSOR FOR SELECT 1; SAVEPOINT here; DECLARE later CURSOR FOR SELECT 2");
            sql.run("ROLLBACK TO here");
            assertThat(sql.rows("FETCH earlier")).isEqualTo("1");
            sql.refuses("34000", "FETCH later");
        }
    }

    @Test
    void fetchingNoRowsGivesTheCurrentOne() throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run("DECLARE pair CURSOR WITH HOLD FOR SELECT n FROM generate_series(1, 2) n ORDER BY n");
            assertThat(sql.rows("FETCH 0 pair")).isEmpty();
            assertThat(sql.rows("FETCH 1 pair")).isEqualTo("1");
            assertThat(sql.rows("FETCH 0 pair")).isEqualTo("1");
            assertThat(sql.run("MOVE 0 pair")).isEqualTo(1);
            assertThat(sql.rows("FETCH ALL pair")).isEqualTo("2");
            assertThat(sql.rows("FETCH 0 pair")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv"})
    void aValueThatStartsLikeAByteOrderMarkSurvivesCopy(String format) throws Exception {
        String table = "marked_" + format;
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE " + table + " (title text PRIMARY KEY)");
            var data = new StringWriter();
            sql.connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SELECT '\ufefftitle') TO STDOUT (FORMAT " + format + ")", data);
            sql.copy("COPY " + table + " FROM STDIN (FORMAT " + format + ")", data.toString());
            assertThat(sql.rows("SELECT title FROM " + table)).isEqualTo("\ufefftitle");
        }
    }

    @Test
    void anUpsertReturnsItsRowsInTheOrderOfItsInput() throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE returned (id integer PRIMARY KEY, n integer, note text)");
            sql.run("INSERT INTO returned VALUES (2, 0), (4, 0)");
            assertThat(sql.rows("INSERT INTO returned VALUES (5, 1), (4, 1), (1, 1), (2, 1)"
                            + " ON CONFLICT (id) DO UPDATE SET n = returned.n + 1 RETURNING id"))
                    .isEqualTo("5 4 1 2");
            assertThat(sql.rows("INSERT INTO returned VALUES (7, 1, NULL), (6, 1, 'read first'), (2, 1, NULL)"
                            + " ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING id"))
                    .isEqualTo("7 6 2");
        }
    }
}
