package io.minitable.query.execute;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.estimate.Findings;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;

/**
 * Prepares queries of samples, from the {@linkplain GenericPlan generic plans} that their {@linkplain Panel panels} keep where it can. Any thread may call.
 *
 * <p>Nothing is ever invalidated. The key has all that planning reads: the bound tree, in which tables, views, rights and the time zone
 * have had their effect; the settings; which tables have samples; which are small enough to be read whole; and the {@link Findings}. So a plan outlasts the changes
 * to other tables, and holds no catalog.
 */
final class Preparer {
    /** About what the key and the stages of a plan take, for each part of the bound expressions and each column of a scan. */
    private static final int BYTES_A_PART = 600;

    /** With the bounds that are made of it. */
    private static final int BYTES_A_HISTOGRAM = 48 << 10;

    private static final int ENTRY_BYTES = 4 << 10;

    private final Counter kept;
    private final Counter made;

    /**
     * @param dimensions the tables that may be read whole, smallest first
     */
    record Key(
            QueryShape shape,
            ReadSettings settings,
            Set<Long> sampledIds,
            List<Table.Stored> dimensions,
            Findings findings) {
        /** Equal for the keys that differ only in what was found. A panel keeps one plan for them all, since old findings seldom come back. */
        int slot() {
            return Objects.hash(shape, settings, sampledIds, dimensions, findings.isAwaited());
        }

        Key with(Findings found) {
            return new Key(shape, settings, sampledIds, dimensions, found);
        }

        Dimensions asDimensions() {
            return table ->
                    dimensions.contains(table) ? OptionalLong.of(dimensions.indexOf(table)) : OptionalLong.empty();
        }

        long bytes() {
            return ENTRY_BYTES
                    + (long) BYTES_A_HISTOGRAM * findings.histograms().size()
                    + BYTES_A_PART
                            * (shape.size()
                                    + shape.scans().stream()
                                            .mapToLong(scan -> scan.columns().size())
                                            .sum());
        }
    }

    Preparer(MeterRegistry meters) {
        this.kept = counter("kept", meters);
        this.made = counter("made", meters);
    }

    private static Counter counter(String source, MeterRegistry meters) {
        return Counter.builder("minitable.gateway.sample.plans")
                .tag("source", source)
                .description("Plans of sample queries, by whether they were kept from an earlier query")
                .register(meters);
    }

    /** As {@link PreparedQuery#of}. */
    PreparedQuery prepare(PanelQuery query, ReadSettings settings, Catalog catalog, Dimensions dimensions) {
        BoundQuery bound = query.bound();
        if (query.scans().stream().anyMatch(scan -> scan.table() instanceof Table.Virtual)) {
            // A virtual table belongs to its session.
            return PreparedQuery.of(bound, settings, catalog, dimensions, false);
        }
        Set<Long> sampledIds = Origins.sampledIds(query.scans(), catalog);
        List<Table.Stored> sampled = Origins.storedTables(query.scans()).stream()
                .filter(table -> sampledIds.contains(table.id()))
                .toList();
        List<Table.Stored> small = sampled.stream()
                .filter(table -> sampled.size() > 1 && dimensions.rowsOf(table).isPresent())
                .sorted(Comparator.comparingLong(
                                (Table.Stored table) -> dimensions.rowsOf(table).orElseThrow())
                        .thenComparing(Table.Stored::name))
                .toList();
        ReadSettings planned = settings.forPlanning();
        // If the planner has made use of some filter's value, each set of filters gets a plan of its own.
        QueryShape.Instance unfiltered = query.instance().withoutFilters();
        Panel shared = query.panelOf(unfiltered.shape());
        var sharedKey = new Key(unfiltered.shape(), planned, sampledIds, small, Findings.NONE);
        Panel.KeptPlan ofAll = shared.planFor(sharedKey);
        return (ofAll == null || ofAll.plan().map(GenericPlan::plan).isPresent())
                ? prepare(shared, sharedKey, bound, unfiltered.literals())
                : prepare(
                        query.panel(),
                        new Key(query.shape(), planned, sampledIds, small, Findings.NONE),
                        bound,
                        query.instance().literals());
    }

    private PreparedQuery prepare(Panel panel, Key key, BoundQuery bound, Literals literals) {
        Function<Relation, PreparedQuery> anew = relation -> PreparedQuery.of(
                new BoundQuery(
                        relation, bound.parameterTypes(), bound.variables().copy()),
                key.settings,
                key.sampledIds,
                key.asDimensions(),
                false,
                key.findings);
        Function<Findings, PreparedQuery> informer = found -> prepare(panel, key.with(found), bound, literals);
        Panel.KeptPlan known = panel.planFor(key);
        if (known != null && known.plan().isPresent()) {
            kept.increment();
            return known.plan().get().with(literals, informer);
        }
        made.increment();
        PreparedQuery fresh = anew.apply(bound.relation());
        if (known == null && panel.notePlanned(key)) {
            Optional<GenericPlan> generic = GenericPlan.of(() -> anew.apply(key.shape.relation()), fresh, literals);
            panel.keep(new Panel.KeptPlan(key, generic));
            if (generic.isPresent()) {
                return generic.get().with(literals, informer);
            }
        }
        return new PreparedQuery(
                fresh.estimates(), fresh.digits(), fresh.forPlans(), fresh.origins(), fresh.columns(), informer);
    }
}
