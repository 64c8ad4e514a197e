package io.minitable.workload.servers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One PostgreSQL server of a benchmark's or a test's own, on loopback. */
public record PostgresServer(Path programs, Path dir, int port) {
    /** PostgreSQL refuses to run as root. */
    private static final boolean ROOT = "root".equals(System.getProperty("user.name"));

    private static final String UNPRIVILEGED_USER = "nobody";

    /** Lets the servers' user make its folders in this one. */
    public static void prepare(Path parent) throws IOException {
        Files.createDirectories(parent);
        if (ROOT) {
            Files.setOwner(
                    parent,
                    parent.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER));
        }
    }

    public void initialize(String locale) throws IOException {
        initialize(locale, dir.resolveSibling(dir.getFileName() + "-wal"));
    }

    /** Makes the server's files, with its write-ahead log in a folder of its own. */
    public void initialize(String locale, Path walDir) throws IOException {
        run(
                "initdb",
                "-D",
                dir.toString(),
                "--waldir=" + walDir.toAbsolutePath(),
                "-U",
                "postgres",
                "--auth=trust",
                "--locale=" + locale,
                "--encoding=UTF8");
    }

    public void copyAsStandby(PostgresServer primary, Path walDir) throws IOException {
        run(
                "pg_basebackup",
                "-D",
                dir.toString(),
                "--waldir=" + walDir.toAbsolutePath(),
                "-d",
                primary.address() + " application_name=" + dir.getFileName(),
                "-R",
                "-c",
                "fast");
    }

    public void start(List<String> settings) throws IOException {
        List<String> lines = new ArrayList<>(settings);
        lines.addAll(List.of("port = " + port, "listen_addresses = '127.0.0.1'", "unix_socket_directories = ''"));
        Files.write(dir.resolve("postgresql.conf"), lines, StandardOpenOption.APPEND);
        startAgain();
    }

    /** Shuts down cleanly, as for a restart. */
    public void shutDown() throws IOException {
        run("pg_ctl", "stop", "-m", "fast", "-D", dir.toString());
    }

    public void startAgain() throws IOException {
        Path log = Path.of(dir + ".log");
        try {
            run("pg_ctl", "start", "-w", "-D", dir.toString(), "-l", log.toString());
        } catch (IOException failed) {
            // Only the log has the cause, and it goes with the run's folder.
            throw Files.exists(log) ? new IOException(failed.getMessage() + Files.readString(log), failed) : failed;
        }
    }

    public void stop() throws IOException {
        if (Files.exists(dir.resolve("postmaster.pid"))) {
            run("pg_ctl", "stop", "-m", "immediate", "-D", dir.toString());
        }
    }

    public String address() {
        return "host=127.0.0.1 port=" + port + " user=postgres dbname=postgres";
    }

    public Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/postgres?prepareThreshold=1", "postgres", "");
    }

    public ProcessHandle process() {
        try {
            return ProcessHandle.of(Long.parseLong(
                            Files.readAllLines(dir.resolve("postmaster.pid")).getFirst()))
                    .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void run(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(ROOT ? List.of("runuser", "-u", UNPRIVILEGED_USER, "--") : List.of());
        command.add(programs.resolve(program).toAbsolutePath().toString());
        command.addAll(List.of(arguments));
        Programs.run(new ProcessBuilder(command)
                .directory(dir.resolve("..").normalize().toFile()));
    }
}
