package io.minitable.estimate;

import com.google.common.collect.Streams;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Distinctions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Shows that the {@linkplain RepeatedRows copies} of a sampled row differ in some expressions, so that they need not be numbered, which no
 * shard could do. A join with a series of days copies a row once for each day. An {@code unnest} copies it once for each element, and there the
 * copies of an element that its array repeats are marked.
 *
 * @param marks columns of the rows that are false in all but one of the copies that agree
 */
record DistinctCopies(Relation rows, List<Variable> marks) {
    /** Empty if copies may agree in all the expressions for another reason. */
    static Optional<DistinctCopies> of(Relation rows, List<Scalar> sameness, Scaling scaling) {
        if (rows.equals(Values.ONE_ROW)
                || scaling.lineageOf(rows)
                        .filter(known -> known.shape().isRows()
                                ? known.key().isUnique()
                                : known.key().isUniqueOn(sameness))
                        .isPresent()) {
            return Optional.of(new DistinctCopies(rows, List.of()));
        } else if (!rows.scalars().stream().allMatch(Trees::isMovable)) {
            return Optional.empty();
        }
        return switch (rows) {
            case Filter filter ->
                of(filter.input(), sameness, scaling)
                        .map(input -> new DistinctCopies(new Filter(input.rows, filter.condition()), input.marks));
            case Project project -> projected(project, sameness, scaling);
            case Unnest unnest ->
                of(unnest.input(), sameness, scaling)
                        .flatMap(input -> input.unnested(unnest.arrays(), sameness, scaling.variables()));
            case Join join ->
                of(join.left(), sameness, scaling)
                        .flatMap(left -> of(join.right(), sameness, scaling)
                                .map(right -> new DistinctCopies(
                                        new Join(join.kind(), left.rows, right.rows, join.condition()),
                                        Stream.concat(left.marks.stream(), right.marks.stream())
                                                .toList())));
            case SetOperation union
            when sameness.stream().anyMatch(value -> Distinctions.labelsBranches(value, union)) ->
                Optional.of(new DistinctCopies(rows, List.of()))
                        .filter(_ ->
                                union.inputs().stream().allMatch(side -> differIn(side, union, sameness, scaling)));
            default -> Optional.empty();
        };
    }

    /** Whether the copies within one side of a union differ, with no need of marks. */
    private static boolean differIn(Relation side, SetOperation union, List<Scalar> sameness, Scaling scaling) {
        var renaming = new Project(
                side,
                Streams.zip(union.columns().stream(), side.columns().stream(), Binding::new)
                        .toList());
        return projected(renaming, sameness, scaling)
                .filter(copies -> copies.marks.isEmpty())
                .isPresent();
    }

    private static Optional<DistinctCopies> projected(Project project, List<Scalar> sameness, Scaling scaling) {
        Map<Variable, Scalar> definitions = Trees.definitions(project.bindings());
        return of(
                        project.input(),
                        sameness.stream()
                                .map(value -> Trees.substitute(value, definitions))
                                .toList(),
                        scaling)
                .map(input -> new DistinctCopies(
                        new Project(
                                input.rows,
                                Stream.concat(project.bindings().stream(), Binding.passThrough(input.marks).stream())
                                        .toList()),
                        input.marks));
    }

    private Optional<DistinctCopies> unnested(List<Binding> arrays, List<Scalar> sameness, Variables variables) {
        Binding set = arrays.getFirst();
        boolean isMarked = PlanFunction.FIRST_OF_EQUALS.is(arrays.getLast().value());
        if (arrays.size() > (isMarked ? 2 : 1)
                || sameness.stream()
                        .noneMatch(value -> Distinctions.tellsApart(
                                value, set.variable(), Distinctions.isDailySeries(set.value())))) {
            return Optional.empty();
        } else if (Distinctions.isSeries(set.value())) {
            return Optional.of(new DistinctCopies(new Unnest(rows, arrays), marks));
        }
        // Shards compare elements as texts.
        SqlType type = set.variable().type();
        if (!type.isInteger() && !type.is(PgType.TEXT) && !type.is(PgType.VARCHAR) && !type.is(PgType.UUID)) {
            return Optional.empty();
        }
        Binding isFirst = isMarked
                ? arrays.getLast()
                : variables.bind("first", PlanFunction.FIRST_OF_EQUALS.call(SqlType.BOOLEAN, set.value()));
        return Optional.of(
                new DistinctCopies(new Unnest(rows, List.of(set, isFirst)), Trees.append(marks, isFirst.variable())));
    }

    /** Conditions that one of the copies that agree meets. A row that an outer join has padded has no mark. */
    List<Scalar> conditions() {
        return marks.stream()
                .map(mark -> Scalars.call("coalesce", mark, Constant.TRUE))
                .toList();
    }
}
