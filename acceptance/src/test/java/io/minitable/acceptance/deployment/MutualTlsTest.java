package io.minitable.acceptance.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.SecureGateway;
import io.minitable.acceptance.TestCluster;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.rpc.net.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
    @TempDir
    Path folder;

    @AutoClose
    private SecureGateway gateway;

    @Test
    void onlyHoldersOfTheClustersCertificateOrAPasswordGetIn() throws Exception {
        gateway = SecureGateway.start(folder, "sesame");
        Path ours = gateway.certificates();
        Path stranger = folder.resolve("stranger");
        Program.minitable(folder, "certs", "--dir=" + stranger).awaitExit(0);
        // The stranger trusts our nodes, so it is they who have to refuse.
        Files.copy(ours.resolve("ca.crt"), stranger.resolve("ca.crt"), StandardCopyOption.REPLACE_EXISTING);

        assertThat(Files.getPosixFilePermissions(ours.resolve("node.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));

        try (HttpClient browser = browserTrusting(ours)) {
            await().atMost(TestCluster.PATIENCE).ignoreExceptions().until(() -> get(browser, "/health", "") == 200);

            hangUpDuringHandshakes(ours);
            assertThatThrownBy(() -> openTable(ours, TestCluster.PATIENCE)).hasMessageContaining("does not exist");
            assertThat(gateway.node().output()).doesNotContain("Closing the connection");
            assertThatThrownBy(() -> openTable(stranger, Duration.ofSeconds(2)))
                    .hasMessageContaining("cannot be reached");
            assertThatThrownBy(() -> openTable(null, Duration.ofSeconds(2))).hasMessageContaining("cannot be reached");
            await().atMost(TestCluster.PATIENCE)
                    .untilAsserted(() -> assertThat(gateway.node().output())
                            .contains("Closing the connection", "cluster's certificates"));
            assertThatThrownBy(() -> shakeHandsWithTls12(ours)).hasMessageContaining("protocol_version");

            for (String page : List.of("/", "/api/overview")) {
                assertThat(get(browser, page, "minitable:")).isEqualTo(401);
                assertThat(get(browser, page, "minitable:wrong")).isEqualTo(401);
                assertThat(get(browser, page, "minitable:sesame")).isEqualTo(200);
            }
        }
    }

    private void hangUpDuringHandshakes(Path certificates) throws InterruptedException {
        for (int millis = 0; millis < 40; millis++) {
            try (MinitableClient client = MinitableClient.connect(
                    List.of(gateway.controllerAddress()), ClientOptions.DEFAULTS.withCertificates(certificates))) {
                var _ = client.tableAsync("none");
                Thread.sleep(millis / 2);
            }
        }
    }

    private void shakeHandsWithTls12(Path certificates) throws IOException {
        try (SSLSocket socket = (SSLSocket) new Credentials(certificates)
                .forHttpsClient()
                .getSocketFactory()
                .createSocket("127.0.0.1", gateway.ports().first())) {
            socket.setEnabledProtocols(new String[] {"TLSv1.2"});
            socket.startHandshake();
        }
    }

    private void openTable(Path certificates, Duration timeout) {
        ClientOptions options =
                ClientOptions.DEFAULTS.withCertificates(certificates).withTimeout(timeout);
        try (MinitableClient client = MinitableClient.connect(List.of(gateway.controllerAddress()), options)) {
            client.table("none");
        }
    }

    private static HttpClient browserTrusting(Path certificates) {
        return HttpClient.newBuilder()
                .sslContext(new Credentials(certificates).forHttpsClient())
                .build();
    }

    private int get(HttpClient browser, String path, String login) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create("https://" + gateway.httpsAddress() + path))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
                .build();
        return browser.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
}
