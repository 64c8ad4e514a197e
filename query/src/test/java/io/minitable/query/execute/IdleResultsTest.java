package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Rows;
import io.minitable.query.fetch.Spools;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.tree.Relation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Results that wait for their reader, beside queries that run out of memory. */
class IdleResultsTest extends OnCrawlTables {
    private static final String ENDLESS = "SELECT i, md5(i::text) FROM generate_series(1, 1000000000000) i";
    private static final String GREEDY = "SELECT len(list(i)) FROM range(100000000) AS t(i)";
    private static final int ROWS = 100_000;

    @AutoClose
    private EngineWorkers workers;

    private Spools spools;

    @BeforeEach
    void startWorkers(@TempDir Path directory) {
        var meters = new SimpleMeterRegistry();
        spools = new Spools(
                directory,
                new MemoryAccount(256L << 20),
                new Settings(Map.of("gateway.spool_memory", "0", "gateway.spool_disk", "64MB")),
                meters);
        workers = new EngineWorkers(
                directory.resolve("workers"),
                new WorkerOptions(64L << 20, 2, Duration.ofMinutes(1), false, List.of(Engines.Setup.class)),
                Thread::startVirtualThread,
                meters,
                "gateway");
    }

    @Test
    void aSeriesGoesOnWhereItWasAfterEachShortageOfANeighbour() {
        WorkerSession session = workers.session();
        try (var execution = new Execution(session, spools, Dataflows.none(), new Cancellation())) {
            Rows rows = start(execution, ENDLESS);
            execution.handOver();
            for (long first = 1; first < 2 * ROWS; first += ROWS) {
                runOutOfMemory();
                assertCountsFrom(first, rows);
            }
        }
    }

    @Test
    void anIdleSeriesGivesTheSpareBackAndGoesOn() {
        WorkerSession session = workers.session();
        try (var execution = new Execution(session, spools, Dataflows.none(), new Cancellation())) {
            Rows rows = startInTheSpare(session, execution, ENDLESS);
            await().atMost(Duration.ofMinutes(1)).until(() -> !session.hasSpare());
            assertCountsFrom(1, rows);
        }
    }

    @Test
    void aSeriesThatCannotBeRepeatedIsSpooled() {
        WorkerSession session = workers.session();
        try (var execution = new Execution(session, spools, Dataflows.none(), new Cancellation())) {
            Rows rows = startInTheSpare(
                    session, execution, "SELECT i, random() FROM generate_series(1, " + 2L * ROWS + "::bigint) i");
            await().atMost(Duration.ofMinutes(1)).until(() -> !session.hasSpare());
            runOutOfMemory();
            assertCountsFrom(1, rows);
        }
    }

    @Test
    void anIdleResultThatIsTooLargeForTheSpoolGivesTheSpareBack() {
        WorkerSession session = workers.session();
        try (var execution = new Execution(session, spools, Dataflows.none(), new Cancellation())) {
            Rows rows = startInTheSpare(session, execution, ENDLESS + " WHERE random() < 2");
            await("it keeps the spare").atMost(Duration.ofSeconds(3)).until(() -> !session.hasSpare());
            for (long first = 1; first < 4 * ROWS; first += ROWS) {
                assertCountsFrom(first, rows);
            }
        }
    }

    @Test
    void aQueryThatRunsOutBesideAnIdleResultGetsTheSpareToItself() {
        WorkerSession idle = workers.session();
        try (var execution = new Execution(idle, spools, Dataflows.none(), new Cancellation());
                WorkerSession next = workers.session()) {
            Rows rows = startInTheSpare(idle, execution, ENDLESS + " WHERE random() < 2");
            await().atMost(Duration.ofMinutes(1)).until(() -> !idle.hasSpare());
            var runs = new AtomicInteger();

            assertThat(next.isolating(() -> next.queryValues(runs.incrementAndGet() < 3 ? GREEDY : "SELECT 1"))
                            .next())
                    .containsExactly(1);

            assertThat(next.hasSpare()).isTrue();
            assertThatThrownBy(rows::drain).hasMessageContaining("another query ran out of memory");
        }
    }

    private static Rows start(Execution execution, String sql) {
        Relation query = tables.bind(sql).relation();
        execution.useEngine();
        return execution.start(query);
    }

    private static Rows startInTheSpare(WorkerSession session, Execution execution, String sql) {
        var runs = new AtomicInteger();
        Rows rows = session.isolating(() -> {
            if (runs.incrementAndGet() == 1) {
                session.queryValues(GREEDY);
            }
            return start(execution, sql);
        });
        assertThat(session.hasSpare()).isTrue();
        execution.handOver();
        return rows;
    }

    private void runOutOfMemory() {
        try (WorkerSession greedy = workers.session()) {
            assertThatThrownBy(() -> greedy.queryValues(GREEDY))
                    .isInstanceOfSatisfying(
                            MinitableException.class,
                            error -> assertThat(error.state()).isEqualTo(SqlState.OUT_OF_MEMORY));
        }
    }

    private static void assertCountsFrom(long first, Rows rows) {
        for (long number = first; number < first + ROWS; number++) {
            assertThat(rows.next()).startsWith(number);
        }
    }
}
