package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** What a user with no grants can keep, over all sessions and gateways. */
class TemporaryQuotasTest {
    private static final TestCluster cluster = TestCluster.shared();

    private static String megabytes(int count) {
        return "SELECT i, repeat('x', 1 << 16) AS v FROM generate_series(1, %d) i".formatted(16 * count);
    }

    @Test
    void tablesAndViewsAreCountedAsSoonAsABlockHasThem() throws SQLException {
        cluster.execute("CREATE ROLE quota_count");
        try (Sql first = Sql.logIn(0, "quota_count");
                Sql second = Sql.logIn(1, "quota_count")) {
            first.run("BEGIN");
            for (int i = 0; i < 31; i++) {
                first.run("CREATE TEMP TABLE t" + i + " (id int)");
            }
            second.run("CREATE TEMP VIEW last AS SELECT 1");

            second.refuses("54000", "CREATE TEMP TABLE more (id int)");
            first.refuses("54000", "CREATE TEMP VIEW more AS SELECT 1");
            first.run("ROLLBACK");
            second.run("CREATE TEMP TABLE more (id int)");
        }
    }

    @Test
    void bytesAreCountedFromWhenTheyAreHeldUntilTheirTableGoes() throws SQLException {
        cluster.execute("CREATE ROLE quota_bytes");
        try (Sql first = Sql.logIn(0, "quota_bytes");
                Sql second = Sql.logIn(1, "quota_bytes")) {
            first.run("CREATE TEMP TABLE stored AS " + megabytes(20));
            first.run("BEGIN");
            first.run("CREATE TEMP TABLE held AS " + megabytes(225));

            second.refuses("54000", "CREATE TEMP TABLE more AS " + megabytes(20));
            first.run("SAVEPOINT filled");
            first.refuses("54000", "INSERT INTO stored " + megabytes(20));
            first.run("ROLLBACK TO filled");
            second.run("CREATE TEMP TABLE small AS " + megabytes(8));
            second.refuses("54000", "INSERT INTO small " + megabytes(8));
            second.run("TRUNCATE small");
            second.run("INSERT INTO small " + megabytes(8));
            first.run("ROLLBACK");
            second.run("INSERT INTO small " + megabytes(8));
        }
    }

    @Test
    void theCopyForANewKeyIsCounted() throws SQLException {
        cluster.execute("CREATE ROLE quota_key");
        try (Sql holder = Sql.logIn(0, "quota_key");
                Sql user = Sql.logIn(0, "quota_key")) {
            holder.run("BEGIN");
            holder.run("CREATE TEMP TABLE held AS " + megabytes(250));
            user.run("CREATE TEMP TABLE narrow AS SELECT generate_series(1, 200) id");
            user.run("ALTER TABLE narrow ADD v text DEFAULT '" + "x".repeat(60_000) + "'");

            user.refuses("54000", "ALTER TABLE narrow ADD PRIMARY KEY (id)");
            assertThat(user.run("INSERT INTO narrow VALUES (0, 'still room')")).isEqualTo(1);
        }
    }

    @Test
    void aBlocksDefinitionsAreBoundedBeforeItsCommit() throws SQLException {
        String table = "CREATE TEMP TABLE t%d (v text DEFAULT '" + "x".repeat(1 << 20) + "')";
        try (Sql user = Sql.connect(0)) {
            user.run("BEGIN");

            Sql.fails("54000", () -> {
                for (int i = 0; i < 20; i++) {
                    user.run(table.formatted(i));
                }
                return true;
            });
        }
    }
}
