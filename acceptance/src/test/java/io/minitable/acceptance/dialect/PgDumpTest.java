package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PgDumpTest {
    @Test
    void aDumpOfPostgresLoadsWithItsKeys(@TempDir Path folder) throws Exception {
        assumeTrue(Postgres.isInstalled(), "needs .ci/install-postgres");
        try (var postgres = new Postgres();
                Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    CREATE TABLE hosts (name text PRIMARY KEY, seen timestamptz DEFAULT now());
                    CREATE TABLE paths (size int, path text, host text, PRIMARY KEY (host, path));
                    CREATE VIEW sizes AS SELECT host, sum(size) AS bytes FROM paths GROUP BY host;
                    INSERT INTO hosts VALUES ('a'), ('b');
                    INSERT INTO paths SELECT n, '/' || n, 'a' FROM generate_series(1, 100) n""");
            run(
                    folder,
                    "pg_dump",
                    "--no-owner",
                    "--file=dump.sql",
                    "postgresql://postgres@127.0.0.1:" + postgres.port() + "/postgres");
        }

        TestCluster cluster = TestCluster.shared();
        run(
                folder,
                "psql",
                "--set=ON_ERROR_STOP=1",
                "--file=dump.sql",
                "postgresql://minitable@127.0.0.1:" + cluster.sqlPort() + "/minitable");

        assertThat(cluster.query("SELECT * FROM sizes")).containsExactly(List.of("a", "5050"));
        assertThat(cluster.query(
                        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'p' ORDER BY conname"))
                .containsExactly(List.of("PRIMARY KEY (name)"), List.of("PRIMARY KEY (host, path)"));
        assertThatThrownBy(() -> cluster.execute("INSERT INTO paths VALUES (0, '/7', 'a')"))
                .hasMessageContaining("duplicate key");
    }

    private static void run(Path folder, String program, String... arguments) throws Exception {
        String[] command = Stream.concat(
                        Stream.of(Postgres.PROGRAMS.resolve(program).toString()), Stream.of(arguments))
                .toArray(String[]::new);
        var _ = Program.start(folder, Map.of(), command).awaitExit(0);
    }

    @Test
    void itIsRefusedWithWhatToUseInstead(@TempDir Path folder) throws Exception {
        assumeTrue(Postgres.isInstalled(), "needs .ci/install-postgres");
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE dumped (id integer PRIMARY KEY)");
        try (Program dump = Program.start(
                folder,
                Map.of(),
                Postgres.PROGRAMS.resolve("pg_dump").toString(),
                "--table=dumped",
                "postgresql://minitable@127.0.0.1:" + cluster.sqlPort() + "/minitable")) {
            assertThat(dump.awaitExit(1))
                    .contains("pg_dump is not supported", "minitable export")
                    .doesNotContain("CREATE TABLE");
        } finally {
            cluster.execute("DROP TABLE dumped");
        }
    }
}
