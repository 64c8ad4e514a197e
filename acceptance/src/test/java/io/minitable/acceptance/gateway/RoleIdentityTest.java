package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A right that was taken away stays away. */
class RoleIdentityTest {
    private static final TestCluster cluster = TestCluster.shared();

    @Test
    void aDroppedUsersSessionDoesNotBecomeThatOfANewUserOfItsName() throws SQLException {
        cluster.execute("CREATE ROLE namesake");
        try (Sql old = Sql.logIn(1, "namesake")) {
            cluster.execute("DROP ROLE namesake", "CREATE ROLE namesake IN ROLE admin");
            try (Sql fresh = Sql.logIn(1, "namesake")) {
                fresh.run("SELECT 1");
            }

            assertThatThrownBy(() -> old.run("SELECT 1"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("28000"));
        }
    }

    @Test
    void aWriteThatWasBegunAsAWriterIsNotCommittedAsAnAnalyst() throws SQLException, IOException {
        cluster.execute("CREATE TABLE revoked_rows (id int PRIMARY KEY)", "CREATE ROLE revoked IN ROLE writer");
        try (Sql block = Sql.logIn(0, "revoked");
                Wire oneRow = new Wire(cluster, 1, "revoked");
                Wire twoRows = new Wire(cluster, 1, "revoked")) {
            block.run("INSERT INTO revoked_rows VALUES (1); BEGIN");
            oneRow.send(query("COPY revoked_rows FROM STDIN")).readThrough('G');
            twoRows.send(query("COPY revoked_rows FROM STDIN")).readThrough('G');

            cluster.execute("REVOKE writer FROM revoked");

            block.refuses("42501", "COMMIT");
            assertThat(oneRow.send("d2\n", "c").readThrough('Z')).isEqualTo("42501 Z");
            assertThat(twoRows.send("d3\n4\n", "c").readThrough('Z')).isEqualTo("42501 Z");
        }
        assertThat(cluster.value("SELECT count(*) FROM revoked_rows")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP ROLE %s", "ALTER ROLE %s SET idle_in_transaction_session_timeout = '1ms'"})
    void anAdminCanEndAUsersOpenTransactions(String command) throws SQLException, IOException {
        String name = "locking_" + command.length();
        cluster.execute("CREATE TABLE " + name + " (id int PRIMARY KEY)", "CREATE ROLE " + name + " IN ROLE writer");
        try (Sql block = Sql.logIn(0, name);
                Wire pipeline = new Wire(cluster, 1, name)) {
            block.run("BEGIN");
            block.run("INSERT INTO " + name + " VALUES (1)");
            pipeline.send(Wire.parse("INSERT INTO " + name + " VALUES (2)"), Wire.BIND, Wire.EXECUTE, Wire.FLUSH)
                    .readThrough('C');

            cluster.execute(command.formatted(name));

            cluster.execute("INSERT INTO " + name + " VALUES (1), (2)");
            assertThat(pipeline.readToEnd()).isIn("28000", "25P03");
        }
    }

    @Test
    void aNewUserGetsTheHighestKindThatIsNamed() throws SQLException {
        cluster.execute("CREATE ROLE both_kinds SUPERUSER IN ROLE writer");

        assertThat(cluster.value("SELECT rolsuper FROM pg_roles WHERE rolname = 'both_kinds'"))
                .isEqualTo("t");
    }

    @Test
    void theTextOfARolesSettingIsNotShown() throws SQLException {
        cluster.execute("CREATE ROLE with_token");
        try (Connection admin = cluster.connect()) {
            String pid = TestCluster.query(admin, "SELECT pg_backend_pid()")
                    .getFirst()
                    .getFirst();
            new Sql(admin).run("ALTER ROLE with_token SET app.token = 'secret'");

            assertThat(cluster.value("SELECT query FROM pg_stat_activity WHERE pid = " + pid))
                    .isEqualTo("<CREATE ROLE or ALTER ROLE>");
        }
    }
}
