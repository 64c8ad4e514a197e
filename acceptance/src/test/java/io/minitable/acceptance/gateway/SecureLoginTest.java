package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.CertificateAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecureLoginTest {
    private static final String PASSWORD = "correct horse";

    @TempDir
    Path folder;

    private int sqlPort;

    @Test
    void aGatewayWithCertificatesTakesOnlyEncryptedLoginsWithPasswords() throws Exception {
        CertificateAuthority.openOrCreate(folder.resolve("certs")).issueNodeCertificate(List.of("127.0.0.1"));
        Files.writeString(folder.resolve("password"), PASSWORD + "\n");
        try (PortBlock ports = PortBlock.reserve()) {
            sqlPort = ports.first() + 2;
            try (Program node = Program.secureGateway(folder, ports.first())) {
                await().atMost(TestCluster.PATIENCE)
                        .ignoreExceptions()
                        .untilAsserted(() ->
                                logIn("minitable", PASSWORD, "verify-full").close());
                checkLogins();
                assertThat(node.output()).doesNotContain(PASSWORD, "staple");
            }
        }
    }

    private void checkLogins() throws SQLException {
        Sql.fails("28000", () -> logIn("minitable", PASSWORD, "disable"));
        try (Sql admin = logIn("minitable", PASSWORD, "verify-full")) {
            admin.run("CREATE ROLE no_password");
            for (String user : List.of("minitable", "no_password", "nobody")) {
                Sql.fails("28P01", () -> logIn(user, "wrong", "verify-full"));
            }
            admin.run("ALTER ROLE minitable PASSWORD 'battery staple'");
        }
        Sql.fails("28P01", () -> logIn("minitable", PASSWORD, "verify-full"));
        logIn("minitable", "battery staple", "verify-full").close();
    }

    private Sql logIn(String user, String password, String sslMode) throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:%d/minitable?sslmode=%s&sslrootcert=%s"
                .formatted(sqlPort, sslMode, folder.resolve("certs/ca.crt"));
        return new Sql(DriverManager.getConnection(url, user, password));
    }
}
