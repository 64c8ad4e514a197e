package io.minitable.sql.lookup;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the {@link Demand} that each join and subquery makes, and carries it down to the tables. */
final class Demands {
    /** The scans of stored tables, each with its own conditions. */
    final Map<Scan, List<Scalar>> conditions = new LinkedHashMap<>();

    final ListMultimap<Scan, Demand> byScan = LinkedListMultimap.create();

    /** The binder may put one subquery in two places, which need not make the same demands. */
    private final Set<Scan> repeated = new HashSet<>();

    private final Variables variables;

    Demands(Relation pushedDown, Variables variables) {
        this.variables = variables;
        visit(pushedDown, List.of(), List.of());
        repeated.forEach(scan -> {
            byScan.removeAll(scan);
            conditions.put(scan, List.of());
        });
    }

    /** {@code around} has the relations whose columns a correlated subquery may use, the innermost last. */
    private void visit(Relation operator, List<Demand> demands, List<Relation> around) {
        for (Scalar scalar : operator.scalars()) {
            visitSubqueries(scalar, operator, around);
        }
        switch (operator) {
            case Scan scan
            when scan.table() instanceof Table.Stored -> {
                if (conditions.put(scan, List.of()) != null) {
                    repeated.add(scan);
                }
                byScan.putAll(scan, onColumnsOf(scan, demands));
            }
            case Filter filter when CommonUse.at(filter).isEmpty() -> visitFilter(filter, demands, around);
            case Project project -> visit(project.input(), Demand.below(demands, project::bindings), around);
            case Aggregation groups
            when groups.groupingSets().isEmpty() -> visit(groups.input(), Demand.below(demands, groups::keys), around);
            case Windowing windowing ->
                visit(windowing.input(), Demand.below(demands, () -> partitionOf(windowing)), around);
            case Sort(Relation input, var _) -> visit(input, demands, around);
            case Unnest(Relation input, var _) -> visit(input, onColumnsOf(input, demands), around);
            case Join join -> visitJoin(join, demands, around);
            case SetOperation both -> visitBoth(both, demands, around);
            default -> operator.inputs().forEach(input -> visit(input, List.of(), around));
        }
    }

    private static List<Demand> onColumnsOf(Relation input, List<Demand> demands) {
        return Demand.below(demands, () -> Binding.passThrough(input.columns()));
    }

    private static List<Binding> partitionOf(Windowing windowing) {
        return Binding.passThrough(windowing.input().columns().stream()
                .filter(column -> windowing.windows().stream()
                        .allMatch(each -> each.value() instanceof Scalar.Window window
                                && window.partition().contains(column)))
                .toList());
    }

    private static Demand demand(List<Scalar> conditions, Relation own, Relation supplier) {
        return new Demand(Match.allIn(conditions, own.columns(), supplier.columns()), supplier, false);
    }

    private void visitJoin(Join join, List<Demand> demands, List<Relation> around) {
        List<Scalar> on = Scalars.conjuncts(join.condition());
        List<Demand> left =
                join.kind().keepsLeft() ? demands : Trees.append(demands, demand(on, join.left(), join.right()));
        List<Demand> right =
                join.kind().keepsRight() ? demands : Trees.append(demands, demand(on, join.right(), join.left()));
        visit(join.left(), onColumnsOf(join.left(), left), around);
        visit(join.right(), onColumnsOf(join.right(), right), Trees.append(around, join.left()));
    }

    private void visitBoth(SetOperation both, List<Demand> demands, List<Relation> around) {
        Function<Relation, List<Demand>> onSide = side -> Demand.below(
                demands,
                () -> Streams.zip(both.columns().stream(), side.columns().stream(), Binding::new)
                        .toList());
        List<Demand> right = onSide.apply(both.right());
        if (both.operator() != SetOperator.UNION && hasNoNull(both.right())) {
            right = Trees.append(
                    right,
                    new Demand(
                            Match.equalities(both.right().columns(), both.left().columns()), both.left(), false));
        }
        visit(both.left(), onSide.apply(both.left()), around);
        visit(both.right(), right, around);
    }

    private void visitFilter(Filter filter, List<Demand> inherited, List<Relation> around) {
        List<Scalar> conjuncts = Scalars.conjuncts(filter.condition());
        List<Demand> demands = new ArrayList<>(inherited);
        around.forEach(outer -> demands.add(demand(conjuncts, filter.input(), outer)));
        conjuncts.forEach(conjunct -> demandOf(conjunct, filter.input()).ifPresent(demands::add));
        demands.addAll(UncomputedConstants.demandsIn(conjuncts, variables));
        visit(filter.input(), onColumnsOf(filter.input(), demands), around);
        if (filter.input() instanceof Scan scan) {
            conditions.replace(scan, conjuncts);
        }
    }

    /** Of {@code x IN (…)}, {@code x = (…)} and {@code EXISTS (… WHERE y = x)}. */
    private static Optional<Demand> demandOf(Scalar condition, Relation rows) {
        return switch (condition) {
            case Subquery list when isMembership(list) -> Optional.of(among(list.operands(), list));
            case Subquery search
            when search.kind() == SubqueryKind.EXISTS ->
                searched(search.relation()).map(filter -> demand(Scalars.conjuncts(filter.condition()), rows, filter));
            case Call call
            when call.name().matches("=|equals any")
                    && call.arguments().getLast() instanceof Subquery list
                    && list.kind() == (call.name().equals("=") ? SubqueryKind.SCALAR : SubqueryKind.ARRAY) ->
                Optional.of(among(call.arguments().subList(0, 1), list));
            default -> Optional.empty();
        };
    }

    private static Demand among(List<Scalar> values, Subquery list) {
        return new Demand(Match.equalities(values, list.relation().columns()), list.relation(), false);
    }

    private static boolean isMembership(Subquery subquery) {
        return subquery.kind() == SubqueryKind.ANY && subquery.operator().equals("=");
    }

    private static Optional<Filter> searched(Relation rows) {
        return switch (rows) {
            case Filter filter -> Optional.of(filter);
            case Project _, Sort _, Limit _ -> searched(rows.inputs().getFirst());
            default -> Optional.empty();
        };
    }

    private void visitSubqueries(Scalar scalar, Relation operator, List<Relation> around) {
        scalar.children().forEach(child -> visitSubqueries(child, operator, around));
        if (scalar instanceof Subquery subquery) {
            List<Demand> demands = operator.inputs().stream()
                    .filter(input -> isMembership(subquery)
                            && hasNoNull(subquery.relation())
                            && subquery.operands().stream().allMatch(operand -> Match.isOver(operand, input.columns())))
                    .map(input -> new Demand(
                            Match.equalities(subquery.relation().columns(), subquery.operands()), input, true))
                    .toList();
            visit(
                    subquery.relation(),
                    demands,
                    Stream.concat(around.stream(), operator.inputs().stream()).toList());
        }
    }

    /** A NULL would change a {@code NOT IN} or an {@code EXCEPT} without matching any value. */
    private static boolean hasNoNull(Relation rows) {
        return rows.columns().stream().allMatch(column -> isNeverNull(column, rows));
    }

    private static boolean isNeverNull(Scalar value, Relation rows) {
        int position = rows.columns().indexOf(Conditions.unwidened(value));
        return position >= 0
                && switch (rows) {
                    case Scan(Table.Stored table, var _, var _) ->
                        table.schema().keyColumns().contains(position);
                    case Scan(Table.Virtual table, var _, var _) ->
                        table.isFixed() && table.rows().get().stream().allMatch(row -> row[position] != null);
                    case Join join -> !join.kind().keepsRight() && isNeverNull(value, join.left());
                    case SetOperation both ->
                        both.inputs().stream()
                                .allMatch(side -> isNeverNull(side.columns().get(position), side));
                    case Filter filter -> isNeverNull(value, filter.input());
                    case Project project ->
                        isNeverNull(project.bindings().get(position).value(), project.input());
                    default -> false;
                };
    }
}
