package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Rate;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.WatermarkOffers;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;

/** Prepares queries for the samples that the cluster has now, and for their present sizes. Any thread may call. */
record ClusterPreparer(
        Cluster cluster, WatermarkReader watermarks, WatermarkOffers offers, Preparer preparer, long maxDimensionRows) {
    /** A query of samples takes its panel's plan, if that has one. */
    PreparedQuery prepare(PanelQuery query, QueryContext context) {
        if (context.settings().sample() == null) {
            return prepareAnew(query.bound(), context, false);
        }
        Dimensions dimensions = dimensions(context);
        return inLatestCatalog(catalog -> preparer.prepare(query, context.settings(), catalog, dimensions), context);
    }

    /** See {@link PreparedQuery#of} for {@code testsAddends}. */
    PreparedQuery prepareAnew(BoundQuery query, QueryContext context, boolean testsAddends) {
        Dimensions dimensions = dimensions(context);
        return inLatestCatalog(
                catalog -> PreparedQuery.of(query, context.settings(), catalog, dimensions, testsAddends), context);
    }

    /** A table may have got its first sample through another gateway a moment ago, so the lack of one is confirmed. */
    private PreparedQuery inLatestCatalog(Function<Catalog, PreparedQuery> inCatalog, QueryContext context) {
        Catalog known = cluster.catalog();
        PreparedQuery query = inCatalog.apply(known);
        Catalog latest =
                query.origins().hasSmallTable() ? context.cancellation().await(cluster.refreshCatalog()) : known;
        return latest.version() == known.version() ? query : inCatalog.apply(latest);
    }

    /** The tables that may be read whole beside a sample. Each is looked up once. */
    Dimensions dimensions(QueryContext context) {
        Map<Table.Stored, OptionalLong> sizes = new HashMap<>();
        return table -> sizes.computeIfAbsent(table, _ -> rowsIfDimension(table, context));
    }

    private OptionalLong rowsIfDimension(Table.Stored table, QueryContext context) {
        if (!table.by().isRows()
                || cluster.catalog().table(table.id()).stream()
                        .noneMatch(known -> known.sampleRates().contains(Rate.WHOLE))) {
            return OptionalLong.empty();
        }
        // A size is only a hint, and the query's own watermark must show the sample ready.
        WatermarkReading reading = offers.latest(List.of(table.id()))
                .map(WatermarkOffers.Offer::reading)
                .filter(offered -> offered.isReady(table.id(), Rate.WHOLE))
                .orElseGet(() -> new WatermarkChoice(
                                watermarks,
                                Map.of(table, requireNonNull(context.settings().sample())),
                                context)
                        .current());
        long rows = reading.approximateRows(table.id(), Rate.WHOLE);
        return reading.isReady(table.id(), Rate.WHOLE) && rows <= maxDimensionRows
                ? OptionalLong.of(rows)
                : OptionalLong.empty();
    }
}
