package io.minitable.estimate;

import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives figures a companion: a whole number that says something of the aggregates that they are computed from, such as how many
 * sampled rows those have. It follows the figures from their aggregation through expressions, joins and unions, and the
 * companion of several aggregates is the least of theirs.
 *
 * <pre>
 * Project[rate = e / n](Aggregation[e, n])  →  Project[rate = e / n, c = least(c1, c2)](Aggregation[e, n, c1, c2])
 * </pre>
 */
abstract class Companions {
    final Variables variables;

    /** Rows that have gained columns, and the companions in terms of those. */
    record Widened(Relation rows, List<Scalar> companions) {
        static Widened not(Relation rows) {
            return new Widened(rows, List.of());
        }

        /** NULL if there is none. */
        Scalar least() {
            return switch (companions.size()) {
                case 0 -> new Constant(null, SqlType.BIGINT);
                case 1 -> companions.getFirst();
                default -> new Call("least", companions, SqlType.BIGINT);
            };
        }
    }

    Companions(Variables variables) {
        this.variables = variables;
    }

    /** Adds the companions that the expression itself gives, and the columns whose companions count for it. */
    abstract void read(Scalar figure, List<Scalar> companions, Set<Variable> columns);

    /** The companions of these columns of an aggregation. */
    abstract Widened ofAggregates(Aggregation groups, Set<Variable> figures);

    /** Those that a common table with other uses has for these columns. It cannot be given any for one use alone. */
    abstract List<Scalar> ofShared(Set<Variable> figures);

    /** The companion, in rows where an outer join may have found no partner on this side to take it from. */
    abstract Scalar orMissing(Scalar companion, Relation padded);

    final Widened of(Relation rows, Set<Variable> wanted) {
        Set<Variable> figures = new LinkedHashSet<>(rows.columns());
        figures.retainAll(wanted);
        if (figures.isEmpty() || CommonUse.at(rows).isPresent()) {
            return new Widened(rows, ofShared(figures));
        }
        return switch (rows) {
            case Project project -> projected(project, figures);
            case Aggregation groups -> ofAggregates(groups, figures);
            case Join join -> joined(join, figures);
            case SetOperation union when isUnionAll(union) -> united(union, figures);
            case Filter _, Sort _, Limit _, Windowing _, Unnest _ -> {
                if (rows instanceof Windowing windowing) {
                    // A function of other rows' figures is taken to be as good as the row's own.
                    windowing.windows().stream()
                            .filter(window -> wanted.contains(window.variable()))
                            .forEach(window -> figures.addAll(Trees.variables(
                                    Aggregates.functionOf(window.value()).arguments())));
                }
                Widened input = of(rows.inputs().getFirst(), figures);
                yield new Widened(rows.map(_ -> input.rows, scalar -> scalar), input.companions);
            }
            default -> Widened.not(rows);
        };
    }

    static boolean isUnionAll(SetOperation operation) {
        return operation.operator() == SetOperator.UNION && operation.all();
    }

    /** The companions of expressions over the rows. */
    final Widened over(Relation rows, List<Scalar> figures) {
        List<Scalar> companions = new ArrayList<>();
        Set<Variable> columns = new LinkedHashSet<>();
        figures.forEach(figure -> read(figure, companions, columns));
        Widened input = of(rows, columns);
        companions.addAll(input.companions);
        return new Widened(input.rows, companions.stream().distinct().toList());
    }

    private Widened projected(Project project, Set<Variable> figures) {
        Widened input = over(
                project.input(),
                project.bindings().stream()
                        .filter(column -> figures.contains(column.variable()))
                        .map(Binding::value)
                        .toList());
        if (input.companions.isEmpty()) {
            return Widened.not(project);
        }
        Binding companion = variables.bind("companion", input.least());
        return new Widened(
                new Project(input.rows, Trees.append(project.bindings(), companion)), List.of(companion.variable()));
    }

    private Widened joined(Join join, Set<Variable> figures) {
        Widened left = of(join.left(), figures);
        Widened right = of(join.right(), figures);
        return new Widened(
                new Join(join.kind(), left.rows, right.rows, join.condition()),
                Stream.concat(
                                left.companions.stream()
                                        .map(own -> join.kind().keepsRight() ? orMissing(own, join.left()) : own),
                                right.companions.stream()
                                        .map(own -> join.kind().keepsLeft() ? orMissing(own, join.right()) : own))
                        .toList());
    }

    private Widened united(SetOperation union, Set<Variable> figures) {
        Widened left = of(union.left(), inBranch(union, union.left(), figures));
        Widened right = of(union.right(), inBranch(union, union.right(), figures));
        if (left.companions.isEmpty() && right.companions.isEmpty()) {
            return Widened.not(union);
        }
        Variable companion = variables.create("companion", SqlType.BIGINT);
        return new Widened(
                new SetOperation(
                        SetOperator.UNION,
                        true,
                        after(union.left().columns(), left),
                        after(union.right().columns(), right),
                        Trees.append(union.columns(), companion)),
                List.of(companion));
    }

    /** The columns of a branch that become these of the operation. */
    static Set<Variable> inBranch(SetOperation operation, Relation branch, Set<Variable> columns) {
        return IntStream.range(0, operation.columns().size())
                .filter(i -> columns.contains(operation.columns().get(i)))
                .mapToObj(branch.columns()::get)
                .collect(Collectors.toSet());
    }

    /** These columns of the rows, and then their least companion. */
    final Relation after(List<Variable> columns, Widened rows) {
        return rows.rows
                                .columns()
                                .equals(Stream.concat(columns.stream(), rows.companions.stream())
                                        .toList())
                        && rows.companions.size() == 1
                ? rows.rows
                : new Project(
                        rows.rows,
                        Trees.append(Binding.passThrough(columns), variables.bind("companion", rows.least())));
    }
}
