package io.minitable.sql.lower;

import io.minitable.sql.function.JavaFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.lower.RowOrder.Placed;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Raw;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.List;

/**
 * Numbers the rows of a recursion as its rounds make them. Above a correlated one is too late: DuckDB runs the rounds of all outer rows
 * together, holds back rows that a filter has thinned, and parts them by an unstable sort before a window counts them.
 *
 * <p>A row carries its number in a <em>stamp</em>, an interval such as {@code 3 days -72 hours}. All stamps are equal, so that
 * {@code UNION} still finds its duplicates.
 */
record StampRounds(Variables variables, RowOrder order) {
    private static final Scalar TICK =
            new Scalar.Raw("CAST(" + JavaFunction.TICK.sql("''") + " AS BIGINT)", List.of(), SqlType.BIGINT);

    /** The microseconds can undo 10⁸ days, and the months count how often the number has passed that. */
    private static final String STAMP = "(to_months(CAST({0} // 100000000 AS INTEGER))"
            + " + to_days(CAST({0} % 100000000 - {0} // 100000000 * 30 AS INTEGER))"
            + " - to_microseconds({0} % 100000000 * 86400000000))";

    private static final String NUMBER =
            "((datepart('year', {0}) * 12 + datepart('month', {0})) * 100000030 + datepart('day', {0}))";

    Placed apply(Recursion recursion) {
        return numbered(withStamps(recursion), recursion.columns());
    }

    /**
     * The rounds up to the one that has the last wanted row, so that they can be sorted even if the recursion is endless. A
     * second stamp carries how many rows the earlier rounds had.
     */
    Placed first(long wantedRows, Recursion recursion) {
        Recursion stamped = withStamps(recursion);
        Relation step = Trees.rewrite(
                stamped.step(),
                operator -> operator instanceof Raw use && use.sql().equals(stamped.name())
                        ? new Filter(
                                use, Scalars.call("<", rowsSoFar(stamped), new Constant(wantedRows, SqlType.BIGINT)))
                        : operator);
        var ended = new Recursion(
                stamped.name(),
                stamped.all(),
                Widening.with(stamped.seed(), List.of(stamp(new Constant(0L, SqlType.BIGINT)))),
                lastAsStamp(Widening.with(step, List.of(variables.bind("rows", rowsSoFar(stamped)))), step.columns()),
                Trees.append(stamped.columns(), variables.create("earlier", SqlType.INTERVAL)));
        return numbered(Widening.hidden(stamped, ended), recursion.columns());
    }

    /** In the step: the rows of the last round and of those before it. */
    private Scalar rowsSoFar(Recursion stamped) {
        Variable earlier = variables.create("earlier", SqlType.INTERVAL);
        List<Variable> others = stamped.columns().stream()
                .map(column -> variables.create(column.name(), column.type()))
                .toList();
        Binding before = variables.bind(
                "before", Scalars.aggregate("max", new Scalar.Raw(NUMBER, List.of(earlier), SqlType.BIGINT)));
        Binding last = variables.bind("last", Scalars.aggregate("count", earlier));
        var counts = new Aggregation(
                new Raw(stamped.name(), Trees.append(others, earlier)), List.of(), List.of(), List.of(before, last));
        Binding sum = variables.bind(
                "rows", new Scalar.Raw("({0} + {1})", List.of(before.variable(), last.variable()), SqlType.BIGINT));
        return new Subquery(SubqueryKind.SCALAR, List.of(), "", new Project(counts, List.of(sum)), SqlType.BIGINT);
    }

    private Binding stamp(Scalar number) {
        return variables.bind("stamp", new Scalar.Raw(STAMP, List.of(number), SqlType.INTERVAL));
    }

    private Recursion withStamps(Recursion recursion) {
        boolean roundsHaveAnOrder =
                recursion.inputs().stream().anyMatch(part -> order.placed(part).isPresent());
        Relation step = Trees.rewrite(
                recursion.step(),
                operator -> roundsHaveAnOrder
                                && operator instanceof Raw use
                                && use.sql().equals(recursion.name())
                        ? sorted(use)
                        : operator);
        Variable stamp = variables.create("stamp", SqlType.INTERVAL);
        return new Recursion(
                recursion.name(),
                recursion.all(),
                stamped(recursion.seed(), recursion.all()),
                stamped(step, recursion.all()),
                Trees.append(recursion.columns(), stamp));
    }

    /** The rows of the last round, in their order. */
    private Relation sorted(Raw use) {
        Variable stamp = variables.create("stamp", SqlType.INTERVAL);
        Placed rows = numbered(new Raw(use.sql(), Trees.append(use.columns(), stamp)), use.columns());
        return Widening.hidden(use, new Sort(rows.rows(), rows.order()));
    }

    private Placed numbered(Relation stamped, List<Variable> columns) {
        Binding number = variables.bind(
                "number", new Scalar.Raw(NUMBER, List.of(stamped.columns().getLast()), SqlType.BIGINT));
        return new Placed(
                new Project(stamped, Trees.append(Binding.passThrough(columns), number)),
                List.of(RowOrder.ascending(number.variable())));
    }

    private Relation stamped(Relation round, boolean keepsDuplicates) {
        Relation numbered = order.placed(round)
                .map(found -> counted(found, keepsDuplicates ? List.of() : round.columns()))
                .orElseGet(() -> ticked(round));
        return lastAsStamp(numbered, round.columns());
    }

    private Relation lastAsStamp(Relation numbered, List<Variable> columns) {
        return new Project(
                numbered,
                Trees.append(
                        Binding.passThrough(columns), stamp(numbered.columns().getLast())));
    }

    private Relation ticked(Relation rows) {
        return Widening.with(rows, List.of(variables.bind("tick", TICK)));
    }

    /**
     * Each row draws a tick, so a count from the round's first stays below those of the next round.
     *
     * @param unique the columns by which duplicates are dropped. Whichever is kept must have the number of the first.
     */
    private Relation counted(Placed round, List<Variable> unique) {
        Relation ticked = ticked(round.rows());
        Binding first = least(ticked, List.of());
        Binding count = Widening.rowNumber(variables, round.order());
        Relation counted = Widening.with(
                new Windowing(ticked, List.of(first, count)),
                List.of(variables.bind(
                        "number",
                        new Scalar.Raw(
                                "({0} + {1} - 1)", List.of(first.variable(), count.variable()), SqlType.BIGINT))));
        return unique.isEmpty() ? counted : new Windowing(counted, List.of(least(counted, List.copyOf(unique))));
    }

    /** The smallest value of the last column. */
    private Binding least(Relation rows, List<Scalar> partition) {
        return variables.bind(
                "least", new Window(Scalars.aggregate("min", rows.columns().getLast()), partition, List.of(), null));
    }
}
