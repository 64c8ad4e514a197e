package io.minitable.sample.refresh;

import static java.util.stream.Collectors.joining;

import io.minitable.protocol.PartialAggregate;
import io.minitable.protocol.PartialAggregate.Function;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The running totals from which a query's aggregates can be read after rows were added and taken away. They are computed
 * from a row's columns and {@link #withArguments arguments}, and are named t0, t1 and so on.
 */
final class Totals {
    /** The number of rows, which is always the first total. */
    static final String ROWS = "t0";

    private static final Pattern COLUMN = Pattern.compile("c\\d+");
    private static final int LIMB_BITS = 62;
    private static final double LIMB = Math.scalb(1.0, LIMB_BITS);
    private static final double SMALLEST_IN_LIMBS = Math.scalb(1.0, -72);

    /**
     * One total.
     *
     * @param input a name, or {@code *} to count all rows
     * @param type that of the total
     * @param ofRemoved for an extreme, whether it is that of the rows taken away
     */
    record Total(Function function, String input, String type, boolean ofRemoved) {
        /** The total of rows that have a {@code _sign}. */
        String ofSignedRows() {
            return ofCells(
                    switch (function) {
                        case COUNT ->
                            input.equals("*") ? "_sign" : "CASE WHEN " + input + " IS NULL THEN 0 ELSE _sign END";
                        case SUM -> signed(input);
                        default -> "CASE WHEN _sign " + (ofRemoved ? "<" : ">") + " 0 THEN " + input + " END";
                    });
        }

        /** Combines counts or sums that each have a {@code _sign}. */
        String ofSignedCells(String totals) {
            return ofCells(signed(totals));
        }

        private static String signed(String value) {
            return "CASE WHEN _sign > 0 THEN " + value + " ELSE -" + value + " END";
        }

        /** Combines many totals. */
        String ofCells(String totals) {
            return function == Function.COUNT ? "sum(" + totals + ")::BIGINT" : function + "(" + totals + ")";
        }

        /** Combines two totals, either of which may be NULL for none. */
        String ofTwo(String one, String other) {
            return switch (function) {
                case MIN -> "least(" + one + ", " + other + ")";
                case MAX -> "greatest(" + one + ", " + other + ")";
                default -> "coalesce(" + one + " + " + other + ", " + one + ", " + other + ")";
            };
        }
    }

    /** How a count or a sum follows from a group's totals, which are given by their positions. */
    sealed interface Additive {
        @Nullable
        Number of(Number[] totals);

        default boolean isInDoubt(Number[] totals) {
            return false;
        }
    }

    /** The positions of the total that is an aggregate's value, and of the count at whose zero that value is NULL. */
    record Stored(int total, int present) {}

    private record Count(int count) implements Additive {
        @Override
        public Number of(Number[] totals) {
            return totals[count];
        }
    }

    private record ExactSum(int present, int sum) implements Additive {
        @Override
        public @Nullable Number of(Number[] totals) {
            return totals[present].longValue() == 0 ? null : totals[sum];
        }
    }

    private record FloatSum(int present, int fitting, int high, int middle, int low) implements Additive {
        @Override
        public @Nullable Number of(Number[] totals) {
            if (totals[present].longValue() == 0) {
                return null;
            }
            BigInteger sum = BigInteger.ZERO;
            for (int limb : List.of(high, middle, low)) {
                sum = sum.shiftLeft(LIMB_BITS).add(totals[limb] instanceof BigInteger part ? part : BigInteger.ZERO);
            }
            return Math.scalb(sum.doubleValue(), -2 * LIMB_BITS);
        }

        @Override
        public boolean isInDoubt(Number[] totals) {
            return !totals[fitting].equals(totals[present]);
        }
    }

    private final Map<String, String> arguments = new LinkedHashMap<>();
    /** In a step of their own, since DuckDB would compute a CASE among the arguments again for each use. */
    private final Map<String, String> limbs = new LinkedHashMap<>();

    private final List<Total> totals = new ArrayList<>();
    private final List<String> results = new ArrayList<>();
    private final List<Additive> additives = new ArrayList<>();
    private final List<String> doubts = new ArrayList<>();
    private boolean hasExtremes;

    /** Plans the totals of aggregates whose results have these DuckDB types. */
    Totals(List<PartialAggregate> aggregates, List<String> resultTypes) {
        count("*");
        for (int i = 0; i < aggregates.size(); i++) {
            results.add(plan(aggregates.get(i), resultTypes.get(i)));
        }
    }

    static String name(int position) {
        return "t" + position;
    }

    private String plan(PartialAggregate aggregate, String type) {
        String value = argument(aggregate);
        int present = count(value);
        String ifPresent = "CASE WHEN " + name(present) + " > 0 THEN %s END";
        return switch (aggregate.getFunction()) {
            case COUNT -> {
                additives.add(new Count(present));
                yield "coalesce(" + name(present) + ", 0)";
            }
            case SUM ->
                ifPresent.formatted(type.equals("DOUBLE") ? floatSum(value, present) : sum(value, present, type));
            case MIN -> ifPresent.formatted(extreme(Function.MIN, "<=", value, present, type));
            case MAX -> ifPresent.formatted(extreme(Function.MAX, ">=", value, present, type));
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown aggregate " + aggregate);
        };
    }

    private String argument(PartialAggregate aggregate) {
        String value = aggregate.getArgument();
        if (aggregate.getFilter().isEmpty()) {
            return value.isEmpty() ? "*" : input(value);
        }
        return input("CASE WHEN " + aggregate.getFilter() + " THEN " + (value.isEmpty() ? "true" : value) + " END");
    }

    /** Names an expression that is computed once for each row. It may use the names given before. */
    private String input(String expression) {
        return COLUMN.matcher(expression).matches()
                ? expression
                : arguments.computeIfAbsent(expression, _ -> "a" + arguments.size());
    }

    private int count(String value) {
        return add(new Total(Function.COUNT, value, "BIGINT", false));
    }

    private String sum(String value, int present, String type) {
        int sum = add(new Total(Function.SUM, value, type, false));
        if (type.equals("HUGEINT") || type.startsWith("DECIMAL")) {
            additives.add(new ExactSum(present, sum));
        }
        return name(sum);
    }

    /**
     * Doubles drift under subtraction, so each is cut without loss into three integers of 62 bits. A group that holds a
     * value too large or too small for that is in doubt for as long as it does.
     */
    private String floatSum(String value, int present) {
        String rest = input("CASE WHEN abs(%1$s) BETWEEN %2$s AND %3$s OR %1$s = 0 THEN %1$s::DOUBLE END"
                .formatted(value, SMALLEST_IN_LIMBS, LIMB));
        int fitting = count(rest);
        doubts.add(name(fitting) + " <> " + name(present));
        int[] sums = new int[3];
        for (int i = 0; i < sums.length; i++) {
            // Not rounded, which would give limbs of either sign, and DuckDB adds those a quarter more slowly.
            String whole = i < sums.length - 1 ? "trunc(" + rest + ")" : rest;
            String limb = limbs.computeIfAbsent(whole + "::BIGINT", _ -> "l" + limbs.size());
            sums[i] = add(new Total(Function.SUM, limb, "HUGEINT", false));
            rest = "((" + rest + " - " + whole + ") * " + LIMB + ")";
        }
        additives.add(new FloatSum(present, fitting, sums[0], sums[1], sums[2]));
        return "%s + (%s + %s / %s) / %s".formatted(name(sums[0]), name(sums[1]), name(sums[2]), LIMB, LIMB);
    }

    /** The extreme of the rows added is the answer, unless a row as extreme was taken away. */
    private String extreme(Function function, String asExtreme, String value, int present, String type) {
        String added = name(add(new Total(function, value, type, false)));
        String removed = name(add(new Total(function, value, type, true)));
        doubts.add("(" + name(present) + " > 0 AND " + removed + " " + asExtreme + " " + added + ")");
        hasExtremes = true;
        return added;
    }

    private int add(Total total) {
        if (!totals.contains(total)) {
            totals.add(total);
        }
        return totals.indexOf(total);
    }

    /** Adds the totals' inputs to the rows of a FROM clause. */
    String withArguments(String from) {
        return with(limbs, with(arguments, from));
    }

    private static String with(Map<String, String> names, String from) {
        return names.isEmpty()
                ? from
                : names.entrySet().stream()
                        .map(named -> named.getKey() + " AS " + named.getValue())
                        .collect(joining(", ", "FROM (SELECT *, ", " " + from + ")"));
    }

    List<Total> totals() {
        return totals;
    }

    /** Each aggregate, from a group's totals. */
    List<String> results() {
        return results;
    }

    /** Those of the aggregates that are counts, or sums of numbers. */
    List<Additive> additives() {
        return additives;
    }

    /** Where an aggregate stands, if it is a count or an exact sum among only counts and sums. A count is never NULL. */
    Optional<Stored> stored(int aggregate) {
        return switch (additives.size() == results.size() ? additives.get(aggregate) : null) {
            case Count(int count) -> Optional.of(new Stored(count, 0));
            case ExactSum(int present, int sum) -> Optional.of(new Stored(sum, present));
            case null, default -> Optional.empty();
        };
    }

    /** Conditions on a group's totals, under any of which its results cannot be trusted. */
    List<String> doubts() {
        return doubts;
    }

    boolean hasExtremes() {
        return hasExtremes;
    }
}
