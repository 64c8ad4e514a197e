package io.minitable.query.execute;

import com.google.common.base.Suppliers;
import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ScanTooLarge;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One query's reads of the source, narrowed to the keys that its {@linkplain KeyLookups lookups} find. It lasts for all the query's attempts. */
final class ExactQuery {
    /** The source reads so many rows in about the time that a panel is allowed. */
    private static final long NARROW_ROWS = 50_000;

    private final QueryServices services;
    private final BoundQuery bound;
    private final Supplier<KeyLookups> lookups;

    ExactQuery(QueryServices services, BoundQuery bound) {
        this.services = services;
        this.bound = bound;
        this.lookups = Suppliers.memoize(() -> new KeyLookups(
                bound,
                services.source(),
                (lookup, keys, context) -> services.plans()
                        .ofSource(
                                services.preparer()
                                        .prepareAnew(lookup, context, false)
                                        .within(keys),
                                context)));
    }

    Answer read(PreparedQuery query, QueryContext context) {
        return lookups.get().read(context, (keys, pinned) -> services.plans().ofSource(query.within(keys), pinned));
    }

    /** An exact answer that stands in for a sample's, and so has a watermark unless the samples are stuck. */
    Answer readDated(PreparedQuery query, long allowanceMillis, QueryContext context) {
        return new DatedSourceRead(
                        services.source(),
                        services.watermarks(),
                        services.cluster().catalog(),
                        bound.relation(),
                        lookups.get(),
                        context)
                .run(new DatedSourceRead.Reader(
                        (view, pinned) -> readAt(narrowed(query, pinned), view, allowanceMillis, pinned),
                        pinned -> services.plans().ofSource(narrowed(query, pinned), pinned)));
    }

    private PreparedQuery narrowed(PreparedQuery query, QueryContext pinned) {
        return query.within(lookups.get().keys(pinned));
    }

    private Answer readAt(PreparedQuery query, SampleView view, long allowanceMillis, QueryContext context) {
        PlanRunner plans = services.plans();
        return services.engines().start(context.cancellation(), execution -> {
            Relation finalQuery = plans.read(query, view, execution, context);
            return plans.finish(query, finalQuery, view, allowanceMillis, execution, context)
                    .answer();
        });
    }

    /**
     * Whether the query's keys narrow each of these tables to a few rows. If they do not, and the read would be refused as too large, it fails
     * with {@link ScanTooLarge}.
     *
     * @param mayLookUp whether it may read other tables for the keys that joins name. Without that, such a query is never refused here
     */
    boolean isNarrow(List<Long> tableIds, boolean mayLookUp, QueryContext context) {
        boolean lacksKeys = !mayLookUp && lookups.get().readsTables();
        List<Read> reads = services
                .preparer()
                .prepareAnew(bound, context.at(null), false)
                .within(
                        lacksKeys
                                ? lookups.get()
                                        .keys(new KeyLookups.Effort((_, _) -> false, null), context.withoutSnapshot())
                                : cheapKeys(services.vainLookups(), context))
                .plan(services.expectedWatermark())
                .reads()
                .stream()
                .filter(read -> switch (read) {
                    case Read.Rows rows -> tableIds.contains(rows.table().id());
                    case Read.Partial partial ->
                        tableIds.contains(partial.table().id());
                    case Read.Virtual _ -> false;
                })
                .toList();
        var surelyWide = surelyWide(context);
        boolean isNarrow = reads.stream()
                .allMatch(read -> services.source().isNarrow(read, NARROW_ROWS, surelyWide, context.cancellation()));
        if (!isNarrow && !lacksKeys && !context.settings().allowLargeScans()) {
            reads.forEach(read -> services.source().requireScannable(read, context.cancellation()));
        }
        return isNarrow;
    }

    /** The keys that the query would read, as far as that is known without scanning a table that has a sample. */
    Map<Relation.Scan, KeySelection> cheapKeys(@Nullable VainLookups vain, QueryContext context) {
        var surelyWide = surelyWide(context);
        BiPredicate<Table.Stored, List<KeyRange>> isCheap =
                (table, ranges) -> !Origins.hasSample(table, services.cluster().catalog())
                        || services.source()
                                .holdsAtMost(
                                        table,
                                        ranges,
                                        NARROW_ROWS,
                                        (_, _) -> surelyWide.test(table, ranges),
                                        context.cancellation());
        return lookups.get().keys(new KeyLookups.Effort(isCheap, vain), context.withoutSnapshot());
    }

    /** Asks the samples, which spares the tablets a count. */
    private BiPredicate<Table.Stored, List<KeyRange>> surelyWide(QueryContext context) {
        var sizes = new RangeSizes(services.watermarks(), services.offers(), services.samples(), context);
        return (table, ranges) -> sizes.surelyExceed(table, ranges, NARROW_ROWS);
    }
}
