package io.minitable.acceptance.dialect;

import io.minitable.acceptance.TestCluster;
import io.minitable.duckdb.Folders;
import io.minitable.workload.servers.PostgresServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** A throwaway PostgreSQL on loopback, from {@code .ci/install-postgres}. */
final class Postgres implements AutoCloseable {
    static final Path PROGRAMS = TestCluster.ROOT.resolve(".tools/postgres/bin");

    private final Path folder;
    private final PostgresServer server;

    Postgres() throws IOException {
        folder = Files.createTempDirectory("minitable-postgres-");
        PostgresServer.prepare(folder);
        try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            server = new PostgresServer(PROGRAMS, folder.resolve("data"), free.getLocalPort());
        }
        server.initialize("C.UTF-8");
        server.start(List.of("fsync = off", "jit = off"));
    }

    static boolean isInstalled() {
        return Files.isExecutable(PROGRAMS.resolve("postgres"));
    }

    int port() {
        return server.port();
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + server.port() + "/postgres", "postgres", "");
    }

    @Override
    public void close() throws IOException {
        server.stop();
        Folders.delete(folder);
    }
}
