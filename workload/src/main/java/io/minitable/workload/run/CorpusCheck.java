package io.minitable.workload.run;

import com.google.common.base.Stopwatch;
import io.minitable.client.MinitableClient;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.duckdb.Folders;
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
import org.jspecify.annotations.Nullable;

/** Has a {@link Judge} give the answers that runs of a folder of dashboards have recorded. */
final class CorpusCheck {
    private static final Duration COPY_TIMEOUT = Duration.ofHours(2);
    private static final int COPIES_AT_ONCE = 6;
    private static final int CHECKS_AT_ONCE = 4;

    private final Target target;
    private final Corpus corpus;
    private final Rate keysWithin;
    private final CorpusOptions options;
    private final AtomicInteger checked = new AtomicInteger();
    private final AtomicInteger failed = new AtomicInteger();
    private final AtomicInteger wrong = new AtomicInteger();

    /** @param keysWithin the sample that holds every key of the large tables */
    CorpusCheck(Target target, Corpus corpus, Rate keysWithin, CorpusOptions options) {
        this.options = options;
        this.target = target;
        this.corpus = corpus;
        this.keysWithin = keysWithin;
    }

    /** Fails if any answer differs. */
    void askPostgres(Evidence evidence, Path postgresBin) throws IOException, SQLException {
        Path folder = Files.createTempDirectory("minitable-oracle-");
        PostgresServer.prepare(folder);
        PostgresServer server = new PostgresServer(postgresBin, folder.resolve("data"), options.postgresPort);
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
            checkAll(oracle, answersFrom(options.postgresSample, evidence));
        } finally {
            server.stop();
            Folders.delete(folder);
        }
    }

    /** Fails if any answer differs, or the source cannot give it. */
    void askSource(Evidence evidence) {
        try (MinitableClient client = target.newClient()) {
            checkAll(new SourceJudge(corpus, client, () -> target.connect(COPY_TIMEOUT)), answersFrom(null, evidence));
        }
    }

    /** Those from a smaller sample, or else those from all the rows. */
    private List<Evidence.Answer> answersFrom(@Nullable Rate smaller, Evidence evidence) {
        return evidence.answers().stream()
                .filter(answer -> smaller == null
                        ? answer.scale() <= Evidence.scaleOf(keysWithin)
                        : answer.scale() == Evidence.scaleOf(smaller))
                .toList();
    }

    private record Question(Evidence.Answer answer, String query) {}

    private void checkAll(Judge judge, List<Evidence.Answer> answers) {
        Queue<Question> unchecked = new ConcurrentLinkedQueue<>();
        answers.forEach(
                answer -> judge.queryFor(answer).ifPresent(query -> unchecked.add(new Question(answer, query))));
        int questions = unchecked.size();
        Stopwatch time = Stopwatch.createStarted();
        Crew checkers = new Crew();
        for (int i = 0; i < CHECKS_AT_ONCE; i++) {
            checkers.start(Crew.PLATFORM_THREAD, () -> {
                for (Question next = unchecked.poll(); next != null && secondsLeft(time) > 0; next = unchecked.poll()) {
                    String outcome = check(judge, next, time);
                    System.out.printf(
                            "%d s, %d of %d: %s at %d %s%n",
                            time.elapsed().toSeconds(),
                            checked.get(),
                            questions,
                            next.answer.panel(),
                            next.answer.watermark(),
                            outcome);
                }
            });
        }
        checkers.await();
        System.out.println(checked + " answers were checked, and " + wrong + " were wrong");
        if (questions < answers.size()) {
            System.out.println(answers.size() - questions
                    + " more have an estimate of distinct values, which no exact query gives");
        }
        int late = questions - checked.get() - failed.get();
        if (wrong.get() > 0) {
            throw SqlState.DATA_CORRUPTED.error("some answers differ from the exact ones");
        }
        if (failed.get() + late > 0) {
            throw SqlState.UNAVAILABLE.error(
                    failed + " exact queries failed, and --check-seconds left no time for " + late);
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
                            oracle.copy(table.name(), table.dimension() ? null : options.postgresSample, part, source);
                        }
                    });
                }
            }
        }
        loaders.await();
    }

    private long secondsLeft(Stopwatch time) {
        return options.checkSeconds - time.elapsed().toSeconds();
    }

    /** Counts the outcome, and puts it into words. */
    private String check(Judge judge, Question question, Stopwatch time) {
        try {
            String fault = judge.fault(
                            question.answer, question.query, Duration.ofSeconds(Math.max(1, secondsLeft(time))))
                    .orElse(null);
            checked.incrementAndGet();
            if (fault == null) {
                return "is right";
            }
            wrong.incrementAndGet();
            return "had " + fault + "\n" + question.query;
        } catch (SQLException failure) {
            if (secondsLeft(time) > 0) {
                failed.incrementAndGet();
            }
            return "could not be checked: " + failure.getMessage();
        }
    }
}
