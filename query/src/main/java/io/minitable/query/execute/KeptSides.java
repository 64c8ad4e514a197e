package io.minitable.query.execute;

import com.google.common.base.Ticker;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Read;
import io.minitable.planner.Side;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.rpc.memory.LruCache;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.tree.Table;
import io.minitable.vector.scan.Lifetime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Keeps the sides that were made of dimension tables, and uses them again for as long as those have not changed. A gateway
 * has one.
 *
 * <p>The sides of a query that read the source must be of one moment. So they are used again all together or not at all,
 * and only if the query reads nothing else of the source.
 */
final class KeptSides {
    /** About what the plans in a key take. */
    private static final int KEY_BYTES = 32 << 10;

    private final LruCache<List<JoinedPlan>, Kept> kept;
    private final Map<List<JoinedPlan>, CompletableFuture<Boolean>> underWay = new ConcurrentHashMap<>();
    private final Counter reused;
    private final Counter computed;

    /** Says what a table holds. While two answers are equal, so are its rows. */
    interface Versions {
        /** Whether the query reads the source as it is now, and not as it was at some earlier time. */
        boolean isSourceCurrent();

        /** As it is now. */
        Object ofSource(Table.Stored table);

        /** Of its sample of 100%, at the query's watermark. */
        Object ofSample(Table.Stored table);
    }

    /** It is steady once a query has found its tables unchanged. */
    private record Kept(Map<Origin, Object> versions, List<Broadcast> rows, AtomicBoolean isSteady) {}

    private record Origin(Table.Stored table, boolean isSource) {}

    KeptSides(long maxBytes, CacheBudget budget, MeterRegistry meters, Ticker clock) {
        this.kept = new LruCache<>(
                new LruCache.Limits(maxBytes, Lifetime.OF_SIDES),
                entry -> KEY_BYTES
                        + entry.rows.stream().mapToLong(Broadcast::bytes).sum(),
                budget,
                clock::read);
        this.reused = counter("reused", meters);
        this.computed = counter("computed", meters);
    }

    private static Counter counter(String outcome, MeterRegistry meters) {
        return Counter.builder("minitable.gateway.dimensions")
                .tag("outcome", outcome)
                .description("Times that a query's dimensions were found unchanged, or were read")
                .register(meters);
    }

    /** The rows of those of the plan's sides that can be kept, by name. */
    Map<String, Broadcast> rows(
            JoinedPlan plan, Versions versions, Function<Side, Broadcast> computer, Cancellation cancellation) {
        Map<String, Broadcast> rows = new HashMap<>();
        var query = new Query(versions, computer, cancellation);
        keptTogether(plan, versions).forEach(sides -> name(sides, query.find(keyOf(sides), sides), rows));
        return rows;
    }

    /** The same rows without a wait, if all are kept and steady. Their tables are asked meanwhile whether they have changed. */
    Optional<Guess> guess(JoinedPlan plan, Versions versions, Cancellation cancellation) {
        Map<String, Broadcast> rows = new HashMap<>();
        List<Supplier<Boolean>> checks = new ArrayList<>();
        for (List<Side> sides : keptTogether(plan, versions)) {
            List<JoinedPlan> key = keyOf(sides);
            Kept entry = kept.find(key);
            if (entry == null || !entry.isSteady.get()) {
                return Optional.empty();
            }
            name(sides, entry.rows, rows);
            checks.add(() -> confirms(entry, versionsOf(key, versions)));
        }
        return checks.isEmpty()
                ? Optional.empty()
                : Optional.of(new Guess(
                        rows,
                        checks.stream()
                                .map(check -> CompletableFuture.supplyAsync(check, Thread::startVirtualThread))
                                .toList(),
                        cancellation));
    }

    /** Rows that are probably still those of their tables. */
    record Guess(Map<String, Broadcast> rows, List<CompletableFuture<Boolean>> checks, Cancellation cancellation) {
        /** Does work with the rows. If it gives false, a table has changed: the work must be dropped, and its failure means nothing. */
        boolean provesRightAfter(Consumer<Map<String, Broadcast>> work) {
            try {
                work.accept(rows);
            } catch (MinitableException failure) {
                if (isRight()) {
                    throw failure;
                }
            }
            return isRight();
        }

        /** It awaits every check, so that none runs beside the query's next reads. */
        private boolean isRight() {
            return !checks.stream().map(cancellation::await).toList().contains(false);
        }
    }

    private boolean confirms(Kept entry, Map<Origin, Object> now) {
        boolean isUnchanged = entry.versions.equals(now);
        entry.isSteady.set(isUnchanged);
        reused.increment(isUnchanged ? 1 : 0);
        return isUnchanged;
    }

    /** The sides that can be kept, with a list for each entry. */
    private static List<List<Side>> keptTogether(JoinedPlan plan, Versions versions) {
        if (plan.sides().isEmpty()) {
            return List.of();
        }
        Map<Boolean, List<Side>> bySource = plan.allSides().stream()
                .filter(Side::isOfDimensions)
                .collect(Collectors.partitioningBy(side -> sourceReads(side.plan()) > 0));
        List<Side> ofSource = bySource.getOrDefault(true, List.of());
        List<List<Side>> entries = new ArrayList<>();
        if (!ofSource.isEmpty()
                && versions.isSourceCurrent()
                && ofSource.stream().mapToLong(side -> sourceReads(side.plan())).sum() == sourceReads(plan)) {
            entries.add(ofSource);
        }
        bySource.getOrDefault(false, List.of()).forEach(side -> entries.add(List.of(side)));
        return entries;
    }

    private static List<JoinedPlan> keyOf(List<Side> sides) {
        return sides.stream().map(Side::plan).toList();
    }

    private static void name(List<Side> sides, List<Broadcast> rows, Map<String, Broadcast> byName) {
        for (int i = 0; i < sides.size(); i++) {
            byName.put(sides.get(i).name(), rows.get(i));
        }
    }

    private static long sourceReads(JoinedPlan plan) {
        return plan.allReads().stream().filter(KeptSides::isOfSource).count();
    }

    private static boolean isOfSource(Read read) {
        return read instanceof Read.Rows || (read instanceof Read.Partial partial && partial.rate() == null);
    }

    private final class Query {
        private final Versions versions;
        private final Function<Side, Broadcast> computer;
        private final Cancellation cancellation;

        Query(Versions versions, Function<Side, Broadcast> computer, Cancellation cancellation) {
            this.versions = versions;
            this.computer = computer;
            this.cancellation = cancellation;
        }

        /** A query that finds another at the same work waits for it, once, in the hope of sharing its result. */
        private List<Broadcast> find(List<JoinedPlan> key, List<Side> sides) {
            var mine = new CompletableFuture<Boolean>();
            try {
                for (boolean hasWaited = false; ; hasWaited = true) {
                    // An entry that is older than all the answers held just before the first of them.
                    Kept entry = kept.find(key);
                    Map<Origin, Object> now = versionsOf(key, versions);
                    if (entry != null && confirms(entry, now)) {
                        return entry.rows;
                    }
                    CompletableFuture<Boolean> other = underWay.putIfAbsent(key, mine);
                    if (other == null || hasWaited) {
                        return compute(key, sides, now);
                    }
                    boolean _ = cancellation.await(other);
                }
            } finally {
                underWay.remove(key, mine);
                mine.complete(true);
            }
        }

        /** Rows that changed while they were read are right for this query, and not known to be for any other. */
        private List<Broadcast> compute(List<JoinedPlan> key, List<Side> sides, Map<Origin, Object> before) {
            computed.increment();
            List<Broadcast> made = sides.stream().map(computer).toList();
            if (before.keySet().stream().noneMatch(Origin::isSource)
                    || versionsOf(key, versions).equals(before)) {
                kept.put(key, new Kept(before, made, new AtomicBoolean()));
            }
            return made;
        }
    }

    private static Map<Origin, Object> versionsOf(List<JoinedPlan> plans, Versions versions) {
        return plans.stream()
                .flatMap(plan -> plan.allReads().stream())
                .map(read -> new Origin(
                        read instanceof Read.Rows whole ? whole.table() : ((Read.Partial) read).table(),
                        isOfSource(read)))
                .distinct()
                .collect(Collectors.toMap(
                        origin -> origin,
                        origin -> origin.isSource ? versions.ofSource(origin.table) : versions.ofSample(origin.table)));
    }
}
