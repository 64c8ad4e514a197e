package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Doubts the totals of one aggregation whose {@code FILTER} or argument picks rows by an extreme, or by one sampled row. Some sampled
 * row passes whatever the source has, and only several show that many of the source's do.
 */
public final class FewPicks {
    /** With fewer sampled rows in all, what is picked may be no more than those. */
    public static final long ROWS = 5;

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
        total.children().stream()
                .flatMap(operand -> picksIn(operand, scaling))
                .distinct()
                .forEach(pick -> tests.add(List.of(count(isSomething(pick)), count(addsTo(total)))));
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
        return Stream.of(whole.total(0), whole.total(1)).allMatch(rows -> rows > 0 && rows < ROWS);
    }
}
