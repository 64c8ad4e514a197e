package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.SecureGateway;
import io.minitable.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecureLoginTest {
    private static final String PASSWORD = "correct horse";

    @TempDir
    Path folder;

    @AutoClose
    private SecureGateway gateway;

    @Test
    void aGatewayWithCertificatesTakesOnlyEncryptedLoginsWithPasswords() throws Exception {
        gateway = SecureGateway.start(folder, PASSWORD + "\n");
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> logIn("minitable", PASSWORD, "verify-full").close());

        Sql.fails("28000", () -> logIn("minitable", PASSWORD, "disable"));
        try (Sql admin = logIn("minitable", PASSWORD, "verify-full")) {
            admin.run("CREATE ROLE no_password");
            assertThat(admin.rows("SELECT name FROM minitable.users WHERE has_password"))
                    .isEqualTo("minitable");
            for (String user : List.of("minitable", "no_password", "nobody")) {
                Sql.fails("28P01", () -> logIn(user, "wrong", "verify-full"));
            }
            admin.run("ALTER ROLE minitable PASSWORD 'battery staple'");
        }
        Sql.fails("28P01", () -> logIn("minitable", PASSWORD, "verify-full"));
        logIn("minitable", "battery staple", "verify-full").close();
        assertThat(gateway.node().output()).doesNotContain(PASSWORD, "staple");
    }

    private Sql logIn(String user, String password, String sslMode) throws SQLException {
        String url = "jdbc:postgresql://%s/minitable?sslmode=%s&sslrootcert=%s"
                .formatted(gateway.sqlAddress(), sslMode, gateway.certificates().resolve("ca.crt"));
        return new Sql(DriverManager.getConnection(url, user, password));
    }
}
