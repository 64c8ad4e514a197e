package io.minitable.lab.failures;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.Micros;
import io.minitable.workload.report.Measurements;
import io.minitable.workload.run.Target;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;

/**
 * Asks for the age of a trivial answer many times a second. The analysts' panels come in bursts, so they can miss the peak of a
 * short stall, and their ages include the time to compute them.
 */
final class AgeProbe implements AutoCloseable {
    static final String SERIES = "probed age";

    /** No divisor of a tick, so the probes fall on all parts of one. */
    private static final Duration PAUSE = Duration.ofMillis(17);

    private final Thread thread;
    private volatile boolean closed;
    private volatile Answer latest = new Answer(System.nanoTime(), Long.MAX_VALUE);

    private record Answer(long askedNanos, long ageMillis) {}

    AgeProbe(Target target, String table, Measurements measurements) {
        String query = "SELECT minitable_age_ms(), count(*) FROM %s TABLESAMPLE BERNOULLI (0.0001)".formatted(table);
        thread = Thread.ofPlatform().daemon().start(() -> {
            while (!closed) {
                try (Connection connection = target.connect(Duration.ofMinutes(1));
                        Statement sql = connection.createStatement()) {
                    sql.execute("SET minitable.on_stale = 'mark'");
                    while (!closed) {
                        ask(sql, query, measurements);
                    }
                } catch (SQLException _) {
                    // Its gateway restarts, or no replica answers. The analysts count the misses.
                    Uninterruptibles.sleepUninterruptibly(PAUSE);
                }
            }
        });
    }

    private void ask(Statement sql, String query, Measurements measurements) throws SQLException {
        long askedNanos = System.nanoTime();
        try (ResultSet result = sql.executeQuery(query)) {
            result.next();
            latest = new Answer(askedNanos, result.getLong(1));
        }
        measurements.record(SERIES, Micros.of(Instant.now()), latest.ageMillis * 1_000);
        Uninterruptibles.sleepUninterruptibly(PAUSE);
    }

    /** Waits until a probe that began after this call is younger than the limit. */
    void awaitAgeUnder(Duration limit, Duration patience) throws InterruptedException, SQLException {
        long startNanos = System.nanoTime();
        while (latest.askedNanos - startNanos < 0 || latest.ageMillis >= limit.toMillis()) {
            if (System.nanoTime() - startNanos > patience.toNanos()) {
                throw new SQLException("gave up waiting for a fresh answer");
            }
            Thread.sleep(PAUSE);
        }
    }

    @Override
    public void close() {
        closed = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
