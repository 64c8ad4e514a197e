package io.minitable.workload.run;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.core.ArrayText;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.workload.corpus.Analyst;
import io.minitable.workload.corpus.Changes;
import io.minitable.workload.corpus.Corpus;
import io.minitable.workload.corpus.Evidence;
import io.minitable.workload.corpus.GeneratedRows;
import io.minitable.workload.history.Event.Stamp;
import io.minitable.workload.history.Recorder;
import io.minitable.workload.report.Measurements;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tables and panels of a folder, in place of the built-in ones. */
final class CorpusWorkload implements Phases {
    private static final Logger LOG = LoggerFactory.getLogger(CorpusWorkload.class);
    private static final Duration SETUP_TIMEOUT = Duration.ofHours(2);
    private static final int PLACES_FOR_SPLITS = 20;

    private final Target target;
    private final Plan plan;
    private final CorpusOptions options;
    private final Corpus corpus;
    private final Path historyDir;
    private final Duration length;
    private final Set<String> failuresSeen = ConcurrentHashMap.newKeySet();

    /** The sample that holds every key of the large tables, and whose answers PostgreSQL can therefore give. */
    private final Rate keysWithin;

    /** @param length how long a run will be, with its warm-up */
    CorpusWorkload(Target target, Plan plan, CorpusOptions options, Path historyDir, Duration length)
            throws IOException {
        plan.validate();
        if (plan.parts > 1 && options.postgres != null && options.postgresSample == null) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "several parts do not keep the replaced rows that --postgres needs",
                    "Use --postgres-sample or --ask-source.");
        }
        this.target = target;
        this.plan = plan;
        this.options = options;
        this.corpus = Corpus.read(options.folder);
        this.historyDir = Files.createDirectories(historyDir);
        this.length = length;
        this.keysWithin = options.onlySampledKeys ? Collections.max(plan.samples) : Rate.WHOLE;
    }

    private GeneratedRows generated(Connection connection, MinitableClient client, Corpus.Table table) {
        return new GeneratedRows(connection, client, table, plan.rows, keysWithin);
    }

    @Override
    public void create() throws SQLException {
        try (Connection connection = target.connect(SETUP_TIMEOUT);
                MinitableClient client = target.newClient()) {
            for (Corpus.Table table : corpus.tables()) {
                String create = table.create(table.name());
                if (!table.dimension()) {
                    long apart = Math.max(1, plan.rows / Math.max(PLACES_FOR_SPLITS, 3L * plan.shards));
                    List<Row> rows = generated(connection, client, table)
                            .numbered(
                                    LongStream.iterate(1, first -> first <= plan.rows, first -> first + apart)
                                            .boxed()
                                            .toList(),
                                    Math.min(apart, 500));
                    create += " WITH (tablet_splits = '{%s}', shard_splits = '{%s}')"
                            .formatted(splits(rows, plan.tablets), splits(rows, plan.shards));
                }
                Sql.execute(connection, create);
            }
        }
    }

    private static String splits(List<Row> inKeyOrder, int parts) {
        return IntStream.range(1, parts)
                .mapToObj(part -> inKeyOrder.get(inKeyOrder.size() * part / parts))
                .map(row -> ArrayText.format(row.key().values(row.schema().keyTypes()), Evidence::text)
                        .replace("'", "''"))
                .distinct()
                .collect(Collectors.joining(","));
    }

    /** The rows of a table that one statement loads. */
    private record Part(Corpus.Table table, long first, long last) {}

    /** Adds this part's rows. A lone part then makes the samples; one of several cannot tell when the others are done. */
    @Override
    public void load() throws SQLException {
        Queue<Part> parts = new ConcurrentLinkedQueue<>();
        long end = plan.rowsBefore(plan.part + 1);
        for (long first = plan.rowsBefore(plan.part) + 1; first <= end; first += GeneratedRows.ROWS_A_STATEMENT) {
            for (Corpus.Table table : corpus.tables()) {
                long last = Longs.min(table.rows(plan.rows), end, first + GeneratedRows.ROWS_A_STATEMENT - 1);
                if (first <= last) {
                    parts.add(new Part(table, first, last));
                }
            }
        }
        try (MinitableClient client = target.newClient()) {
            Crew crew = new Crew();
            for (int i = 0; i < plan.clients; i++) {
                crew.start(Crew.PLATFORM_THREAD, () -> {
                    try (Connection connection = target.connect(SETUP_TIMEOUT)) {
                        for (Part part = parts.poll(); part != null; part = parts.poll()) {
                            generated(connection, client, part.table).insert(part.table.name(), part.first, part.last);
                        }
                    }
                });
            }
            crew.await();
        }
        if (plan.parts == 1) {
            createSamples();
        }
    }

    private void createSamples() throws SQLException {
        try (Connection connection = target.connect(SETUP_TIMEOUT)) {
            Sql.execute(connection, "SET statement_timeout = 0");
            for (Corpus.Table table : corpus.tables()) {
                List<Rate> rates = !table.dimension()
                        ? plan.samples.stream().sorted().toList()
                        : options.sampleDimensions ? List.of(Rate.WHOLE) : List.of();
                for (Rate rate : rates) {
                    Stopwatch stopwatch = Stopwatch.createStarted();
                    Sql.execute(
                            connection,
                            "CALL minitable.create_sample('%s', '%s', wait => true)".formatted(table.name(), rate));
                    System.out.println("the " + rate + " sample of " + table.name() + " took " + stopwatch);
                }
            }
        }
    }

    @Override
    public Run startAt(Instant date) throws SQLException {
        double changesPerSecond = plan.rows * options.churnPercent / 100 / 60 / plan.parts;
        int count = (int) (changesPerSecond * length.toSeconds());
        MinitableClient client = target.newClient();
        List<Changes> churn = new ArrayList<>();
        try (Connection connection = target.connect(SETUP_TIMEOUT)) {
            for (Corpus.Table table : changesPerSecond > 0 ? corpus.largeTables() : List.<Corpus.Table>of()) {
                churn.add(new Changes(
                        corpus,
                        generated(connection, client, table),
                        count,
                        new Changes.Share(
                                plan.part,
                                plan.rowsBefore(plan.part) + 1,
                                plan.rowsBefore(plan.part + 1),
                                plan.rows + plan.inserted + plan.part * (count / 2L + 1) + 1),
                        new SplittableRandom()));
            }
        }
        Measurements measurements = new Measurements();
        Analysts analysts = new Analysts(target, plan, measurements);
        Queue<Evidence.Replaced> replaced = new ConcurrentLinkedQueue<>();
        Map<String, Candidate> answers = new ConcurrentHashMap<>();
        Run run = new Run(target, historyDir, measurements, date);
        run.closeLast(() -> new Evidence(
                        answers.values().stream().map(Candidate::answer).toList(), List.copyOf(replaced))
                .save(historyDir));
        run.closeLast(client::close);
        run.closeLast(analysts);
        LongFunction<Instant> clock = micros -> corpus.end()
                .plusSeconds(options.elapsedSeconds)
                .plus(micros - run.schedule().startMicros(), ChronoUnit.MICROS);
        for (Changes changes : churn) {
            run.start(Crew.PLATFORM_THREAD, () -> write(changes, changesPerSecond, clock, run, replaced));
        }
        analysts.start(run, number -> {
            Analyst analyst = new Analyst(corpus, plan.seed * 1_000_003 + number);
            return due -> analyst.refresh(clock.apply(due)).stream()
                    .<Analysts.Question>map(statement -> (reader, rate) -> ask(statement, reader, rate, answers, run))
                    .toList();
        });
        return run;
    }

    /** Of a panel's answers, the one with the lowest lot is checked. */
    private record Candidate(long lot, Evidence.Answer answer) {}

    private Stamp ask(
            Analyst.Statement statement,
            SampleReader reader,
            @Nullable Rate rate,
            Map<String, Candidate> answers,
            Run run)
            throws SQLException {
        List<List<@Nullable String>> rows = new ArrayList<>();
        Stamp stamp;
        long start = Recorder.nowMicros();
        try {
            stamp = reader.read(statement.sql(), rate, rows, Evidence::cells);
        } catch (SQLException failed) {
            String failure = failed.getSQLState() + ", " + statement.panel() + ", " + plan.settingOf(rate);
            long end = Recorder.nowMicros();
            run.measurements().record("  failed with " + failure + ":", end, end - start);
            if (failuresSeen.add(failure)) {
                LOG.warn("First {}: {}", failure, failed.getMessage());
            }
            throw failed;
        }
        Rate read = Rate.parse(stamp.percentOfKeys() + "%");
        if (read.compareTo(keysWithin) >= 0 || read.equals(options.postgresSample)) {
            run.measurements()
                    .record(
                            "  at " + stamp.origin() + ", " + statement.panel() + ":",
                            stamp.end(),
                            stamp.end() - stamp.start());
            answers.merge(
                    statement.panel() + " at " + stamp.origin(),
                    new Candidate(
                            ThreadLocalRandom.current().nextLong(),
                            new Evidence.Answer(
                                    statement.panel(),
                                    statement.sql(),
                                    Evidence.scaleOf(read),
                                    stamp.watermark(),
                                    rows)),
                    (one, other) -> one.lot < other.lot ? one : other);
        }
        return stamp;
    }

    private void write(
            Changes changes,
            double perSecond,
            LongFunction<Instant> clock,
            Run run,
            Queue<Evidence.Replaced> replaced) {
        Measurements measurements = run.measurements();
        for (int i = 0; i < changes.all().size(); i++) {
            long due = run.schedule().startMicros() + (long) (i * 1e6 / perSecond);
            if (!run.schedule().awaitTurn(due)) {
                return;
            }
            Changes.Change change = changes.all().get(i);
            changes.table().write(changes.write(change, clock.apply(due))).whenComplete((result, failure) -> {
                long end = Recorder.nowMicros();
                if (failure != null) {
                    measurements.count(Measurements.FAILED_WRITES, 1);
                    measurements.count(
                            "write error "
                                    + MinitableException.from(failure).state().code(),
                            1);
                    return;
                }
                measurements.record(Measurements.WRITE, end, end - due);
                if (result.applied() && change.before() != null && isForPostgres(change.before())) {
                    replaced.add(
                            Evidence.Replaced.of(changes.table().name(), change.before(), result.commitTimestamp()));
                }
            });
        }
    }

    private boolean isForPostgres(Row replaced) {
        return options.postgresSample == null
                ? plan.parts == 1
                : options.postgresSample.hashes().contains(replaced.key().hash());
    }

    @Override
    public void verify() throws IOException, SQLException {
        CorpusCheck check = new CorpusCheck(target, corpus, keysWithin, options);
        if (options.postgres != null) {
            check.askPostgres(Evidence.gather(historyDir), options.postgres);
        } else if (options.askSource) {
            check.askSource(Evidence.gather(historyDir));
        } else {
            System.out.println("No value was checked. Give --postgres or --ask-source for that.");
        }
    }
}
