package io.minitable.sql.estimate;

import io.minitable.sql.statistics.Histogram;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The answers to an {@link Inquiry}. A side whose question has none is open.
 *
 * @param fewValues how many values an expression has in its table, if they are few and nearly all were seen
 */
public record Findings(
        Map<StoredColumn, ColumnTail> tails, Map<Survey, Histogram> histograms, Map<Survey, Long> fewValues) {
    public static final Findings NONE = new Findings(Map.of(), Map.of(), Map.of());

    /** Those that are known. */
    List<ColumnTail> tailsOf(Collection<StoredColumn> columns) {
        return columns.stream().filter(tails::containsKey).map(tails::get).toList();
    }
}
