package io.minitable.workload.run;

import com.google.common.base.Ascii;
import io.minitable.core.Rate;
import io.minitable.workload.history.Event;
import io.minitable.workload.history.Recorder;
import io.minitable.workload.report.Measurements;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The readers of a run: analysts spread evenly over the samples, and a probe that lists rows for the checker. */
final class Analysts implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Analysts.class);
    private static final Executor THREADS = Thread::startVirtualThread;

    /** What an answer states after a break in the cluster's clock. It is stale, and so a miss. */
    private static final Duration UNKNOWN_AGE = Duration.ofDays(36_500);

    private static final int REASON_LENGTH = 90;

    private final Plan plan;
    private final Measurements measurements;
    private final List<ReaderPool> pools;
    private final ReaderPool probes;
    private final AnswerAges ages = new AnswerAges();
    private final Set<String> kindsOfErrorSeen = ConcurrentHashMap.newKeySet();

    /** One panel of one refresh. A null rate is the automatic one. */
    interface Question {
        Event.Stamp ask(SampleReader reader, @Nullable Rate rate) throws SQLException;
    }

    /** One analyst's panels. */
    interface Questions {
        List<Question> dueAt(long micros);
    }

    Analysts(Target target, Plan plan, Measurements measurements) {
        this.plan = plan;
        this.measurements = measurements;
        this.pools = IntStream.range(0, plan.samples.size())
                .mapToObj(pool -> new ReaderPool(target, plan, plan.settingOf(rateOf(pool))))
                .toList();
        this.probes = new ReaderPool(target, plan, "off");
    }

    private @Nullable Rate rateOf(int pool) {
        return plan.autoError != null || plan.best ? null : plan.samples.get(pool);
    }

    /** Whether the query was refused because its estimate would mislead, or miss {@code minitable.max_error}. */
    static boolean isBiased(SQLException failed) {
        return "0A000".equals(failed.getSQLState());
    }

    /** Starts this part's analysts, given the panels of each by its number. */
    void start(Run run, IntFunction<Questions> dashboards) {
        IntStream.iterate(plan.part, analyst -> analyst < plan.analysts, analyst -> analyst + plan.parts)
                .forEach(analyst -> run.start(
                        Thread.ofVirtual(),
                        () -> refreshDashboard(analyst, dashboards.apply(analyst), run.schedule())));
    }

    /** Refreshes one analyst's dashboard until the schedule ends. A slow refresh does not put off the next one's clock. */
    private void refreshDashboard(int analyst, Questions dashboard, Schedule schedule) {
        int sample = analyst % pools.size();
        long intervalMicros = plan.refreshSeconds * 1_000_000L;
        // At a random point of its slot: even spacing would meet the tablets' tick at the same phase every time.
        double place = (analyst + ThreadLocalRandom.current().nextDouble()) / plan.analysts;
        long offsetMicros = (long) (place * (plan.burst ? 1_000_000 : intervalMicros));
        for (long next = schedule.startMicros() + offsetMicros; schedule.awaitTurn(next); next += intervalMicros) {
            long due = next;
            CompletableFuture.allOf(dashboard.dueAt(due).stream()
                            .map(panel -> CompletableFuture.runAsync(() -> refreshPanel(panel, sample, due), THREADS))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
            long end = Recorder.nowMicros();
            measurements.record(Measurements.DASHBOARD, end, end - due);
        }
    }

    private void refreshPanel(Question panel, int sample, long dueMicros) {
        Rate rate = rateOf(sample);
        try {
            Event.Stamp stamp = pools.get(sample).use(reader -> panel.ask(reader, rate));
            if (stamp.ageMillis() < UNKNOWN_AGE.toMillis()) {
                measurements.record(Measurements.ANSWER_AGE + stamp.origin(), stamp.end(), ages.ageMicros(stamp));
            } else {
                measurements.count("answers of unknown age", 1);
            }
            measurements.record(Measurements.PANEL + stamp.origin(), stamp.end(), stamp.end() - dueMicros);
            measurements.count(Measurements.MISSED_ANSWERS, stamp.stale() ? 1 : 0);
            if (rate == null) {
                measurements.count(Measurements.CHOSEN + stamp.origin(), 1);
            }
        } catch (SQLException failed) {
            measurements.count(isBiased(failed) ? Measurements.BIASED_ANSWERS : Measurements.MISSED_ANSWERS, 1);
            countError("panel", failed);
            if (isBiased(failed)) {
                measurements.count("refused: " + reasonOf(failed), 1);
            }
        }
    }

    /** The first line of the message without its numbers and the cell that it names, so that refusals of one kind are counted together. */
    private static String reasonOf(SQLException refusal) {
        String line = String.valueOf(refusal.getMessage()).lines().findFirst().orElse("");
        return Ascii.truncate(
                line.replace("ERROR: ", "").replaceFirst("; .* misses.*", "").replaceAll("\\d[\\d.]*", "N"),
                REASON_LENGTH,
                "...");
    }

    /** Lists a random range of this part's keys in every ready sample, taking turns with the other parts. */
    void probe(List<Event.Keys> probedRanges, Recorder recorder, Schedule schedule) {
        long pauseMicros = plan.probeMillis * 1_000L;
        for (long due = schedule.startMicros() + pauseMicros * (plan.part + 1);
                schedule.awaitTurn(due);
                due = Recorder.nowMicros() + pauseMicros * plan.parts) {
            Event.Keys keys = probedRanges.get(ThreadLocalRandom.current().nextInt(probedRanges.size()));
            try {
                probes.use(reader -> reader.listTogether(reader.readySamples(), keys))
                        .forEach(recorder::record);
            } catch (SQLException failed) {
                countError("probe", failed);
            }
        }
    }

    private void countError(String what, SQLException error) {
        String kind = what + " error " + error.getSQLState();
        if (kindsOfErrorSeen.add(kind)) {
            LOG.warn("First {}: {}", kind, error.getMessage());
        }
        measurements.count(kind, 1);
    }

    @Override
    public void close() throws IOException {
        try (probes) {
            for (ReaderPool pool : pools) {
                pool.close();
            }
        } catch (SQLException failed) {
            throw new IOException(failed);
        }
    }
}
