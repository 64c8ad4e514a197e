package io.minitable.sql.lower;

import io.minitable.sql.lower.RowOrder.Placed;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Raw;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.With;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives the elements of a set, the rows of a list and those of a sorted subquery in their order to whatever takes rows as they come.
 * SQL promises no order there, but PostgreSQL keeps it and queries rely on that. DuckDB turns each subquery into a join, which
 * keeps the order of neither side.
 *
 * <pre>
 * SELECT array_agg(e) FROM t, unnest(a) e  →  SELECT array_agg(e ORDER BY t's row, n) FROM t, unnest(a) WITH ORDINALITY u (e, n)
 * </pre>
 */
final class KeepElementOrder {
    private static final Frame<Scalar> WHOLE_PARTITION = new Frame<>(
            Frame.Unit.ROWS,
            new Frame.Edge<>(Frame.Position.UNBOUNDED_PRECEDING, null),
            new Frame.Edge<>(Frame.Position.UNBOUNDED_FOLLOWING, null),
            Frame.Exclusion.NO_OTHERS);

    private final Variables variables;
    private final RowOrder ofJoinedRows;
    private final RowOrder ofAnyRows;

    KeepElementOrder(Variables variables) {
        this.variables = variables;
        this.ofJoinedRows = new RowOrder(variables, false);
        this.ofAnyRows = new RowOrder(variables, true);
    }

    Relation apply(Relation query) {
        return listed(withSameColumns(query));
    }

    private Relation withSameColumns(Relation rows) {
        return Widening.hidden(rows, rewrite(rows));
    }

    /** A sort keeps the columns that it gains, as a limit or projection above it must stay its neighbour. */
    private Relation rewrite(Relation operator) {
        if (operator instanceof With with) {
            return shared(with);
        }
        if (operator instanceof Limit(Sort(Relation.Recursion recursion, List<SortKey> keys), long count, long _)
                && keys.isEmpty()) {
            Placed first = new StampRounds(variables, ofAnyRows).first(count, (Relation.Recursion) rewrite(recursion));
            return Widening.hidden(operator, new Limit(first.sorted(), count, 0));
        }
        boolean takesColumnsByPosition = operator instanceof SetOperation || operator instanceof Relation.Recursion;
        return inOrder(Trees.mapSubqueries(operator, this::withSameColumns)
                .map(
                        takesColumnsByPosition ? this::withSameColumns : this::rewrite,
                        scalar -> Trees.replace(scalar, this::inOrder)));
    }

    /** The rows of a common table that has an order are numbered, and each use sorts them. */
    private Relation shared(With with) {
        Relation definition = withSameColumns(with.definition());
        Placed found = ofAnyRows.placed(definition).orElse(null);
        if (found == null) {
            return new With(with.name(), definition, rewrite(with.body()));
        }
        List<Variable> keys =
                found.order().stream().map(key -> (Variable) key.value()).toList();
        List<Binding> columns = new ArrayList<>();
        keys.forEach(key -> columns.add(variables.bind("position", key)));
        columns.addAll(Binding.passThrough(definition.columns()));
        Relation body = Trees.rewrite(
                with.body(),
                operator ->
                        operator instanceof Raw use && use.sql().equals(with.name()) ? sorted(use, keys) : operator);
        return new With(with.name(), new Project(found.rows(), columns), rewrite(body));
    }

    private Relation sorted(Raw use, List<Variable> keys) {
        List<Variable> own = keys.stream()
                .map(key -> variables.create("position", key.type()))
                .toList();
        Raw rows = new Raw(
                use.sql(), Stream.concat(own.stream(), use.columns().stream()).toList());
        return Widening.hidden(
                use, new Sort(rows, own.stream().map(RowOrder::ascending).toList()));
    }

    private Scalar inOrder(Scalar part) {
        return part instanceof Subquery array && array.kind() == Scalar.SubqueryKind.ARRAY
                ? array.withRelation(listed(array.relation()))
                : part;
    }

    private Relation listed(Relation rows) {
        if (rows instanceof With with) {
            return new With(with.name(), with.definition(), listed(with.body()));
        }
        return placedUnlessSorted(rows)
                .map(found -> Widening.hidden(rows, found.sorted()))
                .orElse(rows);
    }

    /** Rows need no numbers if their own {@code SELECT} sorts them. A later rewrite may part a subquery from that sort. */
    private Optional<Placed> placedUnlessSorted(Relation rows) {
        Relation limited = rows instanceof Project project && !Trees.hasScalar(project, Subquery.class::isInstance)
                ? project.input()
                : rows;
        return (limited instanceof Limit limit ? limit.input() : limited) instanceof Sort
                ? Optional.empty()
                : ofJoinedRows.placed(rows);
    }

    private Relation inOrder(Relation operator) {
        return switch (operator) {
            case Sort sort ->
                (Trees.contains(sort, Unnest.class::isInstance) ? ofAnyRows : ofJoinedRows)
                        .placed(sort.input())
                        .map(found -> new Sort(found.rows(), followed(sort.keys(), found.order())))
                        .orElse(sort);
            case Limit limit when limit.input() instanceof Sort -> limit;
            case Limit limit ->
                ofJoinedRows
                        .placed(limit.input())
                        .map(found -> Widening.hidden(limit, new Limit(found.sorted(), limit.count(), limit.offset())))
                        .orElse(limit);
            default ->
                Optional.of(operator)
                        .filter(_ -> operator.scalars().stream().anyMatch(KeepElementOrder::showsOrder))
                        .flatMap(_ -> ofAnyRows.placed(operator.inputs().getFirst()))
                        .map(found -> Widening.hidden(
                                operator,
                                operator.map(
                                        _ -> found.rows(),
                                        scalar -> showsOrder(scalar) ? orderedBy(scalar, found.order()) : scalar)))
                        .orElse(operator);
        };
    }

    private static boolean showsOrder(Scalar call) {
        return switch (call) {
            case Aggregate aggregate -> aggregate.takesRowsAsTheyCome();
            case Window window -> countsRows(window) || picksFromWholePartition(window);
            default -> false;
        };
    }

    /** Whether it tells apart the rows that its own order leaves equal. */
    private static boolean countsRows(Window window) {
        Frame<Scalar> frame = window.frame();
        return window.function().name().matches("row_number|lag|lead|ntile")
                || (frame != null && frame.unit() == Frame.Unit.ROWS && frame.exclusion() == Frame.Exclusion.NO_OTHERS);
    }

    private static boolean picksFromWholePartition(Window window) {
        return window.order().isEmpty()
                && window.frame() == null
                && (window.function().name().matches("(first|last|nth)_value")
                        || window.function().takesRowsAsTheyCome());
    }

    private static Scalar orderedBy(Scalar call, List<SortKey> order) {
        return call instanceof Window window
                ? new Window(
                        window.function(),
                        window.partition(),
                        followed(window.order(), order),
                        countsRows(window) ? window.frame() : WHOLE_PARTITION)
                : ((Aggregate) call).orderedBy(order);
    }

    private static List<SortKey> followed(List<SortKey> first, List<SortKey> then) {
        return Stream.concat(first.stream(), then.stream()).toList();
    }
}
