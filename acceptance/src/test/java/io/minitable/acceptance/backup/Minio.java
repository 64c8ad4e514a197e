package io.minitable.acceptance.backup;

import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** An S3-compatible server on loopback, with one bucket. Its settings can be given to nodes whether or not it runs. */
final class Minio implements AutoCloseable {
    static final String BUCKET = "s3://vault";
    static final String SECRET = "a-secret-for-the-tests";

    private static final Path PROGRAM = TestCluster.ROOT.resolve(".tools/minio/bin/minio");
    private static final String USER = "tester";

    private final Path folder;
    private final PortBlock ports = PortBlock.reserve();
    private Program server;

    Minio(Path folder) throws IOException {
        this.folder = folder;
        Files.createDirectories(folder.resolve("data/vault"));
        giveNodesTheSecret(SECRET);
        if (isInstalled()) {
            start();
        }
    }

    static boolean isInstalled() {
        return Files.isExecutable(PROGRAM);
    }

    private void start() throws IOException {
        server = Program.start(
                folder,
                // Without MINIO_UPDATE it would look for a newer release on the internet.
                Map.of(
                        "MINIO_ROOT_USER",
                        USER,
                        "MINIO_ROOT_PASSWORD",
                        SECRET,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_CI_CD",
                        "on",
                        "HOME",
                        folder.toString()),
                PROGRAM.toString(),
                "server",
                "--quiet",
                "--address",
                "127.0.0.1:" + ports.first(),
                "data");
        await().atMost(TestCluster.PATIENCE).ignoreExceptions().until(() -> {
            var health = (HttpURLConnection)
                    URI.create(endpoint() + "/minio/health/cluster").toURL().openConnection();
            return health.getResponseCode() == HttpURLConnection.HTTP_OK;
        });
    }

    void giveNodesTheSecret(String secret) throws IOException {
        Files.writeString(
                folder.resolve("credentials"),
                "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n".formatted(USER, secret));
    }

    private String endpoint() {
        return "http://127.0.0.1:" + ports.first();
    }

    Map<String, String> settings() {
        return Map.of(
                "backup.s3.endpoint",
                endpoint(),
                "backup.s3.credentials_file",
                folder.resolve("credentials").toString());
    }

    @Override
    public void close() throws IOException {
        try (ports) {
            if (server != null) {
                server.close();
            }
        }
    }
}
