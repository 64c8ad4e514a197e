package io.minitable.sample.refresh;

import static java.util.stream.Collectors.joining;

import io.minitable.engine.EngineSession;
import io.minitable.engine.query.PartialSql;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import io.minitable.sample.store.SignedPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL that makes the cells of one shape, and reads answers from them. A cell's columns are its groups g0, g1 and so
 * on, then {@code _edge}, which is its exact time or NULL for the inner window, and then its {@link Totals}.
 */
public final class CellSql {
    private static final String EDGE = "_edge";

    /** The types of groups whose Java values are equal exactly when DuckDB's are. */
    private static final Pattern PLAIN_TYPE = Pattern.compile(
            "BOOLEAN|SMALLINT|INTEGER|BIGINT|HUGEINT|DECIMAL\\(\\d+,\\d+\\)|DATE|TIMESTAMP|VARCHAR|UUID");

    private final PartialQuery query;
    private final List<String> groups;
    private final List<String> groupTypes;
    private final List<String> resultTypes;
    private final Totals totals;

    private CellSql(PartialQuery query, List<String> types) {
        int groupCount = query.getOutputsCount();
        this.query = query;
        this.groups = IntStream.range(0, groupCount).mapToObj(i -> "g" + i).toList();
        this.groupTypes = types.subList(0, groupCount);
        this.resultTypes = types;
        this.totals = new Totals(query.getAggregatesList(), types.subList(groupCount, types.size()));
    }

    /** Whether a query is of the kind that cells can answer. */
    public static boolean suits(PartialQuery query) {
        return query.getAggregated()
                && !query.getVolatileExpressions()
                && query.getOutputsCount() + query.getAggregatesCount() > 0;
    }

    /** Plans a query that {@link #suits}, over rows with the columns of {@code prototype}. */
    public static CellSql plan(EngineSession session, PartialQuery query, String prototype) {
        PartialQuery columnsOnly = query.toBuilder().clearFilter().clearWindow().build();
        return new CellSql(query, session.describe(PartialSql.select(columnsOnly, prototype)));
    }

    /** The planned query's answer straight from signed rows, unless it has an aggregate that may be in doubt. */
    public Optional<String> answerFromSigned(String signedRows) {
        return totals.doubts().isEmpty()
                ? Optional.of(results(cells(SignedPart.of(signedRows), query, null)))
                : Optional.empty();
    }

    /** Whether {@link HeapCells} can add these cells up. */
    boolean isPlain() {
        return totals.additives().size() == query.getAggregatesCount()
                && groupTypes.stream().allMatch(PLAIN_TYPE.asMatchPredicate());
    }

    Totals totals() {
        return totals;
    }

    List<String> resultTypes() {
        return resultTypes;
    }

    String cellsOf(SignedPart rows, Reach reach) {
        return cells(rows, reach.widen(query), query.hasWindow() ? edge(reach.inner()) : null);
    }

    /** The cells of a relation that has the rows of {@link HeapSql#totalled}. */
    String cellsOfTotalled(String relation) {
        List<String> keys = new ArrayList<>(groups);
        if (query.hasWindow()) {
            keys.add(EDGE);
        }
        List<String> given = new ArrayList<>(keys);
        given.add("_sign");
        given.addAll(eachTotal((_, name) -> name));
        List<String> columns = new ArrayList<>(keys);
        columns.addAll(eachTotal((total, name) -> total.ofSignedCells(name) + " AS " + name));
        return "SELECT %s FROM %s AS totalled(%s)%s"
                .formatted(
                        String.join(", ", columns),
                        relation,
                        String.join(", ", given),
                        PartialSql.groupBy(keys.size()));
    }

    /** A row's time if it lies outside the window, and otherwise NULL. */
    static String edge(TimeWindow inner) {
        return "CASE WHEN NOT (" + PartialSql.within(inner) + ") THEN " + inner.getExpression() + " END";
    }

    private String cells(SignedPart rows, PartialQuery selection, @Nullable String edge) {
        List<String> columns = new ArrayList<>();
        IntStream.range(0, groups.size()).forEach(i -> columns.add(query.getOutputs(i) + " AS " + groups.get(i)));
        if (edge != null) {
            columns.add(edge + " AS " + EDGE);
        }
        int keyCount = columns.size();
        columns.addAll(eachTotal((total, name) -> total.ofSignedRows() + " AS " + name));
        return "SELECT " + String.join(", ", columns) + " "
                + totals.withArguments(rows.where(PartialSql.condition(selection))) + PartialSql.groupBy(keyCount);
    }

    private List<String> eachTotal(BiFunction<Totals.Total, String, String> fromName) {
        return IntStream.range(0, totals.totals().size())
                .mapToObj(i -> fromName.apply(totals.totals().get(i), Totals.name(i)))
                .toList();
    }

    /** The same cells in fewer rows: one for each group and edge that still has rows and is within reach. */
    String compacted(String cells, Reach reach) {
        List<String> keys = new ArrayList<>(groups);
        if (query.hasWindow()) {
            keys.add(edge(onEdge(reach.inner())) + " AS " + EDGE);
        }
        return "FROM (" + merged(keys, cells, reach.outer()) + ") WHERE " + Totals.ROWS + " <> 0";
    }

    String answer(String cells, TimeWindow window) {
        return results(merged(groups, cells, window));
    }

    /** A relation with one cell for each group of some cells, for a shape without a window. */
    String byGroup(String cells) {
        return "(" + merged(groups, cells, query.getWindow()) + ")";
    }

    /**
     * As {@link #answer}, for two relations that each have at most one cell for a group. Joining a few later cells to many
     * costs less than grouping them all again.
     *
     * @param join FULL, or LEFT to leave out the groups that only the later cells have
     */
    String answerByJoin(String merged, String join, String later) {
        List<String> columns = new ArrayList<>();
        groups.forEach(group -> columns.add("coalesce(a.%s, b.%s) AS %s".formatted(group, group, group)));
        columns.addAll(eachTotal((total, name) -> total.ofTwo("a." + name, "b." + name) + " AS " + name));
        String same = groups.stream()
                .map(group -> "a." + group + " IS NOT DISTINCT FROM b." + group)
                .collect(joining(" AND "));
        return results("SELECT %s FROM %s AS a %s JOIN %s AS b ON %s"
                .formatted(String.join(", ", columns), merged, join, later, same));
    }

    /** A query that has a row if the answer cannot be trusted; empty if it always can. */
    Optional<String> doubt(String cells, TimeWindow window) {
        return totals.doubts().isEmpty()
                ? Optional.empty()
                : Optional.of("SELECT 1 FROM (%s) WHERE %s LIMIT 1"
                        .formatted(merged(groups, cells, window), String.join(" OR ", totals.doubts())));
    }

    private String merged(List<String> keys, String cells, TimeWindow window) {
        List<String> columns = new ArrayList<>(keys);
        columns.addAll(eachTotal((total, name) -> total.ofCells(name) + " AS " + name));
        String where = query.hasWindow() ? " WHERE " + EDGE + " IS NULL OR " + PartialSql.within(onEdge(window)) : "";
        return "SELECT " + String.join(", ", columns) + " FROM " + cells + " AS cells" + where
                + PartialSql.groupBy(keys.size());
    }

    private static TimeWindow onEdge(TimeWindow window) {
        return window.toBuilder().setExpression("cells." + EDGE).build();
    }

    private String results(String groupTotals) {
        List<String> columns = new ArrayList<>(groups);
        columns.addAll(totals.results());
        return "SELECT " + PartialSql.named(columns) + " FROM (" + groupTotals + ")"
                + (groups.isEmpty() ? "" : " WHERE " + Totals.ROWS + " > 0");
    }

    /** A query for the number of cells, and about how many bytes they take. */
    String size(String cells) {
        List<String> widths = new ArrayList<>(List.of(query.hasWindow() ? "8" : "0"));
        IntStream.range(0, groups.size()).forEach(i -> widths.add(width(groups.get(i), groupTypes.get(i))));
        widths.addAll(eachTotal((total, name) -> width(name, total.type())));
        return "SELECT count(*), coalesce(sum(" + String.join(" + ", widths) + "), 0)::BIGINT FROM " + cells;
    }

    private static String width(String column, String type) {
        return switch (type) {
            case "BOOLEAN", "SMALLINT", "INTEGER", "FLOAT", "DATE" -> "4";
            case "BIGINT", "DOUBLE", "TIMESTAMP" -> "8";
            case "HUGEINT", "UUID", "INTERVAL" -> "16";
            default -> type.startsWith("DECIMAL") ? "16" : "coalesce(strlen(" + column + "::VARCHAR), 0) + 4";
        };
    }
}
