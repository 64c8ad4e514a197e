package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A test that some rows inside a query must pass before the query is answered. It travels through the planner as a filter,
 * which keeps the columns that it needs, and is then run apart from the query, on the same reads.
 *
 * @param bucket tells apart the rows that are compared with each other
 * @param totals values that are added up in a bucket, and count as zero where it is missing
 * @param statistics values that are averaged in a bucket
 */
public record Probe(Test test, Relation rows, Scalar bucket, List<Scalar> totals, List<Scalar> statistics) {
    /** How many parts the hashes of a probed sample are split into. */
    public static final int PARTS = 2;

    private static final String MARKER = "minitable_probe";

    /** Bounds the size of a summary. Rows that share a bucket are compared together. */
    private static final int BUCKETS = 16_384;

    private static final Variant FIRST_HALF = new Variant(PARTS, 0b01, Variant.Doubt.NONE);
    private static final Variant SECOND_HALF = new Variant(PARTS, 0b10, Variant.Doubt.NONE);

    /** What is asked of the rows. */
    enum Test {
        /** Aggregates stay the same with every doubt, and on each half of the sample. */
        STABLE_AGGREGATES(new Variant(1, 1, Variant.Doubt.ABSENCE), FIRST_HALF, SECOND_HALF),
        /** Values that are only listed stay the same without thin groups, and on each half. */
        STABLE_VALUES(new Variant(1, 1, Variant.Doubt.THIN_GROUPS), FIRST_HALF, SECOND_HALF),
        /** A listing has the same rows without thin groups. */
        STABLE_LISTING(new Variant(1, 1, Variant.Doubt.THIN_GROUPS)),
        /** There are groups, and few of the sampled rows lie in thin ones. */
        FILLED,
        /** The same, but it is only asked of groups that are under one of the tests of stability. */
        FILLED_IF_TESTED,
        /** There are groups. */
        NOT_EMPTY,
        /** A lookup of many keys found enough of them to be scaled. */
        ENOUGH_KEYS;

        @SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
        private final List<Variant> others;

        Test(Variant... others) {
            this.others = List.of(others);
        }
    }

    static Probe of(
            Test test, Relation rows, List<? extends Scalar> keys, List<Scalar> totals, List<Scalar> statistics) {
        String holes =
                IntStream.range(0, keys.size()).mapToObj(i -> ", {" + i + "}").collect(Collectors.joining());
        return new Probe(
                test,
                rows,
                new Scalar.Raw(
                        "CAST(hash(0" + holes + ") % " + BUCKETS + " AS BIGINT)", List.copyOf(keys), SqlType.BIGINT),
                totals,
                statistics);
    }

    /** The rows, with a test of how many they are. */
    static Relation counting(Test test, Relation rows) {
        return of(test, rows, List.of(), List.of(Scalars.integer(1)), List.of()).attached();
    }

    /** The rows, with this probe attached. */
    Relation attached() {
        List<Scalar> parts = List.of(Constant.text(test.name()), bucket, listOf(totals), listOf(statistics));
        return new Filter(rows, new Call(MARKER, parts, SqlType.BOOLEAN));
    }

    private static Scalar listOf(List<Scalar> values) {
        return new Call(MARKER + " values", values, SqlType.BOOLEAN);
    }

    static Optional<Probe> at(Relation operator) {
        if (!(operator instanceof Filter(Relation rows, Call(String name, List<Scalar> parts, var _))
                && name.equals(MARKER))) {
            return Optional.empty();
        }
        Test test = Test.valueOf(String.valueOf(((Constant) parts.getFirst()).value()));
        return Optional.of(new Probe(
                test, rows, parts.get(1), parts.get(2).children(), parts.get(3).children()));
    }

    /** The probes of a query, inner ones first. Rows that differ with those of an outer query cannot be run apart. */
    public static List<Probe> allIn(Relation query) {
        List<Probe> probes = new ArrayList<>();
        Relation _ = Trees.rewrite(query, operator -> {
            at(operator).filter(_ -> Trees.outerVariables(operator).isEmpty()).ifPresent(probes::add);
            return operator;
        });
        return probes;
    }

    /** Takes out the markers that no probe will use, so that a query with no probe costs nothing more. */
    static Relation pruned(Relation relation) {
        Optional<Probe> probe = at(relation);
        if (probe.isPresent() && !probe.get().test.others.isEmpty()) {
            return relation;
        }
        if (probe.isPresent() && probe.get().test == Test.FILLED_IF_TESTED) {
            return pruned(probe.get().rows);
        }
        return Variant.WHOLE.fill(Trees.mapChildren(relation, Probe::pruned));
    }

    /** Whether there is such a marker that no probe of aggregates covers yet, outside the parts that are exempt. */
    static boolean hasUntested(Relation relation, Predicate<Scalar> marker, Predicate<Relation> isExempt) {
        if (isExempt.test(relation)
                || at(relation)
                        .filter(probe -> probe.test == Test.STABLE_AGGREGATES)
                        .isPresent()) {
            return false;
        }
        List<Relation> children = new ArrayList<>();
        Relation _ = Trees.mapChildren(relation, child -> {
            children.add(child);
            return child;
        });
        return relation.scalars().stream().anyMatch(scalar -> Scalars.contains(scalar, marker))
                || children.stream().anyMatch(child -> hasUntested(child, marker, isExempt));
    }

    /** What it asks, for {@code EXPLAIN}. */
    public String description() {
        return switch (test) {
            case STABLE_AGGREGATES, STABLE_VALUES ->
                "the estimates are the same without thin groups, and on each half of the sample";
            case STABLE_LISTING -> "the same rows are listed without thin groups";
            case FILLED, FILLED_IF_TESTED -> "few sampled rows are in thin groups";
            case NOT_EMPTY -> "some group is sampled";
            case ENOUGH_KEYS -> "enough of the keys are sampled";
        };
    }

    boolean comparesHalves() {
        return test.others.contains(FIRST_HALF);
    }

    /** The {@link Summary summaries} of all the variants that the test needs, in one query. */
    public Relation summaries(Variables variables) {
        List<Variant> variants =
                Stream.concat(Stream.of(Variant.WHOLE), test.others.stream()).toList();
        return IntStream.range(0, variants.size())
                .mapToObj(i -> variants.get(i).apply(summary(i, variables)))
                .reduce((left, right) -> new SetOperation(SetOperator.UNION, true, left, right, left.columns()))
                .orElseThrow();
    }

    private Relation summary(int variant, Variables variables) {
        List<Binding> values = new ArrayList<>();
        totals.forEach(total -> values.add(variables.bind("total", fold("sum", total))));
        statistics.forEach(statistic -> values.add(variables.bind("statistic", fold("avg", statistic))));
        List<Binding> keys =
                List.of(variables.bind("variant", Scalars.integer(variant)), variables.bind("bucket", bucket));
        return new Aggregation(rows, keys, List.of(), values);
    }

    private static Scalar fold(String function, Scalar value) {
        return new Scalar.Raw(function + "(CAST({0} AS DOUBLE))", List.of(value), SqlType.DOUBLE);
    }

    /** Why the query must be refused, given the rows of the {@link #summaries}. */
    public Optional<Refusal> judge(List<@Nullable Object[]> summaries) {
        Summary whole = Summary.of(summaries, 0);
        return switch (test) {
            case FILLED, FILLED_IF_TESTED -> Optional.of(Refusal.THIN_GROUPS).filter(_ -> !ThinGroups.areFew(whole));
            case NOT_EMPTY -> Optional.of(Refusal.NO_WITNESS).filter(_ -> whole.total(0) == 0);
            case ENOUGH_KEYS -> Optional.of(Refusal.KEY_OUTSIDE_SAMPLE).filter(_ -> whole.total(0) < ThinGroups.ROWS);
            case STABLE_AGGREGATES, STABLE_VALUES, STABLE_LISTING ->
                IntStream.range(0, totals.size() + statistics.size())
                        .mapToObj(column -> judge(new Stability(whole, column, column < totals.size()), summaries))
                        .flatMap(Optional::stream)
                        .findFirst();
        };
    }

    private Optional<Refusal> judge(Stability column, List<@Nullable Object[]> summaries) {
        if (column.movesIn(Summary.of(summaries, 1))) {
            return Optional.of(Refusal.THIN_GROUPS);
        }
        return Optional.of(Refusal.DRIFT)
                .filter(_ -> comparesHalves() && column.driftsIn(Summary.of(summaries, 2), Summary.of(summaries, 3)));
    }
}
