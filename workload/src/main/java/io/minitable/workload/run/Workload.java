package io.minitable.workload.run;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.SqlState;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.history.Event.Estimate;
import io.minitable.workload.history.Event.Keys;
import io.minitable.workload.history.Recorder;
import io.minitable.workload.report.Measurements;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The built-in workload: one table of crawled pages, whose whole history is recorded for the checker. */
public final class Workload implements Phases {
    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(10);
    private static final int VERIFYING_READERS = 4;
    private static final int PROBED_ROWS = 500;

    private final Target target;
    private final Plan plan;
    private final Path historyDir;
    private final Crawl crawl;
    private final Churn churn;

    public Workload(Target target, Plan plan, Path historyDir) {
        plan.validate();
        this.target = target;
        this.plan = plan;
        this.historyDir = historyDir;
        this.crawl = new Crawl(plan.seed, plan.rows, plan.parts, plan.scattered);
        this.churn = new Churn(plan, crawl);
    }

    /** Makes the table and its samples. Of several parts, one does this before any loads. */
    @Override
    public void create() throws SQLException {
        try (Connection connection = target.connect(SETUP_TIMEOUT);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE %s (%s) WITH (tablet_splits = '{%s}', shard_splits = '{%s}')"
                    .formatted(
                            plan.table,
                            Crawl.COLUMNS + (plan.siteSamples.isEmpty() ? "" : ", " + Crawl.SITE_COLUMN),
                            String.join(",", crawl.splitKeys(plan.tablets)),
                            String.join(",", crawl.splitKeys(plan.shards))));
            for (SampleName sample : plan.allSamples()) {
                statement.execute(sample.creation(plan.table));
            }
        }
        awaitFreshSamples();
    }

    /** Writes this part's share of the first rows, and waits for the samples to catch up. */
    @Override
    public void load() throws SQLException {
        Measurements load = new Measurements();
        Crew crew = new Crew();
        for (int i = 0; i < plan.clients; i++) {
            crew.start(Crew.PLATFORM_THREAD, () -> {
                try (Crawler crawler = new Crawler(target, plan, historyDir, load)) {
                    churn.load(crawler);
                }
            });
        }
        crew.await();
        if (load.counted(Measurements.FAILED_WRITES) > 0) {
            throw SqlState.UNAVAILABLE.error("the load failed: " + load.counts());
        }
        awaitFreshSamples();
    }

    /** Waits until all the plan's samples are ready, and an answer from each is less than two seconds old. */
    public void awaitFreshSamples() throws SQLException {
        Instant deadline = Instant.now().plus(SETUP_TIMEOUT);
        while (true) {
            try (SampleReader reader = new SampleReader(target, plan, "off", SETUP_TIMEOUT)) {
                for (SampleName sample : plan.allSamples()) {
                    if (reader.list(sample, new Keys("~", "")).stamp().ageMillis() >= 2_000) {
                        throw new SQLException("the " + sample.rate() + " sample does not catch up", "72000");
                    }
                }
                return;
            } catch (SQLException notYet) {
                if (!List.of("55000", "72000", "57P03").contains(notYet.getSQLState())
                        || Instant.now().isAfter(deadline)) {
                    throw notYet;
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
        }
    }

    /** Starts the writers and the analysts. They go on until the run is closed. */
    public Run start() throws IOException {
        return startAt(Instant.EPOCH);
    }

    @Override
    public Run startAt(Instant date) throws IOException {
        Measurements measurements = new Measurements();
        Recorder recorder = new Recorder(historyDir, plan.coverage());
        Analysts analysts = new Analysts(target, plan, measurements);
        List<Crawler> crawlers = new ArrayList<>();
        for (int i = 0; plan.mutationsPerSecond > 0 && i < plan.clients; i++) {
            crawlers.add(new Crawler(target, plan, historyDir, measurements));
        }
        List<Keys> probedRanges = Verification.ranges(plan, crawl, PROBED_ROWS, 1);
        Run run = new Run(target, historyDir, measurements, date);
        run.closeLast(recorder::close);
        run.closeLast(analysts);
        for (Crawler crawler : crawlers) {
            run.start(Crew.PLATFORM_THREAD, () -> {
                try (crawler) {
                    churn.run(crawler, run.schedule());
                }
            });
        }
        analysts.start(run, analyst -> {
            Dashboard dashboard = new Dashboard(plan.seed * 1_000_003 + analyst);
            return due -> dashboard.panels(due).stream()
                    .<Analysts.Question>map(panel -> (reader, rate) -> {
                        Estimate answer = reader.estimate(panel, rate);
                        recorder.record(answer);
                        return answer.stamp();
                    })
                    .toList();
        });
        if (plan.probeMillis > 0) {
            run.start(Crew.PLATFORM_THREAD, () -> analysts.probe(probedRanges, recorder, run.schedule()));
        }
        return run;
    }

    /** Reads this part's share of the table and the samples into the history. */
    @Override
    public void verify() throws SQLException {
        awaitFreshSamples();
        List<Keys> ranges = Verification.ranges(plan, crawl, Verification.ROWS_A_RANGE, VERIFYING_READERS);
        Verification verification = new Verification(target, plan, historyDir);
        Crew crew = new Crew();
        for (List<Keys> share : Lists.partition(ranges, ranges.size() / VERIFYING_READERS)) {
            crew.start(Crew.PLATFORM_THREAD, () -> verification.read(share));
        }
        crew.await();
    }
}
