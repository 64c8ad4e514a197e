package io.minitable.query.execute;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.estimate.Findings;
import io.minitable.estimate.Survey;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain GenericPlan generic plans} of the sample queries that a gateway is asked again and again. Any thread may call.
 *
 * <p>Nothing is ever invalidated. The key has all that planning reads: the bound tree, in which tables, views, rights and the time zone
 * have had their effect; the settings; which tables have samples; and which are small enough to be read whole. So a plan outlasts the changes
 * to other tables, and holds no catalog.
 */
final class PlanCache {
    /** About what the key and the stages of a plan take, for each part of the bound expressions and each column of a scan. */
    private static final int BYTES_A_PART = 600;

    private static final int ENTRY_BYTES = 4 << 10;

    private static final int SEEN_SLOTS = 1 << 16;

    private final long maxPlanBytes;
    private final Cache<Key, Optional<GenericPlan>> plans;

    /** The hashes of recent keys. A shape is planned generically when it comes a second time, since most never do. */
    private final AtomicIntegerArray seen = new AtomicIntegerArray(SEEN_SLOTS);

    private final Counter kept;
    private final Counter made;

    /**
     * @param dimensions the tables that may be read whole, smallest first
     * @param fewValues what surveys have found; null before they have run
     */
    private record Key(
            QueryShape shape,
            ReadSettings settings,
            Set<Long> sampledIds,
            List<Table.Stored> dimensions,
            @Nullable Map<Survey, Long> fewValues) {
        Dimensions asDimensions() {
            return table ->
                    dimensions.contains(table) ? OptionalLong.of(dimensions.indexOf(table)) : OptionalLong.empty();
        }

        long bytes() {
            return ENTRY_BYTES
                    + BYTES_A_PART
                            * (shape.size()
                                    + shape.scans().stream()
                                            .mapToLong(scan -> scan.columns().size())
                                            .sum());
        }
    }

    PlanCache(long maxBytes, MeterRegistry meters) {
        this.maxPlanBytes = maxBytes / 16;
        this.plans = CacheBuilder.newBuilder()
                .maximumWeight(maxBytes)
                .<Key, Optional<GenericPlan>>weigher((key, _) -> Ints.saturatedCast(key.bytes()))
                .expireAfterAccess(Duration.ofMinutes(30))
                .build();
        this.kept = counter("kept", meters);
        this.made = counter("made", meters);
    }

    private static Counter counter(String source, MeterRegistry meters) {
        return Counter.builder("minitable.gateway.sample.plans")
                .tag("source", source)
                .description("Plans of sample queries, by whether they were kept from an earlier query")
                .register(meters);
    }

    /** As {@link PreparedQuery#of}, for a query of this shape. */
    PreparedQuery prepare(
            BoundQuery bound,
            QueryShape.Instance query,
            ReadSettings settings,
            Catalog catalog,
            Dimensions dimensions) {
        if (query.shape().scans().stream().anyMatch(scan -> scan.table() instanceof Table.Virtual)) {
            // A virtual table belongs to its session.
            return PreparedQuery.of(bound, settings, catalog, dimensions, false);
        }
        Set<Long> sampledIds = Origins.sampledIds(query.shape().scans(), catalog);
        List<Table.Stored> sampled = Origins.storedTables(query.shape().scans()).stream()
                .filter(table -> sampledIds.contains(table.id()))
                .toList();
        List<Table.Stored> small = sampled.stream()
                .filter(table -> sampled.size() > 1 && dimensions.rowsOf(table).isPresent())
                .sorted(Comparator.comparingLong(
                                (Table.Stored table) -> dimensions.rowsOf(table).orElseThrow())
                        .thenComparing(Table.Stored::name))
                .toList();
        Function<QueryShape.Instance, Key> keys = each -> new Key(each.shape(), settings, sampledIds, small, null);
        // If the planner has made use of some filter's value, each set of filters gets a plan of its own.
        QueryShape.Instance shared = query.withoutFilters();
        Optional<GenericPlan> ofAll = plans.getIfPresent(keys.apply(shared));
        QueryShape.Instance chosen =
                (ofAll == null || ofAll.map(GenericPlan::plan).isPresent()) ? shared : query;
        return prepare(keys.apply(chosen), bound, chosen.literals(), Findings.NONE);
    }

    private PreparedQuery prepare(Key key, BoundQuery bound, Literals literals, Findings findings) {
        BiFunction<Relation, Findings, PreparedQuery> anew = (relation, known) -> PreparedQuery.of(
                new BoundQuery(
                        relation, bound.parameterTypes(), bound.variables().copy()),
                key.settings,
                key.sampledIds,
                key.asDimensions(),
                false,
                known);
        // Tails and limits change with every write.
        Function<Findings, PreparedQuery> informer = found -> found.tails().isEmpty()
                        && found.limits().isEmpty()
                        && found.histograms().isEmpty()
                        && found.rowSamples().isEmpty()
                ? prepare(
                        new Key(key.shape, key.settings, key.sampledIds, key.dimensions, Map.copyOf(found.fewValues())),
                        bound,
                        literals,
                        found)
                : anew.apply(bound.relation(), found);

        Optional<GenericPlan> known = plans.getIfPresent(key);
        if (known != null && known.isPresent()) {
            kept.increment();
            return known.get().with(literals, informer);
        }
        made.increment();
        PreparedQuery fresh = anew.apply(bound.relation(), findings);
        int hash = key.hashCode();
        if (known == null
                && seen.getAndSet((hash ^ hash >>> 16) & (SEEN_SLOTS - 1), hash) == hash
                && key.bytes() <= maxPlanBytes) {
            Optional<GenericPlan> generic =
                    GenericPlan.of(() -> anew.apply(key.shape.relation(), findings), fresh, literals);
            plans.put(key, generic);
            if (generic.isPresent()) {
                return generic.get().with(literals, informer);
            }
        }
        return new PreparedQuery(
                fresh.estimates(), fresh.digits(), fresh.forPlans(), fresh.origins(), fresh.columns(), informer);
    }

    long size() {
        return plans.size();
    }
}
