package io.minitable.engine.query;

import static java.util.stream.Collectors.joining;

import io.minitable.engine.Sql;
import io.minitable.protocol.PartialAggregate;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Turns a partial query into DuckDB's SQL. Parsing and planning cost more than running a refresh, and each pair of
 * parentheses adds to that, so none is written needlessly.
 */
public final class PartialSql {
    private static final Pattern COLUMN = Pattern.compile("\\bc(\\d{1,4})\\b");

    private static final Pattern NAME = Pattern.compile("[\\w.\"]+");

    /** The only operator that binds less tightly than AND. */
    private static final Pattern OR = Pattern.compile("(?i)\\bor\\b");

    /** The sampling hash of a row, which only a shard has. Its low bits do not depend on the rate. */
    public static final String HASH = "_hash";

    private PartialSql() {}

    /** An output for the number of a row's hash part, out of a power of two. Each part is a sample of its own. */
    public static String hashPart(int parts) {
        return "(" + HASH + " & " + (parts - 1) + ")";
    }

    /** The query, without its {@code finish}, over a relation that has exactly the rows to read. */
    public static String select(PartialQuery query, String relation) {
        List<String> columns = new ArrayList<>(query.getOutputsList());
        query.getAggregatesList().forEach(aggregate -> columns.add(call(aggregate)));
        if (columns.isEmpty()) {
            columns.add(query.getAggregated() ? "count(*)" : "true");
        }
        return "SELECT " + named(columns) + " FROM " + relation + " WHERE " + condition(query)
                + groupBy(query.getAggregated() ? query.getOutputsCount() : 0);
    }

    /** The query's {@code finish}, if it has one, over the SQL of its partial result. */
    public static String finish(PartialQuery query, String partial) {
        return query.getFinish().isEmpty() ? partial : "WITH \"partial\" AS (" + partial + ") " + query.getFinish();
    }

    /** A select list that names the expressions p0, p1 and so on. */
    public static String named(List<String> expressions) {
        return IntStream.range(0, expressions.size())
                .mapToObj(i -> expressions.get(i) + " AS p" + i)
                .collect(joining(", "));
    }

    /** A clause that groups by the first columns of the select list, or nothing for none. */
    public static String groupBy(int columnCount) {
        return columnCount == 0
                ? ""
                : IntStream.rangeClosed(1, columnCount)
                        .mapToObj(Integer::toString)
                        .collect(joining(", ", " GROUP BY ", ""));
    }

    /** The query's filter and window together, as a conjunction. */
    public static String condition(PartialQuery query) {
        String filter = query.getFilter();
        if (filter.isEmpty()) {
            return query.hasWindow() ? within(query.getWindow()) : "true";
        }
        String operand = OR.matcher(filter).find() ? "(" + filter + ")" : filter;
        return query.hasWindow() ? operand + " AND " + within(query.getWindow()) : operand;
    }

    /** The condition that the window's expression lies between its bounds. */
    public static String within(TimeWindow window) {
        String time = NAME.matcher(window.getExpression()).matches()
                ? window.getExpression()
                : "(" + window.getExpression() + ")";
        List<String> bounds = new ArrayList<>();
        if (window.hasFromMicros()) {
            bounds.add(time + " >= " + constant(window, window.getFromMicros()));
        }
        if (window.hasToMicros()) {
            bounds.add(time + " < " + constant(window, window.getToMicros()));
        }
        return bounds.isEmpty() ? time + " IS NOT NULL" : String.join(" AND ", bounds);
    }

    /** A constant of the type of the window's expression. */
    public static String constant(TimeWindow window, long micros) {
        return window.getBigint() ? Long.toString(micros) : Sql.timestamp(micros);
    }

    /** The aggregate as SQL. */
    public static String call(PartialAggregate aggregate) {
        String argument = aggregate.getArgument().isEmpty() ? "*" : aggregate.getArgument();
        String filter = aggregate.getFilter().isEmpty() ? "" : " FILTER (WHERE " + aggregate.getFilter() + ")";
        return aggregate.getFunction().name() + "(" + argument + ")" + filter;
    }

    /** The characters of the query's SQL that are outside text constants. What it costs to plan grows with them. */
    public static int codeLength(PartialQuery query) {
        String sql = finish(query, select(query, ""));
        int length = 0;
        boolean inText = false;
        for (int i = 0; i < sql.length(); i++) {
            inText ^= sql.charAt(i) == '\'';
            length += inText || sql.charAt(i) == '\'' ? 0 : 1;
        }
        return length;
    }

    /** The positions of the columns that the query reads, and of any that one of its constants happens to name. */
    public static BitSet columnsRead(PartialQuery query) {
        var positions = new BitSet();
        COLUMN.matcher(select(query, "")).results().forEach(match -> positions.set(Integer.parseInt(match.group(1))));
        return positions;
    }
}
