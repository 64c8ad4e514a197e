package io.minitable.sample.refresh;

import com.google.common.collect.Ordering;
import io.minitable.engine.RowBatches;
import io.minitable.protocol.Leaders;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.RowBatch;
import io.minitable.sample.refresh.Totals.Additive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The groups that a query's {@code cut} leaves of those on the heap, and the rows that they make. */
final class HeapAnswer {
    /** Two totals this close may be equal once the gateway has rounded them to {@code real}. */
    static final double TIE = 1e-6;

    private final PartialQuery query;
    private final CellSql sql;
    private final List<Additive> results;
    private final Collection<Map.Entry<List<@Nullable Object>, Number[]>> chosen;

    HeapAnswer(PartialQuery query, CellSql sql, GroupTotals all) {
        this.query = query;
        this.sql = sql;
        this.results = sql.totals().additives();
        Map<List<@Nullable Object>, Number[]> groups =
                all.groups().isEmpty() && query.getOutputsCount() == 0 ? ofNoRows() : all.groups();
        this.chosen = switch (query.getCutCase()) {
            case LEADERS -> leaders(groups, query.getLeaders());
            case FINISH_NEEDS -> leadersAndTies(groups, query.getFinishNeeds());
            case ONLY_GROUPS ->
                RowBatches.rows(query.getOnlyGroups()).stream()
                        .<List<@Nullable Object>>map(Arrays::asList)
                        .distinct()
                        .filter(groups::containsKey)
                        .map(group -> Map.entry(group, Objects.requireNonNull(groups.get(group))))
                        .toList();
            case CUT_NOT_SET -> groups.entrySet();
        };
    }

    private Map<List<@Nullable Object>, Number[]> ofNoRows() {
        return Map.of(
                List.of(), Collections.nCopies(sql.totals().totals().size(), 0L).toArray(Number[]::new));
    }

    @SuppressWarnings("unchecked") // One aggregate's values are all of one class.
    private List<Map.Entry<List<@Nullable Object>, Number[]>> leaders(
            Map<List<@Nullable Object>, Number[]> groups, Leaders leaders) {
        Additive total = totalOf(leaders);
        Comparator<@Nullable Number> nullsHighest =
                Comparator.nullsLast((one, other) -> ((Comparable<Number>) one).compareTo(other));
        return Ordering.<Map.Entry<List<@Nullable Object>, Number[]>>from(
                        (one, other) -> nullsHighest.compare(total.of(one.getValue()), total.of(other.getValue())))
                .greatestOf(groups.entrySet(), leaders.getCount());
    }

    private List<Map.Entry<List<@Nullable Object>, Number[]>> leadersAndTies(
            Map<List<@Nullable Object>, Number[]> groups, Leaders leaders) {
        Additive total = totalOf(leaders);
        List<Map.Entry<List<@Nullable Object>, Number[]>> needed = new ArrayList<>();
        var highest = new PriorityQueue<Double>();
        // The bar only rises, so one pass keeps all that reach its final height, and few that do not.
        double bar = Double.NEGATIVE_INFINITY;
        for (var group : groups.entrySet()) {
            Number value = total.of(group.getValue());
            if (value == null || value.doubleValue() >= bar) {
                needed.add(group);
            }
            if (value != null && value.doubleValue() >= bar) {
                highest.add(value.doubleValue());
                if (highest.size() > leaders.getCount()) {
                    double passed = highest.remove();
                    bar = passed - Math.abs(passed) * TIE;
                }
            }
        }
        double finalBar = bar;
        needed.removeIf(group -> {
            Number value = total.of(group.getValue());
            return value != null && value.doubleValue() < finalBar;
        });
        return needed;
    }

    private Additive totalOf(Leaders leaders) {
        return results.get(leaders.getColumn() - query.getOutputsCount());
    }

    RowBatch rows() {
        List<@Nullable Object[]> rows = new ArrayList<>(chosen.size());
        for (var group : chosen) {
            List<@Nullable Object> row = new ArrayList<>(group.getKey());
            results.forEach(result -> row.add(result.of(group.getValue())));
            if (query.hasLeaders()) {
                row.add(rows.size() + 1 == query.getLeaders().getCount());
            }
            rows.add(row.toArray());
        }
        List<String> types = new ArrayList<>(sql.resultTypes());
        if (query.hasLeaders()) {
            types.add("BOOLEAN");
        }
        return RowBatches.of(types, rows);
    }
}
