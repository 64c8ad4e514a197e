package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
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
        if (scaling.rate().isWhole()) {
            return;
        }
        total.children().stream()
                .flatMap(operand -> picksIn(operand, scaling))
                .distinct()
                .forEach(pick -> tests.add(List.of(count(isSomething(pick)), count(addsTo(total)))));
    }

    /** Takes in the rows of the aggregation, which may all have been picked. Their extremes are only a listing of them. */
    void addRows(Relation rows, Aggregation aggregation, Variable support) {
        if (!scaling.rate().isWhole()
                && scaling.caveats().contains(Caveat.AT_EXTREME)
                && Trees.containsScalar(rows, scaling::isPick)
                && aggregation.aggregates().stream()
                        .anyMatch(result -> !RowAggregates.EXTREMES.contains(((Aggregate) result.value()).name()))) {
            tests.add(List.of(support, support));
        }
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
        return Numbers.isNumber(value.type()) ? Scalars.call("<>", value, Scalars.integer(0)) : isPresent(value);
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
            tested = Probe.of(Probe.Test.SEVERAL_PICKED, tested, List.of(), test, List.of())
                    .attached();
        }
        return tested;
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
