package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A right that was taken away stays away. */
class RoleIdentityTest {
    private static final TestCluster cluster = TestCluster.shared();

    private static Connection connect(String user) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + (cluster.sqlPort() + 1) + "/minitable", user, "");
    }

    @Test
    void aDroppedUsersSessionDoesNotBecomeThatOfANewUserOfItsName() throws SQLException {
        cluster.execute("CREATE ROLE namesake");
        try (Connection old = connect("namesake")) {
            cluster.execute("DROP ROLE namesake", "CREATE ROLE namesake IN ROLE admin");
            try (Connection fresh = connect("namesake")) {
                new Sql(fresh).run("SELECT 1");
            }

            assertThatThrownBy(() -> new Sql(old).run("SELECT 1"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("28000"));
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
