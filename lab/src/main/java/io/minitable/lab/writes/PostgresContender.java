package io.minitable.lab.writes;

import io.minitable.replication.consensus.Session;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.servers.PostgresServer;
import io.minitable.workload.servers.ReplicatedPostgres;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** A primary that waits for either of two standbys, and a subscriber to 1% of its rows by a row filter. */
final class PostgresContender implements Sampler {
    private static final String SAMPLED = "(hashtextextended(url, 0) & 1048575) < 10486";

    /** Room on each page keeps most updates out of the index. */
    private static final String CREATE_TABLE = "CREATE TABLE docs (" + Crawl.COLUMNS + ") WITH (fillfactor = 85)";

    private final ReplicatedPostgres replicated;
    private final PostgresServer primary;
    private final PostgresServer subscriber;

    PostgresContender(Path programs, Path dir, Path walDir, int basePort, long rows, List<String> settings) {
        replicated = new ReplicatedPostgres(programs, dir, walDir, basePort, rows, settings);
        primary = replicated.primary();
        subscriber = new PostgresServer(programs, dir.resolve("subscriber"), basePort + 3);
    }

    @Override
    public void start(Crawl crawl) throws IOException, SQLException {
        replicated.start();
        subscriber.initialize("C");
        subscriber.start(List.of("shared_buffers = 512MB", "wal_retrieve_retry_interval = 50ms"));
        try (Connection source = primary.connect();
                Connection sample = subscriber.connect()) {
            Sql.execute(source, CREATE_TABLE, "CREATE PUBLICATION sample FOR TABLE docs WHERE (" + SAMPLED + ")");
            Sql.execute(sample, CREATE_TABLE);
        }
    }

    @Override
    public Session openSession() throws SQLException {
        return new PostgresSession(primary.connect());
    }

    @Override
    public Fingerprint fingerprint() throws SQLException {
        try (Connection connection = primary.connect()) {
            return Fingerprint.of(connection, "docs");
        }
    }

    @Override
    public void createSample() throws SQLException {
        try (Connection sample = subscriber.connect()) {
            Sql.execute(
                    sample,
                    "CREATE SUBSCRIPTION sample CONNECTION '" + primary.address()
                            + "' PUBLICATION sample WITH (binary)");
            Sql.awaitRow(sample, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate IN ('s', 'r')");
        }
    }

    @Override
    public void dropSample() throws SQLException {
        try (Connection sample = subscriber.connect()) {
            Sql.execute(sample, "DROP SUBSCRIPTION sample", "TRUNCATE docs");
        }
    }

    @Override
    public boolean sampleIsExact() throws SQLException {
        try (Connection source = primary.connect();
                Connection sample = subscriber.connect()) {
            return Fingerprint.of(sample, "docs").equals(Fingerprint.of(source, "docs WHERE " + SAMPLED));
        }
    }

    @Override
    public Map<String, List<ProcessHandle>> servers() {
        Map<String, List<ProcessHandle>> servers = replicated.processes();
        servers.put("subscriber", List.of(subscriber.process()));
        return servers;
    }

    @Override
    public void close() throws IOException {
        subscriber.stop();
        replicated.close();
    }
}
