package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sampling;
import io.minitable.core.Settings;
import io.minitable.planner.Gathering;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Shards;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.scan.Lifetime;
import io.minitable.vector.scan.ShapeCache;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's {@link StandingResult}s, within a bound on their memory. Any thread may use it. */
public final class StandingResults {
    private static final Logger LOG = LoggerFactory.getLogger(StandingResults.class);

    /** Every shard's copy and the merged rows, with room to grow. */
    private static final int BYTES_FOR_A_VALUE = 24;

    private static final int BYTES_FOR_A_GROUP = 64;

    /** Less is sent and merged again in a few milliseconds. */
    private static final int LEAST_BYTES_KEPT_UP = 256 << 10;

    /** So that a few large builds finish, instead of many running out of memory together. */
    private final Semaphore largeBuilds = new Semaphore(2, true);

    private final Ticker clock;
    private final long maxBytes;
    private final ShapeCache<StandingResult> cache;
    private final MemoryAccount memory;
    private final Map<Outcome, Counter> answers = new EnumMap<>(Outcome.class);

    /** What a query has got of one shard. */
    enum Outcome {
        CHANGES,
        WHOLE,
        ROWS,
        /** What another query fetched while this one waited. */
        SHARED,
        /** Changes that were thrown away, since some replica has had other rows than the kept groups came from. */
        MISMATCHED
    }

    /** What reads must have in common, beside their form. Shards check that a baseline has the form of their query. */
    private record Scope(
            long tableId,
            Sampling by,
            @Nullable Rate rate,
            List<KeyRange> keys,
            @Nullable Gathering gathering,
            Fragment.@Nullable Top top) {}

    public StandingResults(MemoryAccount memory, Settings settings, MeterRegistry meters) {
        this(memory.cacheBytes(settings, "gateway.standing_memory", 5), memory, meters);
    }

    public StandingResults(long maxBytes, MemoryAccount memory, MeterRegistry meters) {
        this(maxBytes, memory, meters, Ticker.systemTicker());
    }

    /** The clock is that of the results' {@link Lifetime}s. */
    public StandingResults(long maxBytes, MemoryAccount memory, MeterRegistry meters, Ticker clock) {
        this.clock = clock;
        this.maxBytes = maxBytes;
        this.cache = new ShapeCache<>(maxBytes, memory.caches());
        this.memory = memory;
        Gauge.builder("minitable.gateway.standing.bytes", cache::sizeBytes)
                .description("Memory of the merged groups that are kept for repeated queries")
                .register(meters);
        FunctionCounter.builder("minitable.gateway.standing.evictions", cache, ShapeCache::evictions)
                .description("Standing results that were dropped, for room or because nobody asked for them")
                .register(meters);
        for (Outcome outcome : Outcome.values()) {
            answers.put(
                    outcome,
                    Counter.builder("minitable.gateway.standing.answers")
                            .tag("as", outcome.name().toLowerCase(Locale.ROOT))
                            .description(
                                    "Shards' answers to aggregates: as changes, whole, as rows that are not kept, shared with another query, or as changes to other rows than were kept")
                            .register(meters));
        }
    }

    /** Waits until no other query is updating the result of a read's shape. */
    Visit visit(Read.Partial read, Shards shards) {
        return new Visit(
                this, cache.claim(scopeOf(read), Shape.of(read.fragment()), StandingResult::new), read, shards);
    }

    /**
     * Updates each large result that was last fetched between two times ago, as long as that has cost less than building it did.
     *
     * @param latest gives a read's shards at the latest watermark
     */
    public void keepUp(Range<Duration> ages, Function<Read.Partial, Shards> latest) {
        for (ShapeCache<StandingResult>.Entry entry : cache.entriesOf(_ -> true)) {
            Optional<Read.Partial> due = entry.value()
                    .idleFetch(LEAST_BYTES_KEPT_UP)
                    .filter(fetch -> ages.contains(Duration.ofNanos(System.nanoTime() - fetch.endNanos())))
                    .map(StandingResult.Fetch::read);
            if (due.isPresent() && entry.isWorthUpkeep()) {
                try (var visit = new Visit(this, entry, due.get(), latest.apply(due.get()))) {
                    visit.keepUp();
                } catch (MinitableException failure) {
                    LOG.debug("An idle result was not updated", failure);
                }
            }
        }
    }

    /** Merges anew the results that are in use and near the end of their {@link Lifetime}, so that no query has to. */
    public void renewAging(Function<Read.Partial, Shards> latest) {
        for (ShapeCache<StandingResult>.Entry entry : cache.entriesOf(_ -> true)) {
            StandingResult.Copy old = entry.value().agingCopy().orElse(null);
            StandingResult.Fetch fetch = old == null ? null : old.latest;
            if (old != null && fetch != null && entry.isWorthUpkeep()) {
                try {
                    Visit.renew(this, entry, old, fetch.read(), latest.apply(fetch.read()));
                } catch (MinitableException failure) {
                    LOG.debug("An aging result was not renewed", failure);
                }
            }
        }
    }

    Lifetime newLifetime() {
        return new Lifetime(clock);
    }

    /** Whether the read would probably start from kept groups. */
    public boolean keeps(Read.Partial read) {
        ShapeCache<StandingResult>.Entry entry = cache.find(scopeOf(read), Shape.of(read.fragment()));
        return entry != null && entry.value().isKeptOrUnderWay();
    }

    public long sizeBytes() {
        return cache.sizeBytes();
    }

    private static Scope scopeOf(Read.Partial read) {
        return new Scope(
                read.table().id(),
                read.table().by(),
                read.rate(),
                read.ranges(),
                read.gathering(),
                read.fragment().top());
    }

    /** A shard that has more groups than this could not be kept, and sends rows, which can be spooled. */
    int maxGroups(Fragment fragment) {
        return Ints.saturatedCast(maxBytes
                / (BYTES_FOR_A_GROUP
                        + (long) BYTES_FOR_A_VALUE * fragment.results().size()));
    }

    /** No result may push all the others out. */
    boolean canKeep(long bytes) {
        return bytes <= maxBytes / 4 * 3;
    }

    MemoryAccount memory() {
        return memory;
    }

    Semaphore largeBuilds() {
        return largeBuilds;
    }

    void count(Outcome outcome, int shardCount) {
        requireNonNull(answers.get(outcome)).increment(shardCount);
    }
}
