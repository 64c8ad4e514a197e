package io.minitable.estimate;

import io.minitable.core.Rate;
import io.minitable.estimate.statistics.Histogram;
import io.minitable.sql.tree.Table;
import java.util.Map;

/**
 * The answers to an {@link Inquiry}. A side whose question has none is open. Equal findings give equal plans, and they hold no rows.
 *
 * @param fewValues how many values an expression has in its table, if they are few and nearly all were seen
 * @param rowSamples the rate at which to read the rows of each table that is read by site, if it has a sample of them
 * @param isAwaited whether the questions have yet to be put
 */
public record Findings(
        Map<StoredColumn, ColumnTail.Summary> tails,
        Map<StoredColumn, ColumnLimits> limits,
        Map<Survey, Histogram> histograms,
        Map<Survey, Long> fewValues,
        Map<Table.Stored, Rate> rowSamples,
        boolean isAwaited) {
    public static final Findings NONE = new Findings(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), true);
}
