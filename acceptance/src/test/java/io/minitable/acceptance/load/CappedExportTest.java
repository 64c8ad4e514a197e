package io.minitable.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.cli.load.ExportCommand;
import io.minitable.node.Commands;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.SQLException;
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
        cluster.execute("DROP TABLE capped_export CASCADE", "DROP ROLE capped_exporter");
    }

    @Test
    void sheExportsHerSample() {
        assertThat(export("capped_export")).as("%s", output).isZero();
    }

    @Test
    void aViewsEstimatesAreNoSample() throws SQLException {
        cluster.execute("CREATE VIEW capped_export_total AS SELECT count(*) AS n FROM capped_export");

        assertThat(export("capped_export_total")).isOne();
        assertThat(output.toString()).contains("is a view");
    }

    @Test
    void norAreSampledSites() throws SQLException {
        cluster.execute("CREATE TABLE capped_export_sites (site int, page int, PRIMARY KEY (site, page))");
        try {
            cluster.execute(
                    "INSERT INTO capped_export_sites SELECT n / 5, n FROM generate_series(1, 5000) n",
                    "CALL minitable.create_sample('capped_export_sites', '10%', by => 'site', wait => true)");

            assertThat(export("capped_export_sites")).isOne();
            assertThat(output.toString()).contains("has no sample of rows");
        } finally {
            cluster.execute("DROP TABLE capped_export_sites");
        }
    }

    private int export(String table) {
        return Commands.of(new ExportCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(
                        folder.resolve("out").toString(),
                        "--table=" + table,
                        "--sample=10%",
                        "--user=capped_exporter",
                        "--port=" + cluster.sqlPort());
    }
}
