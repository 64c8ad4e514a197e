package io.minitable.query.execute;

import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.List;
import java.util.Optional;

/**
 * The reads that an {@link AutomaticRate} makes of the cluster for one query.
 *
 * @param written the query as the user wrote it, which is what the source is asked
 * @param sampled its tables that have a sample. The others are read at the source in any case
 */
record AutomaticReads(QueryServices services, PanelQuery written, List<Table.Stored> sampled, QueryContext context)
        implements AutomaticRate.Reads {

    /** Empty unless the rate is automatic, and there is something to choose. {@code form} is what samples are asked. */
    static Optional<AutomaticRate> choiceFor(
            QueryServices services, PanelQuery written, PanelQuery form, QueryContext context) {
        ReadSettings.Auto auto = context.settings().auto();
        if (auto == null) {
            return Optional.empty();
        }
        List<Table.Stored> tables = Origins.storedTables(form.scans());
        Catalog known = services.cluster().catalog();
        Catalog catalog = tables.stream().allMatch(table -> Origins.hasSample(table, known))
                ? known
                : context.cancellation().await(services.cluster().refreshCatalog());
        List<Table.Stored> sampled = tables.stream()
                .filter(table -> Origins.hasSample(table, catalog))
                .toList();
        List<Rate> rates = AutomaticRate.ratesOf(sampled, catalog, auto.ceiling());
        if (tables.isEmpty()
                || (rates.isEmpty() && auto.ceiling() != null)
                || form.scans().stream().anyMatch(scan -> scan.samplePercent() != null)) {
            return Optional.empty();
        }
        return Optional.of(
                new AutomaticRate(new AutomaticReads(services, written, sampled, context), form, rates, context));
    }

    @Override
    public List<Long> sampledIds() {
        return sampled.stream().map(Table.Stored::id).distinct().toList();
    }

    @Override
    public List<Rate> ready(List<Rate> rates) {
        WatermarkReading reading = context.cancellation()
                .await(services.watermarks().read(sampledIds(), WatermarkChoice.patienceOf(context.settings())));
        return rates.stream()
                .filter(rate ->
                        sampled.stream().allMatch(table -> reading.isReady(table.id(), new Sample(table.by(), rate))))
                .toList();
    }

    @Override
    public Answer sample(PanelQuery query, QueryContext fixed) {
        return QueryRun.answer(services, query, fixed);
    }

    @Override
    public boolean isNarrow(boolean mayLookUp, QueryContext hurried) {
        return new ExactQuery(services, written.bound()).isNarrow(sampledIds(), mayLookUp, hurried);
    }

    @Override
    public void requireScannableToTheEnd() {
        BoundQuery bound = written.bound();
        Relation all =
                Trees.rewrite(bound.relation(), rows -> rows instanceof Relation.Limit limit ? limit.input() : rows);
        boolean _ = new ExactQuery(services, new BoundQuery(all, bound.parameterTypes(), bound.variables()))
                .isNarrow(sampledIds(), false, context);
    }

    @Override
    public Answer source() {
        return QueryRun.datedAnswer(services, written, context.at(null));
    }
}
