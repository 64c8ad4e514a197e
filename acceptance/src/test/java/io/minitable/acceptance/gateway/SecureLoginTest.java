package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.SecureGateway;
import io.minitable.acceptance.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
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

        logIn("minitable", PASSWORD, "verify-full&sslNegotiation=direct").close();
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

    @Test
    void everyGatewayGivesAnUnknownUserTheSameSalt() throws Exception {
        Path password = Files.writeString(folder.resolve("password"), PASSWORD);
        try (TestCluster cluster =
                TestCluster.start(3, 1, Map.of("gateway.admin_password_file", password.toString()))) {
            assertThat(salt(cluster.sqlPort(), "nobody"))
                    .isEqualTo(salt(cluster.sqlPort() + 1, "nobody"))
                    .isNotEqualTo(salt(cluster.sqlPort(), "another"));
        }
    }

    private static String salt(int port, String user) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            ask(out, in, "\0\3\0\0user\0" + user + "\0\0");
            out.write('p');
            String challenge = ask(out, in, "SCRAM-SHA-256\0\0\0\0\13n,,n=,r=abc");
            assertThat(challenge).contains(",s=");
            return challenge.substring(challenge.indexOf(",s="));
        }
    }

    private static String ask(DataOutputStream out, DataInputStream in, String body) throws IOException {
        out.writeInt(Integer.BYTES + body.length());
        out.writeBytes(body);
        assertThat(in.read()).isEqualTo('R');
        return new String(in.readNBytes(in.readInt() - Integer.BYTES), StandardCharsets.UTF_8);
    }

    private Sql logIn(String user, String password, String sslMode) throws SQLException {
        String url = "jdbc:postgresql://%s/minitable?sslmode=%s&sslrootcert=%s"
                .formatted(gateway.sqlAddress(), sslMode, gateway.certificates().resolve("ca.crt"));
        return new Sql(DriverManager.getConnection(url, user, password));
    }
}
