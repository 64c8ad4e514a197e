package io.minitable.duckdb.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.duckdb.RowScan;
import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.RowBatches;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(180)
class EngineWorkersTest {
    private static final long MEMORY_BYTES = 64 << 20;
    private static final String ENDLESS = "SELECT count(*) FROM range(1000000000000000) AS t(i) WHERE i % 7 = 8";

    /** Two gigabytes of strings in flight, which DuckDB does not count. */
    private static final String GREEDY =
            "SELECT max(length(concat(%s))) FROM (SELECT repeat(md5(i::VARCHAR), 2000) AS s FROM range(2048) AS t(i))"
                    .formatted(String.join(", ", Collections.nCopies(16, "s")));

    @TempDir
    private Path folder;

    private EngineWorkers workers;

    @BeforeEach
    void open() {
        workers = workersIn(folder, MEMORY_BYTES, Duration.ofMinutes(10));
    }

    private static EngineWorkers workersIn(Path folder, long memoryBytes, Duration idleLimit) {
        return new EngineWorkers(
                folder.resolve("workers"),
                new WorkerOptions(memoryBytes, 2, idleLimit, false, List.of()),
                Thread::startVirtualThread,
                new SimpleMeterRegistry(),
                "test");
    }

    @AfterEach
    void close() {
        workers.close();
        assertThat(processes()).isEmpty();
    }

    private List<ProcessHandle> processes() {
        return ProcessHandle.current()
                .descendants()
                .filter(child -> child.info()
                        .commandLine()
                        .orElse("")
                        .contains(folder.resolve("workers").toString()))
                .toList();
    }

    private Object value(String sql) {
        try (WorkerSession session = workers.session()) {
            return session.isolating(() -> session.queryValues(sql).next()[0]);
        }
    }

    private static void assertFails(String state, ThrowingCallable work) {
        assertThatThrownBy(work)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state().code())
                                .as(error.getMessage())
                                .isEqualTo(state));
    }

    @Test
    void anInternalErrorFailsOnlyItsOwnQuery() {
        // DuckDB 2.0.1 mixes up the columns of a join above an outer join that has a subquery.
        String faulty = """
                SELECT a.n, c.n FROM (VALUES (1), (2)) a(n) LEFT JOIN (VALUES (1), (2)) b(n) ON 1 IN (SELECT 1)
                JOIN (VALUES (1), (2)) c(n) ON a.n <> c.n""";
        try (WorkerSession neighbour = workers.session()) {
            var rows = neighbour.queryValues("SELECT i FROM range(3000000) AS t(i)");
            List<ProcessHandle> before = processes();

            assertFails("XX000", () -> value(faulty));

            assertThat(Iterators.size(rows)).isEqualTo(3_000_000);
            assertThat(value("SELECT 1")).isEqualTo(1);
            assertThat(processes()).isEqualTo(before);
        }
    }

    private static void awaitEnd(ProcessHandle process) {
        assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(2));
    }

    @Test
    void loadedRowsComeBackAsValuesOverManyPages() {
        List<Object[]> rows = LongStream.range(0, 100_000)
                .mapToObj(n -> new Object[] {n, Arrays.asList(LocalDate.ofEpochDay(n), null)})
                .toList();
        try (WorkerSession session = workers.session()) {
            Lists.partition(rows, 10_000)
                    .forEach(part -> session.load("given", RowBatches.of(List.of("BIGINT", "DATE[]"), part)));

            assertThat(Arrays.deepEquals(
                            Lists.newArrayList(session.queryValues("FROM given ORDER BY p0"))
                                    .toArray(),
                            rows.toArray()))
                    .isTrue();
        }
        assertFails("22012", () -> value("SELECT 1 / 0"));
    }

    @Test
    void memoryThatDuckDbDoesNotCountIsCappedToo() {
        assertFails("53200", () -> value(GREEDY));
        assertThat(value("SELECT 1")).isEqualTo(1);
    }

    private void runOutOfMemory() {
        try (WorkerSession greedy = workers.session()) {
            assertFails("53200", () -> greedy.queryValues("SELECT len(list(i)) FROM range(100000000) AS t(i)"));
        }
    }

    @Test
    void noWorkerThatRanOutOfMemoryAnswersAgain() {
        try (WorkerSession first = workers.session();
                WorkerSession second = workers.session()) {
            for (WorkerSession neighbour : List.of(first, second)) {
                assertThat(neighbour.queryValuePage("FROM range(1000000)").getMore())
                        .isTrue();
                ProcessHandle shared = processes().getFirst();

                runOutOfMemory();

                assertFails("53000", neighbour::nextValuePage);
                awaitEnd(shared);
            }
            assertThat(value("SELECT 3")).isEqualTo(3);
        }
    }

    @Test
    void theNeighbourOfAShortageStartsAgainAndLeavesTheSpareFree() {
        var runs = new AtomicInteger();
        try (WorkerSession neighbour = workers.session()) {
            Object sum = neighbour.isolating(() -> {
                neighbour.load("given", RowBatches.of(List.of("INTEGER"), List.<Object[]>of(new Object[] {7})));
                neighbour.queryValues("SELECT 1");
                if (runs.incrementAndGet() == 1) {
                    runOutOfMemory();
                }
                return neighbour.queryValues("SELECT sum(p0)::INTEGER FROM given")
                        .next()[0];
            });

            assertThat(sum).isEqualTo(7);
            assertThat(runs).hasValue(2);
            assertThat(workers.spareIsFree.availablePermits()).isOne();
        }
    }

    @Test
    void aCrowdThatHasLostItsWorkerReturnsInGroups() throws InterruptedException {
        int crowd = 2 * EngineWorkers.PLACES_FOR_RETRIES;
        var gathered = new CountDownLatch(crowd);
        var evicted = new CompletableFuture<Boolean>();
        var mayEnd = new CompletableFuture<Boolean>();
        var returned = new AtomicInteger();
        Callable<Object> query = () -> {
            try (WorkerSession session = workers.session()) {
                var isFirst = new AtomicBoolean(true);
                return session.isolating(() -> {
                    if (isFirst.getAndSet(false)) {
                        session.queryValues("SELECT 1");
                        gathered.countDown();
                        evicted.join();
                    } else {
                        returned.incrementAndGet();
                        mayEnd.join();
                    }
                    return session.queryValues("SELECT 2").next()[0];
                });
            }
        };
        var answers =
                Stream.generate(() -> new FutureTask<>(query)).limit(crowd).toList();
        answers.forEach(Thread::startVirtualThread);
        gathered.await();
        runOutOfMemory();
        evicted.complete(true);

        int placesAndSpare = EngineWorkers.PLACES_FOR_RETRIES + 1;
        await().atMost(Duration.ofMinutes(2))
                .until(() -> workers.retries.count() == crowd && returned.get() >= placesAndSpare);
        assertThat(returned).hasValue(placesAndSpare);
        mayEnd.complete(true);
        assertThat(answers)
                .allSatisfy(answer ->
                        assertThat(answer).succeedsWithin(Duration.ofMinutes(2)).isEqualTo(2));
    }

    @Test
    void whatEarlierQueriesFreedDoesNotCountAgainstTheCap() {
        workers.close();
        workers = new EngineWorkers(
                folder.resolve("workers"),
                new WorkerOptions(4 * MEMORY_BYTES, 8, Duration.ofMinutes(10), false, List.of()),
                Thread::startVirtualThread,
                new SimpleMeterRegistry(),
                "test");
        RowBatch large = RowBatches.of(List.of("VARCHAR"), Collections.nCopies(40, new Object[] {"x".repeat(100_000)}));
        var scan = new RowScan(
                List.of("body"),
                List.of("VARCHAR"),
                Collections.nCopies(8, () -> List.of(large).iterator()));

        for (int run = 0; run < 12; run++) {
            try (WorkerSession session = workers.session()) {
                assertThat(Iterators.size(session.queryValues("SELECT body || 'y' FROM " + session.scan(scan))))
                        .isEqualTo(320);
            }
        }
    }

    @Test
    void aRowThatCouldFillTheNodesHeapIsRefused() {
        workers.close();
        workers = workersIn(folder, 4 * MEMORY_BYTES, Duration.ofMinutes(10));

        assertFails("54000", () -> value("SELECT repeat('x', 17000000)"));
    }

    @Test
    void aQueryWhoseWorkerDiesRunsOnceMoreAloneAndNoMore() {
        var runs = new AtomicInteger();
        try (WorkerSession session = workers.session()) {
            assertFails(
                    "53200",
                    () -> session.isolating(() -> {
                        runs.incrementAndGet();
                        session.queryValues("SELECT 1");
                        processes().forEach(ProcessHandle::destroyForcibly);
                        return session.queryValues(ENDLESS);
                    }));
        }
        assertThat(runs).hasValue(2);
        assertThat(value("SELECT 1")).isEqualTo(1);
    }

    @Test
    void aQueryThatLosesTheSharedWorkerIsAnsweredByTheSpare() {
        var isFirst = new AtomicBoolean(true);
        try (WorkerSession session = workers.session()) {
            Object sum = session.isolating(() -> {
                session.load("given", RowBatches.of(List.of("INTEGER"), List.<Object[]>of(new Object[] {7})));
                session.queryValues("SELECT 1");
                if (isFirst.getAndSet(false)) {
                    ProcessHandle shared = processes().getFirst();
                    shared.destroyForcibly();
                    awaitEnd(shared);
                }
                return session.queryValues("SELECT sum(p0)::INTEGER FROM given").next()[0];
            });
            assertThat(sum).isEqualTo(7);
        }
    }

    @Test
    void aCancelEndsAWorkerThatCannotBeInterrupted() throws Exception {
        try (WorkerSession session = workers.session()) {
            session.queryValues("SELECT 1");
            ProcessHandle frozen = processes().getFirst();
            signal("STOP", frozen);
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(session::cancel);

            assertFails("57014", () -> session.queryValues(ENDLESS + " AND '" + "x".repeat(1 << 20) + "' <> ''"));
            awaitEnd(frozen);
        }
        assertThat(value("SELECT 1")).isEqualTo(1);
    }

    @Test
    void aCancelSparesAWorkerThatIsSlowToStart() throws Exception {
        ProcessHandle slow;
        try (WorkerSession session = workers.session()) {
            var query = CompletableFuture.runAsync(() -> assertFails("57014", () -> session.queryValues(ENDLESS)));
            slow = await().pollInterval(Duration.ofMillis(1))
                    .until(this::processes, found -> !found.isEmpty())
                    .getFirst();
            signal("STOP", slow);
            session.cancel();
            query.join();
        }

        assertThat(slow.onExit()).failsWithin(Duration.ofSeconds(2));
        signal("CONT", slow);
        assertThat(value("SELECT 1")).isEqualTo(1);
    }

    private static void signal(String name, ProcessHandle worker) throws Exception {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + worker.pid())
                .start()
                .waitFor();
    }

    @Test
    void aWorkerStartsOnDemandAndEndsWhenIdle() {
        workers.close();
        workers = workersIn(folder, MEMORY_BYTES, Duration.ofMillis(50));
        ProcessHandle worker;
        try (WorkerSession session = workers.session()) {
            assertThat(processes()).isEmpty();
            session.queryValues("SELECT 1");
            worker = processes().getFirst();
        }
        awaitEnd(worker);
        assertThat(value("SELECT 2")).isEqualTo(2);
    }

    @Test
    void aBusyWorkerEndsWhenItsNodeIsKilled() throws Exception {
        Process node = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        BusyNode.class.getName(),
                        folder.toString())
                .start();
        try {
            assertThat(node.inputReader(StandardCharsets.UTF_8).lines().anyMatch("busy"::equals))
                    .isTrue();
            ProcessHandle worker = processes().getFirst();
            node.destroyForcibly();

            // An orphan that nobody reaps keeps its id, but has no command.
            while (worker.info().command().isPresent()) {
                Thread.sleep(10);
            }
        } finally {
            node.destroyForcibly();
        }
    }

    static final class BusyNode {
        private BusyNode() {}

        static void main(String[] arguments) {
            WorkerSession session = workersIn(Path.of(arguments[0]), MEMORY_BYTES, Duration.ofMinutes(10))
                    .session();
            session.queryValues("SELECT 1");
            System.out.println("busy");
            session.queryValues(ENDLESS);
        }
    }
}
