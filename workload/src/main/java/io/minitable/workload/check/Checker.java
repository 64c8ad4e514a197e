package io.minitable.workload.check;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.minitable.workload.check.KeyHistory.Observation;
import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Event;
import io.minitable.workload.history.Event.Estimate;
import io.minitable.workload.history.Event.Listing;
import io.minitable.workload.history.Event.Outcome;
import io.minitable.workload.history.Event.Page;
import io.minitable.workload.history.Event.Seen;
import io.minitable.workload.history.Event.SourceRead;
import io.minitable.workload.history.Event.Write;
import io.minitable.workload.history.History;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers a history's events, and puts them through each check. */
public final class Checker {
    /** How far apart the dates of the machines that recorded a history may be. */
    private static final Duration CLOCK_MARGIN = Duration.ofSeconds(1);

    private static final Comparator<@Nullable Write> BY_DURATION =
            Comparator.comparingLong(write -> write == null ? -1 : write.end() - write.start());

    private final Verdict verdict = new Verdict();
    private final AtomicReference<@Nullable Write> slowestWrite = new AtomicReference<>();
    private final Map<String, KeyHistory> keys = new ConcurrentHashMap<>();
    private final Queue<SourceRead> sourceReads = new ConcurrentLinkedQueue<>();
    private final Queue<Listing> listings = new ConcurrentLinkedQueue<>();
    private final Queue<Estimate> estimates = new ConcurrentLinkedQueue<>();
    private final Map<Long, ClockedEvents> byClock = new ConcurrentHashMap<>();
    private final Interner<String> texts =
            Interners.newBuilder().concurrencyLevel(64).build();
    private final Scope scope;

    /** Which keys' writes the history has. */
    public enum Scope {
        WHOLE_TABLE,
        /** Those of some parts of a workload, which is enough for all their reads but panels. */
        OWN_KEYS
    }

    private Checker(Scope scope) {
        this.scope = scope;
    }

    public static Checker of(List<Path> dirs, Scope scope) throws IOException {
        Checker checker = new Checker(scope);
        History.read(dirs, checker::add);
        return checker;
    }

    /** Checks the whole history in a folder. */
    public static Verdict check(Path dir) throws IOException {
        return of(List.of(dir), Scope.WHOLE_TABLE).verdict();
    }

    /** Any thread may add events, in any order. */
    private void add(Event.Header header, Event event) {
        ClockedEvents clocked = byClock.computeIfAbsent(header.clock(), _ -> new ClockedEvents(0));
        switch (event) {
            case Write write -> addWrite(write, clocked);
            case SourceRead read -> sourceReads.add(read);
            case Event.SampleRead read -> addSampleRead(header, read, clocked);
            case Event.Header _ -> {}
        }
    }

    private void addWrite(Write recorded, ClockedEvents clocked) {
        KeyHistory history = keys.computeIfAbsent(recorded.key(), KeyHistory::new);
        Write write = compact(recorded, history.key);
        slowestWrite.accumulateAndGet(write, BinaryOperator.maxBy(BY_DURATION));
        history.add(write);
        verdict.count(write.outcome() == Outcome.UNKNOWN ? "writes of unknown outcome" : "writes", 1);
        if (write.outcome() == Outcome.APPLIED) {
            synchronized (clocked) {
                clocked.writes().add(write);
            }
        }
    }

    /** The same write, sharing its texts with others, since a history is held in memory. */
    private Write compact(Write write, String key) {
        Page page = write.page() == null ? null : compact(write.page());
        return new Write(key, write.operation(), page, write.outcome(), write.timestamp(), write.start(), write.end());
    }

    private Page compact(Page page) {
        return new Page(
                page.version(),
                texts.intern(page.host()),
                texts.intern(page.lang()),
                texts.intern(page.mime()),
                page.status(),
                page.bytes(),
                page.fetchedAt());
    }

    private void addSampleRead(Event.Header header, Event.SampleRead read, ClockedEvents clocked) {
        synchronized (clocked) {
            clocked.reads().add(read.stamp());
        }
        if (new BigDecimal(read.stamp().percentOfKeys())
                        .compareTo(new BigDecimal(header.coverage().percent()))
                > 0) {
            if (read.stamp().percent().equals(Event.Stamp.SOURCE)) {
                verdict.count("answers of the source checked for their times alone, as the history lacks keys", 1);
                return;
            }
            verdict.report(Fault.NOTHING_TO_CHECK, "%s is of a larger sample than the history covers", read.stamp());
        }
        if (read instanceof Listing listing) {
            listings.add(listing);
        } else if (read instanceof Estimate estimate && scope == Scope.WHOLE_TABLE) {
            estimates.add(estimate);
        } else {
            verdict.count("estimates left unchecked, as they cover other parts' keys", 1);
        }
    }

    /** Promise 4, for a run in which only sample servers failed: no write waited longer, whatever its outcome. */
    public Checker requireWritesWithin(Duration limit) {
        Write slowest = slowestWrite.get();
        if (slowest != null && slowest.end() - slowest.start() > limit.toNanos() / 1_000) {
            verdict.report(Fault.WRITES_STALLED, "%s took longer than %s", slowest, limit);
        }
        return this;
    }

    /** Runs the checks. Call it once, after the last event. */
    public Verdict verdict() {
        if (keys.isEmpty()
                || (sourceReads.isEmpty()
                        && byClock.values().stream()
                                .allMatch(each -> each.reads().isEmpty()))) {
            verdict.report(Fault.NOTHING_TO_CHECK, "the history needs both writes and reads");
        }
        Stream.concat(
                        sourceReads.stream().map(SourceRead::rows),
                        listings.stream().map(Listing::rows))
                .parallel()
                .forEach(rows -> rows.forEach(this::reveal));
        Model model = new Model(keys.values());
        checkSource(model);
        listings.parallelStream().forEach(new ListingCheck(model, verdict)::check);
        NestingCheck.check(listings, verdict);
        if (!estimates.isEmpty()) {
            List.copyOf(estimates).parallelStream()
                    .forEach(new EstimateCheck(new Versions(model.all()), verdict)::check);
        }
        checkTimes();
        return verdict;
    }

    private void reveal(Seen row) {
        KeyHistory history = keys.get(row.key());
        if (history != null) {
            history.reveal(row);
        }
    }

    private void checkSource(Model model) {
        sourceReads.parallelStream().forEach(read -> {
            model.match(
                    read.keys(),
                    _ -> true,
                    read.rows(),
                    verdict,
                    (history, row) -> history.observe(new Observation(row, read.start(), read.end())));
            verdict.count("source rows", read.rows().size());
        });
        model.all().parallelStream().forEach(history -> new SourceCheck(history, verdict).run());
    }

    private void checkTimes() {
        ClockedEvents together = new ClockedEvents(CLOCK_MARGIN.toNanos() / 1_000);
        for (ClockedEvents clocked : byClock.values()) {
            together.reads().addAll(clocked.reads());
            together.writes().addAll(clocked.writes());
        }
        Stream.concat(byClock.values().stream(), byClock.size() > 1 ? Stream.of(together) : Stream.empty())
                .forEach(events -> {
                    WatermarkCheck.check(events, verdict);
                    AgeCheck.check(events, verdict);
                });
        verdict.count("watermarks and ages", together.reads().size());
    }
}
