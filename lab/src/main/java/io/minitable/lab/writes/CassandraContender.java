package io.minitable.lab.writes;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.minitable.core.Micros;
import io.minitable.replication.consensus.Session;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.history.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Three replicas, written at {@code QUORUM} by prepared statements and unlogged batches. As its manual advises, all clients share one driver. */
final class CassandraContender implements Contender {
    private static final String CREATE_TABLE = """
            CREATE TABLE crawl.docs (
                url text PRIMARY KEY, host text, lang text, mime text, status smallint, bytes int,
                fetched_at timestamp, version bigint, digest blob, title text)
            WITH compaction = {'class': 'UnifiedCompactionStrategy'}""";

    private final CassandraNodes nodes;
    private @Nullable CqlSession driver;

    CassandraContender(Path programs, Path dir, int basePort) {
        nodes = new CassandraNodes(programs, dir, basePort);
    }

    @Override
    public void start(Crawl crawl) throws IOException {
        driver = CqlSession.builder()
                .addContactPoint(nodes.start())
                .withLocalDatacenter("datacenter1")
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                        .withBoolean(DefaultDriverOption.TIMESTAMP_GENERATOR_FORCE_JAVA_CLOCK, true)
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofMinutes(1))
                        .build())
                .build();
        driver.execute("CREATE KEYSPACE crawl WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        driver.execute(CREATE_TABLE);
    }

    @Override
    public Session openSession() {
        return new Statements(requireNonNull(driver));
    }

    private record Statements(
            CqlSession driver, PreparedStatement put, PreparedStatement update, PreparedStatement delete)
            implements Session {
        Statements(CqlSession driver) {
            this(
                    driver,
                    driver.prepare(
                            "INSERT INTO crawl.docs (url, host, lang, mime, status, bytes, fetched_at, version, digest, title)"
                                    + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)"),
                    driver.prepare(
                            "UPDATE crawl.docs SET status = ?, bytes = ?, fetched_at = ?, version = ? WHERE url = ?"),
                    driver.prepare("DELETE FROM crawl.docs WHERE url = ?"));
        }

        @Override
        public void write(List<Edit> edits) {
            List<BatchableStatement<?>> bound =
                    edits.stream().<BatchableStatement<?>>map(this::bind).toList();
            driver.execute(
                    bound.size() == 1 ? bound.getFirst() : BatchStatement.newInstance(BatchType.UNLOGGED, bound));
        }

        private BatchableStatement<?> bind(Edit edit) {
            return switch (edit) {
                case Edit.Put whole ->
                    put.bind(whole.row().stream()
                            .map(value -> value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value)
                            .toArray());
                case Edit.Update(String url, Event.Page page) ->
                    update.bind(
                            (short) page.status(),
                            page.bytes(),
                            Micros.toInstant(page.fetchedAt()),
                            page.version(),
                            url);
                case Edit.Delete(String url) -> delete.bind(url);
            };
        }

        /** The driver is not this client's alone. */
        @Override
        public void close() {}
    }

    /** Cassandra's update reads nothing, and so makes a row where there was none. Such a row has no host, and does not count. */
    @Override
    public Fingerprint fingerprint() {
        var found = new Fingerprint(0, 0);
        for (Row row : requireNonNull(driver).execute("SELECT host, version FROM crawl.docs")) {
            found = row.isNull("host")
                    ? found
                    : found.plus(new Fingerprint(1, row.getLong("version") % Fingerprint.MODULUS));
        }
        return found;
    }

    @Override
    public Map<String, List<ProcessHandle>> servers() {
        return Map.of("cassandra", nodes.processes());
    }

    @Override
    public void close() {
        if (driver != null) {
            driver.close();
        }
        nodes.close();
    }
}
