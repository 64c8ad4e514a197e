package io.minitable.sql.lookup;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Values that are computed from the rows of a relation. */
record Supply(Relation rows, List<Scalar> values) {
    /**
     * A supply with at least these values, which leaves out the work that they do not need. That includes whatever could choose
     * other rows the next time, such as a {@code LIMIT} among ties, and whatever depends on an outer query.
     */
    Supply relaxed() {
        return switch (rows) {
            case Filter filter ->
                from(filter.input()).where(CommonUse.at(filter).isPresent() ? Constant.TRUE : filter.condition());
            case Project project -> through(project.input(), project.bindings());
            case Aggregation groups
            when groups.groupingSets().isEmpty()
                    && !groups.keys().isEmpty()
                    && isOver(Binding.variables(groups.keys())) -> through(groups.input(), groups.keys());
            case Limit limit when isRepeatable(limit) -> this;
            case Limit _, Sort _, Windowing _, Unnest _
            when isOver(rows.inputs().getFirst().columns()) ->
                from(rows.inputs().getFirst());
            case Join join when !join.kind().keepsRight() && isOver(join.left().columns()) -> from(join.left());
            case Join join
            when !join.kind().keepsLeft()
                    && isOver(join.right().columns())
                    && Trees.outerVariables(join.right()).isEmpty() -> from(join.right());
            default -> this;
        };
    }

    private boolean isOver(List<Variable> columns) {
        return columns.containsAll(Trees.variables(values));
    }

    private Supply from(Relation input) {
        return new Supply(input, values).relaxed();
    }

    private Supply through(Relation input, List<Binding> columns) {
        Map<Variable, Scalar> definitions = Trees.definitions(columns);
        List<Scalar> inlined = values.stream()
                .map(value -> Trees.substitute(value, definitions))
                .toList();
        return inlined.stream()
                        .allMatch(value -> Trees.isMovable(value) && Trees.size(value) <= Demand.MAX_EXPRESSION_SIZE)
                ? new Supply(input, inlined).relaxed()
                : this;
    }

    private Supply where(Scalar condition) {
        return new Supply(
                Conditions.filter(
                        rows,
                        Scalars.conjuncts(condition).stream()
                                .filter(each -> Match.isOver(each, rows.columns()))
                                .toList()),
                values);
    }

    /** The query of the values, if it can be run by itself, and gives the same rows whenever it reads the same snapshot. */
    Optional<Relation> query(Variables variables) {
        Relation query = new Project(
                rows, values.stream().map(value -> variables.bind("key", value)).toList());
        return Optional.of(query).filter(Supply::isRepeatable);
    }

    private static boolean isRepeatable(Relation rows) {
        Relation withoutFirstKeys = Trees.rewrite(
                rows,
                operator -> operator instanceof Limit limit && hasNoTies(limit.input()) ? limit.input() : operator);
        return Trees.outerVariables(rows).isEmpty()
                && !SettleCommonTables.mayDiffer(withoutFirstKeys)
                && !Trees.contains(
                        rows,
                        operator -> operator instanceof Relation.Raw
                                || (operator instanceof Scan scan
                                        && scan.table() instanceof Table.Virtual table
                                        && !table.isFixed()))
                && !Trees.containsScalar(
                        rows, part -> part instanceof Call call && call.name().startsWith("minitable_"));
    }

    /** Whether they are the rows of one table, sorted by all of its key. */
    private static boolean hasNoTies(Relation rows) {
        if (!(rows instanceof Sort sort)
                || Trees.contains(
                        sort.input(),
                        operator -> !(operator instanceof Scan
                                || operator instanceof Filter
                                || operator instanceof Project))) {
            return false;
        }
        Supply order = new Supply(sort.input(), sort.scalars()).relaxed();
        return order.scan()
                .filter(scan -> scan.table() instanceof Table.Stored table
                        && table.schema().keyColumns().stream()
                                .map(scan.columns()::get)
                                .allMatch(order.values::contains))
                .isPresent();
    }

    /** The scan, if the rows are some of one table's. */
    Optional<Scan> scan() {
        Relation leaf = rows;
        while (leaf instanceof Filter filter) {
            leaf = filter.input();
        }
        return leaf instanceof Scan scan ? Optional.of(scan) : Optional.empty();
    }
}
