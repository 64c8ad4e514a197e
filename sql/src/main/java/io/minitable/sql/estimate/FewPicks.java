package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Doubts an aggregation of the rows that an extreme or one sampled row picks, below it or in a total's {@code FILTER} or argument.
 * Some sampled row passes whatever the source has, and only several show that many of the source's do.
 */
public final class FewPicks {
    /** With fewer sampled rows in all, what is picked may be no more than those. */
    private static final long ROWS = 5;

    private final Scaling scaling;
    private final Aggregates aggregates;
    private final List<Binding> counts = new ArrayList<>();

    /** For each pick, the sampled rows that pass it, and those that add to its total. */
    private final List<List<Scalar>> tests = new ArrayList<>();

    FewPicks(Scaling scaling, Aggregates aggregates) {
        this.scaling = scaling;
        this.aggregates = aggregates;
    }

    /** Takes in a total of sampled rows, whose operands are rewritten. */
    void add(Aggregate total) {
        for (List<Scalar> conditions : conditionsOf(total, scaling)) {
            tests.add(conditions.stream().<Scalar>map(this::count).toList());
        }
    }

    /** The rows of a window, with the tests of a total that it scales. */
    static Relation testedUnder(Aggregate total, Relation rows, Scaling scaling) {
        Relation tested =
                mayAllBePicked(rows, scaling) ? probed(rows, List.of(Scalars.integer(1), Scalars.integer(1))) : rows;
        for (List<Scalar> conditions : conditionsOf(total, scaling)) {
            List<Binding> flags = conditions.stream()
                    .map(condition -> scaling.variables().bind("picked", Domains.orNull(condition)))
                    .toList();
            List<Binding> columns = new ArrayList<>(Binding.passThrough(rows.columns()));
            columns.addAll(flags);
            tested = probed(new Project(tested, columns), List.copyOf(Binding.variables(flags)));
        }
        return tested;
    }

    /** For each pick in a total, that a row passes it, and that it adds to the total. */
    private static List<List<Scalar>> conditionsOf(Aggregate total, Scaling scaling) {
        return total.children().stream()
                .filter(_ -> !scaling.rate().isWhole())
                .flatMap(operand -> picksIn(operand, scaling))
                .distinct()
                .map(pick -> List.of(isSomething(pick), addsTo(total)))
                .toList();
    }

    /** Takes in the rows of the aggregation, which may all have been picked. Their extremes are only a listing of them. */
    void addRows(Relation rows, Aggregation aggregation, Variable support) {
        if (mayAllBePicked(rows, scaling)
                && aggregation.aggregates().stream()
                        .anyMatch(result -> !RowAggregates.EXTREMES.contains(((Aggregate) result.value()).name()))) {
            tests.add(List.of(support, support));
        }
    }

    private static boolean mayAllBePicked(Relation rows, Scaling scaling) {
        return !scaling.rate().isWhole()
                && scaling.caveats().contains(Caveat.AT_EXTREME)
                && Trees.containsScalar(rows, scaling::isPick);
    }

    /** The innermost tests with a part that picks, and the columns that were made of such tests. */
    static Stream<Scalar> picksIn(Scalar value, Scaling scaling) {
        if (!Scalars.contains(value, scaling::isPick) || Scalars.isVolatile(value)) {
            return Stream.empty();
        }
        List<Scalar> inner = value.children().stream()
                .flatMap(part -> picksIn(part, scaling))
                .toList();
        return inner.isEmpty() && (value instanceof Variable || value.type().equals(SqlType.BOOLEAN))
                ? Stream.of(value)
                : inner.stream();
    }

    private static Scalar addsTo(Aggregate total) {
        Stream<Scalar> values = total.arguments().stream()
                .map(value -> total.name().equals("count") ? isPresent(value) : isSomething(value));
        return Scalars.and(Stream.concat(Stream.of(total.filter()).filter(Objects::nonNull), values)
                .toList());
    }

    private static Scalar isSomething(Scalar value) {
        if (value.type().equals(SqlType.BOOLEAN)) {
            return value;
        }
        return Numbers.isNumber(value.type())
                ? Scalars.call("<>", Numbers.asDouble(value), Numbers.real(0))
                : isPresent(value);
    }

    private static Scalar isPresent(Scalar value) {
        return Scalars.call("not", Scalars.call("is null", value));
    }

    private Variable count(Scalar condition) {
        counts.add(scaling.variables().bind("picked", aggregates.add(Aggregates.countRows(Domains.orNull(condition)))));
        return counts.getLast().variable();
    }

    /** The columns that the aggregation must give for the tests. */
    List<Binding> counts() {
        return counts;
    }

    Relation tested(Relation groups) {
        Relation tested = groups;
        for (List<Scalar> test : tests) {
            tested = probed(tested, test);
        }
        return tested;
    }

    private static Relation probed(Relation rows, List<Scalar> test) {
        return Probe.of(Probe.Test.SEVERAL_PICKED, rows, List.of(), test, List.of())
                .attached();
    }

    /** A total of all but the picked rows is fair, and one of none is as good as any other zero. */
    static boolean mislead(Summary whole) {
        return Stream.of(whole.total(0), whole.total(1)).allMatch(FewPicks::areFew);
    }

    /** Whether an answer that shows so many sampled rows must be refused, where no probe has counted those that were picked. */
    public static boolean misleadIn(Estimates query, long shownRows) {
        return query.caveats().contains(Caveat.AT_EXTREME)
                && areFew((double) shownRows)
                && Probe.allIn(query.relation()).stream().noneMatch(probe -> probe.test() == Probe.Test.SEVERAL_PICKED);
    }

    private static boolean areFew(double rows) {
        return rows > 0 && rows < ROWS;
    }
}
