package io.minitable.sample.refresh;

import io.minitable.protocol.PartialAggregate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The running totals from which a query's aggregates can be read after rows were added and taken away. They are computed
 * from a row's {@code _sign} and its {@link #arguments}.
 */
final class Totals {
    /** The number of rows, which is always the first total. */
    static final String ROWS = "t0";

    private static final String LIMB = Double.toString(Math.scalb(1.0, 62));
    private static final String SMALLEST_IN_LIMBS = Double.toString(Math.scalb(1.0, -72));

    /**
     * One total.
     *
     * @param function combines both rows and cells
     * @param type that of the total, for its size
     */
    record Total(String function, String input, String type) {
        String of(String values) {
            String call = function + "(" + values + ")";
            return type.equals("BIGINT") ? call + "::BIGINT" : call;
        }

        /** Combines two totals, either of which may be NULL for none. */
        String ofTwo(String one, String other) {
            return switch (function) {
                case "min" -> "least(" + one + ", " + other + ")";
                case "max" -> "greatest(" + one + ", " + other + ")";
                default -> "coalesce(" + one + " + " + other + ", " + one + ", " + other + ")";
            };
        }
    }

    /** Where a count or an exact sum stands among the totals. It is NULL while the count at {@code present} is 0. */
    record ExactResult(int total, OptionalInt present) {
        @Nullable
        Number of(Number[] totals) {
            return present.isPresent() && totals[present.getAsInt()].longValue() == 0 ? null : totals[total];
        }
    }

    private final Map<String, String> arguments = new LinkedHashMap<>();
    private final Map<Total, String> totals = new LinkedHashMap<>();
    private final List<String> results = new ArrayList<>();
    private final List<ExactResult> exactResults = new ArrayList<>();
    private final List<String> doubts = new ArrayList<>();
    private boolean hasExtremes;

    /** Plans the totals of aggregates whose results have these DuckDB types. */
    Totals(List<PartialAggregate> aggregates, List<String> resultTypes) {
        count("_sign");
        for (int i = 0; i < aggregates.size(); i++) {
            results.add(plan(aggregates.get(i), resultTypes.get(i)));
        }
    }

    private String plan(PartialAggregate aggregate, String type) {
        if (aggregate.getArgument().isEmpty() && aggregate.getFilter().isEmpty()) {
            return countResult(ROWS);
        }
        String value = argument(aggregate);
        String present = countOf(value);
        String ifPresent = "CASE WHEN " + present + " > 0 THEN %s END";
        return switch (aggregate.getFunction()) {
            case COUNT -> countResult(present);
            case SUM ->
                ifPresent.formatted(type.equals("DOUBLE") ? floatSum(value, present) : signedSum(value, present, type));
            case MIN -> ifPresent.formatted(extreme("min", "<=", value, present, type));
            case MAX -> ifPresent.formatted(extreme("max", ">=", value, present, type));
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown aggregate " + aggregate);
        };
    }

    private String argument(PartialAggregate aggregate) {
        String value = aggregate.getArgument().isEmpty() ? "true" : aggregate.getArgument();
        String filtered = aggregate.getFilter().isEmpty()
                ? value
                : "CASE WHEN " + aggregate.getFilter() + " THEN " + value + " END";
        return input(filtered);
    }

    /** Names an expression that is computed once for each row. It may use the names given before. */
    private String input(String expression) {
        return arguments.computeIfAbsent(expression, _ -> "a" + arguments.size());
    }

    private String countOf(String value) {
        return count("CASE WHEN " + value + " IS NULL THEN 0 ELSE _sign END");
    }

    private String count(String signs) {
        return add(new Total("sum", signs, "BIGINT"));
    }

    private String countResult(String count) {
        exactResults.add(new ExactResult(positionOf(count), OptionalInt.empty()));
        return "coalesce(" + count + ", 0)";
    }

    private String signedSum(String value, String present, String type) {
        String sum = add(new Total("sum", "CASE WHEN _sign > 0 THEN " + value + " ELSE -" + value + " END", type));
        if (type.equals("HUGEINT") || type.startsWith("DECIMAL")) {
            exactResults.add(new ExactResult(positionOf(sum), OptionalInt.of(positionOf(present))));
        }
        return sum;
    }

    private int positionOf(String total) {
        return List.copyOf(totals.values()).indexOf(total);
    }

    /**
     * Doubles drift under subtraction, so each is cut without loss into three integers of 62 bits. A group that holds a
     * value too large or too small for that is in doubt for as long as it does.
     */
    private String floatSum(String value, String present) {
        String fitting = input("CASE WHEN abs(%s) BETWEEN %s AND %s OR %s = 0 THEN %s * _sign::DOUBLE END"
                .formatted(value, SMALLEST_IN_LIMBS, LIMB, value, value));
        doubts.add(countOf(fitting) + " <> " + present);
        String rest = fitting;
        List<String> limbs = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            limbs.add(add(new Total("sum", rest + "::BIGINT", "HUGEINT")));
            rest = "((" + rest + " - " + rest + "::BIGINT) * " + LIMB + ")";
        }
        return "%s + (%s + %s / %s) / %s".formatted(limbs.get(0), limbs.get(1), limbs.get(2), LIMB, LIMB);
    }

    /** The extreme of the rows added is the answer, unless a row as extreme was taken away. */
    private String extreme(String function, String asExtreme, String value, String present, String type) {
        String added = add(new Total(function, "CASE WHEN _sign > 0 THEN " + value + " END", type));
        String removed = add(new Total(function, "CASE WHEN _sign < 0 THEN " + value + " END", type));
        doubts.add("(" + present + " > 0 AND " + removed + " " + asExtreme + " " + added + ")");
        hasExtremes = true;
        return added;
    }

    private String add(Total total) {
        return totals.computeIfAbsent(total, _ -> "t" + totals.size());
    }

    /** The name of each expression over the table's columns that the totals read. */
    Map<String, String> arguments() {
        return arguments;
    }

    /** The name of each total. */
    Map<Total, String> totals() {
        return totals;
    }

    /** Each aggregate, from a group's totals. */
    List<String> results() {
        return results;
    }

    /** Those of the aggregates that are counts, or sums of integers or decimals. */
    List<ExactResult> exactResults() {
        return exactResults;
    }

    /** Conditions on a group's totals, under any of which its results cannot be trusted. */
    List<String> doubts() {
        return doubts;
    }

    boolean hasExtremes() {
        return hasExtremes;
    }
}
