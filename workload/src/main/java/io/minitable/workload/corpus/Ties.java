package io.minitable.workload.corpus;

import com.google.common.primitives.Ints;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a query's {@code ORDER BY} does not tell apart, and that two databases may therefore give in different orders.
 *
 * @param columns the position of each sort key among the result's columns, or -1 if it is not named there
 */
record Ties(List<Integer> columns) {
    static Ties of(String sql, List<String> labels) {
        return new Ties(Parser.parseQuery(sql).order().stream()
                .map(key -> switch (key.value()) {
                    case Expression.Literal place -> Objects.requireNonNullElse(Ints.tryParse(place.text()), 0) - 1;
                    case Expression.ColumnName(List<String> parts)
                    when parts.size() == 1 -> labels.indexOf(parts.getFirst());
                    default -> -1;
                })
                .toList());
    }

    /** The rows with each run of ties sorted by its text. */
    List<List<@Nullable String>> settled(List<List<@Nullable String>> rows) {
        List<List<@Nullable String>> settled = new ArrayList<>(rows);
        for (int from = 0, to = 1; to <= rows.size(); to++) {
            if (to == rows.size() || !areTied(rows.get(from), rows.get(to))) {
                settled.subList(from, to).sort(Comparator.comparing(List::toString));
                from = to;
            }
        }
        return settled;
    }

    private boolean areTied(List<@Nullable String> one, List<@Nullable String> other) {
        return columns.stream().allMatch(column -> column >= 0 && Objects.equals(one.get(column), other.get(column)));
    }
}
