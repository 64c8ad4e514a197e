package io.minitable.planner;

import io.minitable.estimate.Formula;
import io.minitable.estimate.Variant;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Operators over one stored table, flattened so that each expression is in terms of the table's columns and of those
 * that the steps add. This is what can run beside the rows.
 *
 * @param conditions on the table's columns
 */
record Pipeline(
        Scan scan, Table.Stored table, List<Scalar> conditions, List<Step> steps, Map<Variable, Scalar> definitions) {
    private static final int MAX_EXPRESSION_SIZE = 20_000;

    /** Filters and projections alone. */
    static Optional<Pipeline> of(Relation relation) {
        return withSteps(relation).filter(pipeline -> pipeline.steps.isEmpty());
    }

    /** Steps may multiply the rows, so they are worth running beside them only below an aggregate. */
    static Optional<Pipeline> withSteps(Relation relation) {
        return flatten(relation, null);
    }

    /** On the right of a lateral join, the one row that a query starts from stands for each row on the left. */
    private static Optional<Pipeline> flatten(Relation relation, @Nullable Pipeline left) {
        return switch (relation) {
            case Scan scan
            when left == null && scan.table() instanceof Table.Stored table ->
                Optional.of(new Pipeline(
                        scan, table, List.of(), List.of(), Trees.definitions(Binding.passThrough(scan.columns()))));
            case Values values when values.equals(Values.ONE_ROW) -> Optional.ofNullable(left);
            case Filter filter -> flatten(filter.input(), left).flatMap(input -> input.filtered(filter.condition()));
            case Project project ->
                flatten(project.input(), left)
                        .filter(input -> input.canInline(project.scalars()))
                        .map(input -> input.projected(project.bindings()));
            case Unnest unnest ->
                flatten(unnest.input(), left)
                        .filter(input -> input.canInline(unnest.scalars()))
                        .map(input -> input.then(new Step.Unnest(unnest.arrays())));
            case Join join
            when SideDrafts.isLeaf(join.right()) ->
                flatten(join.left(), left)
                        .filter(input -> input.canInline(SideDrafts.stepOf(join).keys().stream()
                                .map(Step.Join.Key::value)
                                .toList()))
                        .map(input -> input.then(SideDrafts.stepOf(join)));
            case Join(JoinKind kind, Relation rows, Relation elements, Scalar condition)
            when kind == JoinKind.LEFT && condition.equals(Constant.TRUE) ->
                withOneForNone(elements)
                        .flatMap(padded -> flatten(rows, left).flatMap(input -> flatten(padded, input)));
            case Join join
            when join.kind() == JoinKind.INNER ->
                flatten(join.left(), left)
                        .flatMap(input -> flatten(join.right(), input))
                        .flatMap(input -> input.filtered(join.condition()));
            default -> Optional.empty();
        };
    }

    /** The elements of an array, or one NULL if it has none, as {@code LEFT JOIN unnest(tags) ON true} gives them. */
    private static Optional<Relation> withOneForNone(Relation elements) {
        if (elements instanceof Project project && project.input().columns().containsAll(project.scalars())) {
            return withOneForNone(project.input()).map(padded -> new Project(padded, project.bindings()));
        }
        if (!(elements instanceof Unnest unnest
                && unnest.input().equals(Values.ONE_ROW)
                && unnest.arrays().size() == 1
                && unnest.arrays().getFirst() instanceof Binding(Variable element, Call call)
                && call.name().equals("unnest"))) {
            return Optional.empty();
        }
        return Optional.of(new Unnest(
                Values.ONE_ROW,
                List.of(new Binding(
                        element,
                        call.map(array -> new Call(
                                "case",
                                List.of(
                                        Scalars.call(">", Scalars.call("cardinality", array), Scalars.integer(0)),
                                        array,
                                        new Call("array", List.of(new Constant(null, element.type())), array.type())),
                                array.type()))))));
    }

    boolean canCompute(Scalar scalar) {
        return !Scalars.contains(scalar, part -> switch (part) {
            case Variable variable -> !definitions.containsKey(variable);
            case Call call -> call.function().needsGateway() || Formula.needsGateway(call);
            default -> part instanceof Subquery || part instanceof Scalar.Raw;
        });
    }

    boolean canInline(List<Scalar> scalars) {
        return scalars.stream()
                .allMatch(scalar -> canCompute(scalar)
                        && Trees.isMovable(scalar)
                        && Trees.size(inline(scalar)) <= MAX_EXPRESSION_SIZE);
    }

    Scalar inline(Scalar scalar) {
        return Trees.substitute(scalar, definitions);
    }

    private Optional<Pipeline> filtered(Scalar condition) {
        if (Variant.exclusionIn(condition).isPresent()) {
            return Optional.of(then(new Step.Filter(condition)));
        }
        if (!canCompute(condition)) {
            return Optional.empty();
        }
        List<Scalar> onTable = new ArrayList<>(conditions);
        List<Step> later = new ArrayList<>(steps);
        for (Scalar conjunct : Scalars.conjuncts(inline(condition))) {
            if (steps.isEmpty()
                    || (Trees.isMovable(conjunct) && scan.columns().containsAll(Trees.variables(conjunct)))) {
                onTable.add(conjunct);
            } else {
                later.add(new Step.Filter(conjunct));
            }
        }
        return Optional.of(new Pipeline(scan, table, onTable, later, definitions));
    }

    private Pipeline projected(List<Binding> bindings) {
        Map<Variable, Scalar> projected = new HashMap<>(definitions);
        bindings.forEach(binding -> projected.put(binding.variable(), inline(binding.value())));
        return new Pipeline(scan, table, conditions, steps, projected);
    }

    private Pipeline then(Step step) {
        Map<Variable, Scalar> widened = new HashMap<>(definitions);
        step.columns().forEach(column -> widened.put(column, column));
        return new Pipeline(scan, table, conditions, Trees.append(steps, step.map(this::inline)), widened);
    }

    /** Whether two reads give the same groups. */
    boolean isRepeatable(List<Binding> keys) {
        List<Scalar> values = keys.stream().map(Binding::value).toList();
        return canInline(values)
                && fragment(values, true, List.of()).scalars().stream().allMatch(Trees::isMovable);
    }

    /** Whether every row has a value of its own. */
    boolean isUnique(Scalar value) {
        List<Integer> key = table.schema().keyColumns();
        return steps.isEmpty()
                && key.size() == 1
                && inline(value).equals(scan.columns().get(key.getFirst()));
    }

    /** Which variants of the query lack a row, for each side that differs among them. The gateway tests these. */
    List<Scalar> exclusions() {
        return steps.stream().flatMap(step -> exclusionIn(step).stream()).toList();
    }

    private static Optional<Scalar> exclusionIn(Step step) {
        return step instanceof Step.Filter filter ? Variant.exclusionIn(filter.condition()) : Optional.empty();
    }

    KeySelection keys() {
        return KeySelection.of(table.schema(), scan.columns(), conditions);
    }

    /** For rows that are known to lie in the ranges of its {@link #keys}. */
    Pipeline withinKeys() {
        return new Pipeline(scan, table, keys().residual(), steps, definitions);
    }

    /** Whether rows that come in key order, or in its reverse, are sorted this way already. */
    boolean isKeyOrder(List<SortKey> order, boolean descending) {
        List<Variable> key =
                table.schema().keyColumns().stream().map(scan.columns()::get).toList();
        int fixed = keys().fixedColumns();
        int next = fixed;
        for (SortKey sortKey : order) {
            int position = key.indexOf(inline(sortKey.value()));
            if (next == key.size() || (position >= 0 && position < fixed)) {
                continue;
            }
            if (position != next++ || sortKey.descending() != descending) {
                return false;
            }
        }
        return true;
    }

    /** The fragment that computes these from the pipeline's rows. */
    Fragment fragment(List<? extends Scalar> outputs, boolean aggregated, List<PartialAggregate> aggregates) {
        Map<Variable, Scalar> numbered = new HashMap<>();
        for (Variable column : scan.columns()) {
            boolean isLast = numbered.size() == table.schema().columns().size();
            numbered.put(column, isLast ? Columns.COMMIT_TIMESTAMP : Columns.read(numbered.size(), column.type()));
        }
        steps.stream()
                .flatMap(step -> step.columns().stream())
                .forEach(column -> numbered.put(
                        column, Columns.added(numbered.size() - scan.columns().size(), column.type())));
        return new Fragment(
                        conditions,
                        steps.stream()
                                .filter(step -> exclusionIn(step).isEmpty())
                                .toList(),
                        outputs.stream().map(this::inline).toList(),
                        aggregated,
                        aggregates.stream()
                                .map(aggregate -> aggregate.map(this::inline))
                                .toList(),
                        List.of(),
                        null)
                .map(scalar -> Trees.substitute(scalar, numbered));
    }
}
