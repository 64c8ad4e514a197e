package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real clients that {@code .ci/install-clients} installs. */
class OtherClientsTest {
    private static final Path TOOLS = TestCluster.ROOT.resolve(".tools");
    private static final Path SCRIPTS = TestCluster.ROOT.resolve("acceptance/src/test/resources/clients");
    private static final String PYTHON = TOOLS.resolve("clients/bin/python").toString();

    @TempDir
    Path folder;

    @BeforeAll
    static void requireClients() {
        assumeTrue(Files.exists(TOOLS.resolve("node/node_modules/pg-cursor")), "run .ci/install-clients first");
    }

    @Test
    void psqlDescribesAndCopies() throws Exception {
        Files.writeString(folder.resolve("in.csv"), "url,size\ncom.a/,1\n\"com.b/\n\",\n");
        psql("CREATE TABLE psql_docs (url text PRIMARY KEY, size integer, lang varchar(8) NOT NULL DEFAULT 'en')");
        assertThat(psql("\\copy psql_docs (url, size) FROM 'in.csv' CSV HEADER"))
                .contains("COPY 2");
        assertThat(psql("\\copy (SELECT * FROM psql_docs ORDER BY url) TO STDOUT"))
                .isEqualTo("com.a/\t1\ten\ncom.b/\\n\t\\N\ten\n");
        for (String list : List.of("\\d", "\\dt", "\\dt+ psql*")) {
            assertThat(psql(list)).containsPattern("public +\\| psql_docs +\\| table +\\| minitable");
        }
        for (String describe : List.of("\\d psql_docs", "\\d+ psql_docs")) {
            assertThat(psql(describe))
                    .containsPattern("lang +\\| character varying\\(8\\) \\| +\\| not null \\| 'en'::character varying")
                    .contains("\"psql_docs_pkey\" PRIMARY KEY, btree (url)");
        }
        assertThat(psql("\\d minitable.samples")).contains("watermark");
        assertThat(psql("\\di")).contains("psql_docs_pkey");
        assertThat(psql("\\l")).containsPattern("minitable +\\| minitable +\\| UTF8");
        assertThat(psql("\\l+")).contains("pg_default");
        assertThat(psql("\\dx")).contains("(0 rows)");
        assertThat(psql("\\dconfig TimeZone")).containsPattern("TimeZone +\\| UTC");
        assertThat(psql("\\dn")).contains("public");
        assertThat(psql("\\du")).contains("Superuser");
    }

    @Test
    void psycopgWritesCopiesAndPages() throws Exception {
        assertThat(run(PYTHON, SCRIPTS.resolve("use_psycopg.py").toString())).endsWith("passed\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"psycopg", "psycopg2"})
    void sqlAlchemyReflectsAndPandasReads(String driver) throws Exception {
        assertThat(run(PYTHON, SCRIPTS.resolve("use_sqlalchemy.py").toString(), driver))
                .endsWith("passed\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"psycopg", "psycopg2"})
    void theOrmAndPandasReadTheirOwnWrites(String driver) throws Exception {
        assertThat(run(PYTHON, SCRIPTS.resolve("use_orm.py").toString(), driver))
                .endsWith("passed\n");
    }

    @Test
    void psycopgAndPandasWriteInTheirOwnTransactions() throws Exception {
        assertThat(run(PYTHON, SCRIPTS.resolve("use_loaders.py").toString())).endsWith("passed\n");
    }

    @Test
    void nodePostgresWritesAndPages() throws Exception {
        assertThat(run("node", SCRIPTS.resolve("use_node_pg.js").toString())).endsWith("passed\n");
    }

    @Test
    void pgbenchInitializesAndKeepsItsBalances() throws Exception {
        String pgbench = TOOLS.resolve("clients/bin/pgbench").toString();
        var _ = run(pgbench, "--initialize");
        assertThat(run(pgbench, "--client=2", "--transactions=10", "--max-tries=1000"))
                .contains("processed: 20/20");

        assertThat(TestCluster.shared().query("""
                        SELECT sum(abalance) FROM pgbench_accounts WHERE abalance <> 0 UNION SELECT sum(tbalance) FROM pgbench_tellers
                        UNION SELECT sum(bbalance) FROM pgbench_branches UNION SELECT sum(delta) FROM pgbench_history""")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"use_alembic.py", "use_ibis.py"})
    void alembicMigratesAndIbisQueries(String script) throws Exception {
        Path python = TOOLS.resolve("applications/bin/python");
        assumeTrue(Files.exists(python), "run .ci/install-applications first");
        assertThat(run(python.toString(), SCRIPTS.resolve(script).toString())).endsWith("passed\n");
    }

    @Test
    void dbplyrComputesIntoATemporaryTable() throws Exception {
        assumeTrue(Files.exists(Path.of("/usr/lib/R/site-library/RPostgreSQL")), "run .ci/install-applications first");
        assertThat(run("Rscript", SCRIPTS.resolve("use_dbplyr.R").toString())).endsWith("passed\n");
    }

    private String psql(String command) throws IOException, InterruptedException {
        return run(TOOLS.resolve("clients/bin/psql").toString(), "--no-psqlrc", "--command", command);
    }

    private String run(String... command) throws IOException, InterruptedException {
        Map<String, String> environment = Map.of(
                "PGHOST", "127.0.0.1",
                "PGPORT", Integer.toString(TestCluster.shared().sqlPort()),
                "PGUSER", "minitable",
                "PGDATABASE", "minitable",
                "NODE_PATH", TOOLS.resolve("node/node_modules").toString());
        return Program.start(folder, environment, command).awaitExit(0);
    }
}
