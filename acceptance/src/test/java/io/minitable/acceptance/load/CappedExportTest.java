package io.minitable.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.cli.load.ExportCommand;
import io.minitable.node.Commands;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports by a user whose role may read no more than a 10% sample. */
class CappedExportTest {
    private final TestCluster cluster = TestCluster.shared();
    private final StringWriter output = new StringWriter();

    @TempDir
    Path folder;

    @BeforeEach
    void create() throws SQLException {
        cluster.execute(
                "CREATE TABLE capped_export (id integer PRIMARY KEY)",
                "INSERT INTO capped_export SELECT generate_series(1, 5000)",
                "CREATE ROLE capped_exporter LOGIN",
                "ALTER ROLE capped_exporter SET minitable.sample = '10%'",
                "ALTER ROLE capped_exporter SET minitable.max_staleness = '1h'");
        cluster.createSamples("capped_export", "10%");
    }

    @AfterEach
    void drop() throws SQLException {
        cluster.execute("DROP TABLE capped_export", "DROP ROLE capped_exporter");
    }

    @Test
    void sheExportsHerSample() {
        assertThat(export("--sample=10%")).as("%s", output).isZero();
    }

    private int export(String... options) {
        Stream<String> common = Stream.of(
                folder.resolve("out").toString(),
                "--table=capped_export",
                "--user=capped_exporter",
                "--port=" + cluster.sqlPort());
        return Commands.of(new ExportCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(common, Stream.of(options)).toArray(String[]::new));
    }
}
