package io.minitable.workload.run;

import io.minitable.client.MinitableClient;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.engine.Folders;
import io.minitable.workload.corpus.Corpus;
import io.minitable.workload.corpus.Evidence;
import io.minitable.workload.corpus.Judge;
import io.minitable.workload.corpus.Oracle;
import io.minitable.workload.corpus.SourceJudge;
import io.minitable.workload.servers.PostgresServer;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Has a {@link Judge} give the answers that runs of a folder of dashboards have recorded. */
final class CorpusCheck {
    private static final Duration COPY_TIMEOUT = Duration.ofHours(2);
    private static final int COPIES_AT_ONCE = 6;
    private static final int CHECKS_AT_ONCE = 4;

    private final Target target;
    private final Corpus corpus;
    private final Rate keysWithin;
    private final AtomicInteger checked = new AtomicInteger();
    private final AtomicInteger failed = new AtomicInteger();
    private final AtomicInteger wrong = new AtomicInteger();

    /** @param keysWithin the sample that holds every key of the large tables */
    CorpusCheck(Target target, Corpus corpus, Rate keysWithin) {
        this.target = target;
        this.corpus = corpus;
        this.keysWithin = keysWithin;
    }

    /** Fails if any answer differs. */
    void askPostgres(Evidence evidence, Path postgresBin, int port) throws IOException, SQLException {
        Path folder = Files.createTempDirectory("minitable-oracle-");
        PostgresServer.prepare(folder);
        PostgresServer server = new PostgresServer(postgresBin, folder.resolve("data"), port);
        try (MinitableClient client = target.newClient()) {
            server.initialize("C.UTF-8");
            server.start(List.of(
                    "fsync = off",
                    "jit = off",
                    "work_mem = 256MB",
                    "max_worker_processes = 32",
                    "max_parallel_workers = 32",
                    "max_parallel_workers_per_gather = 6"));
            Oracle oracle = new Oracle(server);
            load(oracle, client, evidence);
            try (Connection connection = server.connect()) {
                Sql.execute(connection, "ANALYZE");
            }
            checkAll(oracle, evidence);
        } finally {
            server.stop();
            Folders.delete(folder);
        }
    }

    /** Fails if any answer differs, or the source cannot give it. */
    void askSource(Evidence evidence) {
        try (MinitableClient client = target.newClient()) {
            checkAll(new SourceJudge(corpus, client, () -> target.connect(COPY_TIMEOUT)), evidence);
        }
    }

    private void checkAll(Judge judge, Evidence evidence) {
        Queue<Evidence.Answer> unchecked = new ConcurrentLinkedQueue<>(evidence.answers());
        Crew checkers = new Crew();
        for (int i = 0; i < CHECKS_AT_ONCE; i++) {
            checkers.start(Crew.PLATFORM_THREAD, () -> check(judge, unchecked));
        }
        checkers.await();
        System.out.println(checked + " answers were checked, and " + wrong + " were wrong");
        int extrapolated = evidence.answers().size() - checked.get() - failed.get();
        if (extrapolated > 0) {
            System.out.println(extrapolated + " more have an estimate of distinct values, which no exact query gives");
        }
        if (wrong.get() > 0) {
            throw SqlState.DATA_CORRUPTED.error("some answers differ from the exact ones");
        }
        if (failed.get() > 0) {
            throw SqlState.UNAVAILABLE.error(failed + " exact queries failed");
        }
    }

    private void load(Oracle oracle, MinitableClient client, Evidence evidence) throws SQLException {
        Crew loaders = new Crew();
        try (Connection connection = target.connect(COPY_TIMEOUT)) {
            for (Corpus.Table table : corpus.tables()) {
                TableSchema schema = client.table(table.name()).schema();
                oracle.create(table, schema, evidence.replaced());
                for (String part : table.dimension()
                        ? List.of("true")
                        : Oracle.parts(table.name(), schema, keysWithin, COPIES_AT_ONCE, connection)) {
                    loaders.start(Crew.PLATFORM_THREAD, () -> {
                        try (Connection source = target.connect(COPY_TIMEOUT)) {
                            oracle.copy(table.name(), part, source);
                        }
                    });
                }
            }
        }
        loaders.await();
    }

    private void check(Judge judge, Queue<Evidence.Answer> unchecked) {
        for (Evidence.Answer answer = unchecked.poll(); answer != null; answer = unchecked.poll()) {
            String query = judge.queryFor(answer).orElse(null);
            if (query == null) {
                continue;
            }
            try {
                String fault = judge.fault(answer, query).orElse(null);
                checked.incrementAndGet();
                if (fault != null) {
                    wrong.incrementAndGet();
                    System.out.println(answer.panel() + " at " + answer.watermark() + " had " + fault + "\n" + query);
                }
            } catch (SQLException failure) {
                failed.incrementAndGet();
                System.out.println(answer.panel() + " could not be checked: " + failure.getMessage());
            }
        }
    }
}
