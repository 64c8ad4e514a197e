package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.SecureGateway;
import io.minitable.acceptance.TestCluster;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.node.CertificateAuthority;
import io.minitable.rpc.net.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateReloadTest {
    @TempDir
    Path folder;

    @AutoClose
    private SecureGateway gateway;

    private int users;

    @Test
    void everyPortTakesANewSetAndKeepsTheOldOneWhileTheFilesDoNotFit() throws Exception {
        Path old = startServing();
        Path next = folder.resolve("next");
        Program.minitable(folder, "certs", "--dir=" + next).awaitExit(0);

        try (Connection open = connect(old)) {
            install(next, "node.key");
            awaitLog("Keeping the earlier certificates", "is not the key of node.crt");
            awaitRefusals(old, 1);
            assertServesHoldersOf(old);

            install(old, "node.key");
            awaitRefusals(old, 0);
            Files.writeString(gateway.certificates().resolve("ca.crt"), "cut short");
            awaitRefusals(old, 1);
            assertServesHoldersOf(old);

            // A pair that fits, under an authority that did not sign it.
            install(next, "node.key", "node.crt");
            install(old, "ca.crt");
            awaitLog("PKIX");
            assertServesHoldersOf(old);

            install(next, "ca.crt");
            awaitLog("use the new certificates");
            awaitRefusals(next, 0);
            assertServesHoldersOf(next);
            assertThatThrownBy(() -> connect(old)).hasMessageContaining("SSL");
            assertThat(TestCluster.query(open, "SELECT 1")).containsExactly(List.of("1"));
        }
    }

    @Test
    void aRenewalRenewsTheAuthorityAndTheMetricGoesByWhicheverEndsFirst() throws Exception {
        Path old = folder.resolve("old");
        Instant made = Instant.now().minus(Duration.ofDays(3_600));
        CertificateAuthority.openOrCreate(old, made).issueNodeCertificate(List.of());
        TestCluster.copyTree(old, folder.resolve("certs"));

        gateway = SecureGateway.start(folder, "sesame");
        awaitDaysLeft(old, 3_649);
        awaitHealth(old);
        assertServesHoldersOf(old);
        install(old, "ca.crt");
        awaitDaysLeft(old, 49);
    }

    private void awaitDaysLeft(Path trusted, long days) {
        String metric = "minitable_certificate_expiry_timestamp_seconds ";
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(get(trusted, "/metrics").body().lines())
                        .filteredOn(line -> line.startsWith(metric))
                        .map(line -> Instant.ofEpochSecond((long) Double.parseDouble(line.substring(metric.length()))))
                        .map(end -> Duration.between(Instant.now(), end).toDays())
                        .containsExactly(days));
    }

    @Test
    void aFolderWithTheKeyOfAFormerAuthorityRenewsNothing() throws Exception {
        Path old = folder.resolve("old");
        Path next = folder.resolve("next");
        Program.minitable(folder, "certs", "--dir=" + old).awaitExit(0);
        Program.minitable(folder, "certs", "--dir=" + next).awaitExit(0);
        Files.copy(old.resolve("ca.key"), next.resolve("ca.key"), StandardCopyOption.REPLACE_EXISTING);
        String good = Files.readString(next.resolve("node.crt"));

        assertThat(Program.minitable(folder, "certs", "--dir=" + next).awaitExit(1))
                .contains("cannot be renewed");
        assertThat(next.resolve("node.crt")).hasContent(good);
    }

    @Test
    void aPeerOfAReplacedAuthorityLosesItsConnection() throws Exception {
        Path old = startServing();
        Path next = folder.resolve("next");
        Program.minitable(folder, "certs", "--dir=" + next).awaitExit(0);
        var member = (JdkSslContext) SslContextBuilder.forClient()
                .keyManager(
                        old.resolve("node.crt").toFile(),
                        old.resolve("node.key").toFile())
                .trustManager(old.resolve("ca.crt").toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        try (SSLSocket peer = (SSLSocket) member.context()
                .getSocketFactory()
                .createSocket("127.0.0.1", gateway.ports().first())) {
            peer.startHandshake();

            install(next, "node.key", "node.crt", "ca.crt");
            awaitLog("use the new certificates");

            peer.setSoTimeout(3_000);
            assertThatCode(peer.getInputStream()::readAllBytes).doesNotThrowAnyException();
        }
    }

    /** The console remembers a login for 20 s. It takes a stall as long in every round to hide that. */
    @Test
    void aDroppedUserLosesTheConsole() throws Exception {
        Path trusted = startServing();
        for (int round = 0; round < 3; round++) {
            assertServesHoldersOf(trusted);
            try (Connection admin = connect(trusted);
                    var statement = admin.createStatement()) {
                statement.execute("DROP USER user" + users);
            }

            assertThat(get(trusted, "/").statusCode())
                    .as("a dropped user's page")
                    .isEqualTo(401);
        }
    }

    @Test
    void aLimitedUserHasTheConsoleAndCannotTakeItFromOthers() throws Exception {
        Path trusted = startServing();
        try (Connection admin = connect(trusted);
                var statement = admin.createStatement();
                HttpClient browser = browser(trusted)) {
            statement.execute("CREATE USER ada PASSWORD 'sesame'");
            statement.execute("ALTER ROLE ada SET minitable.sample = '1%'");
            String panels = "SELECT query FROM minitable.panels";
            assertThat(ask(browser, "ada", panels).join().statusCode()).isEqualTo(200);

            var sleeps = Stream.generate(() -> ask(browser, "ada", "SELECT pg_sleep(600)"))
                    .limit(40)
                    .toList();
            String sleeping = "SELECT pid FROM pg_stat_activity WHERE usename = 'ada' AND query LIKE '%pg_sleep%'";
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> TestCluster.query(admin, sleeping).size() >= 4);

            try {
                assertThat(ask(browser, "minitable", panels))
                        .succeedsWithin(Duration.ofMinutes(1))
                        .returns(200, HttpResponse::statusCode);
            } finally {
                statement.execute("DROP USER ada");
            }
            assertThat(sleeps).allMatch(sleep -> sleep.join().statusCode() != 200);
        }
    }

    private CompletableFuture<HttpResponse<String>> ask(HttpClient browser, String user, String sql) {
        return browser.sendAsync(
                request(user, "/api/query")
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"" + sql + "\"}"))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    /** Gives a copy of the certificates that the node began with. */
    private Path startServing() throws Exception {
        gateway = SecureGateway.start(folder, "sesame");
        Path old = folder.resolve("old");
        TestCluster.copyTree(gateway.certificates(), old);
        awaitHealth(old);
        return old;
    }

    private void awaitHealth(Path trusted) {
        await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> get(trusted, "/health").statusCode() == 200);
    }

    private void install(Path from, String... names) throws IOException {
        for (String name : names) {
            Files.copy(from.resolve(name), gateway.certificates().resolve(name), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private void awaitLog(String... texts) {
        await().atMost(TestCluster.PATIENCE)
                .untilAsserted(() -> assertThat(gateway.node().output()).contains(texts));
    }

    private void awaitRefusals(Path trusted, int count) {
        await().atMost(TestCluster.PATIENCE)
                .until(() -> get(trusted, "/metrics").body().contains("\nminitable_certificate_refused " + count));
    }

    private void assertServesHoldersOf(Path certificates) throws Exception {
        // The console checks a new user's password with a connection of its own to the gateway.
        try (Connection admin = connect(certificates);
                var statement = admin.createStatement()) {
            users++;
            statement.execute("CREATE USER user" + users + " PASSWORD 'sesame'");
        }
        assertThat(get(certificates, "/").statusCode()).isEqualTo(200);
        ClientOptions options =
                ClientOptions.DEFAULTS.withCertificates(certificates).withTimeout(TestCluster.PATIENCE);
        try (MinitableClient client = MinitableClient.connect(List.of(gateway.controllerAddress()), options)) {
            assertThatThrownBy(() -> client.table("none")).hasMessageContaining("does not exist");
        }
    }

    private Connection connect(Path trusted) throws SQLException {
        Properties properties = Credentials.jdbcProperties(Optional.of(new Credentials(trusted)));
        properties.setProperty("user", "minitable");
        properties.setProperty("password", "sesame");
        return DriverManager.getConnection("jdbc:postgresql://" + gateway.sqlAddress() + "/minitable", properties);
    }

    private HttpResponse<String> get(Path trusted, String path) throws IOException, InterruptedException {
        try (HttpClient browser = browser(trusted)) {
            return browser.send(request("user" + users, path).build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private static HttpClient browser(Path trusted) throws IOException {
        return HttpClient.newBuilder()
                .sslContext(new Credentials(trusted).forHttpsClient())
                .build();
    }

    private HttpRequest.Builder request(String user, String path) {
        String login = Base64.getEncoder().encodeToString((user + ":sesame").getBytes(StandardCharsets.UTF_8));
        return HttpRequest.newBuilder(URI.create("https://" + gateway.httpsAddress() + path))
                .header("Authorization", "Basic " + login);
    }
}
