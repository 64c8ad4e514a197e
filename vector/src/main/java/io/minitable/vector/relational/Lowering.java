package io.minitable.vector.relational;

import com.google.common.base.Suppliers;
import io.minitable.estimate.Refusal;
import io.minitable.sql.digits.Recipe;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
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
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Relation.With;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the operators of one query into nodes of a dataflow. It computes nothing. */
final class Lowering {
    private static final Set<String> UPPER_BOUNDS = Set.of("<", "<=", "=");

    private final Dataflow flow;
    private final Map<String, Function<List<Variable>, View>> commonTables = new HashMap<>();

    Lowering(Dataflow flow) {
        this.flow = flow;
    }

    View view(Relation relation) {
        return switch (relation) {
            case Relation.Raw read -> read(read);
            case Values values -> values(values);
            case Filter filter -> filter(filter);
            case Project project -> {
                View input = checked(view(project.input()), project.scalars());
                yield input.withOnly(project.columns(), columns(input, project.scalars()));
            }
            case Aggregation aggregation ->
                new GroupLowering(this, checked(view(aggregation.input()), aggregation.scalars()))
                        .aggregation(aggregation);
            case Windowing windowing ->
                new GroupLowering(this, checked(view(windowing.input()), windowing.scalars())).windowing(windowing);
            case Relation.Unnest unnest -> unnest(unnest);
            case Join join -> join(join.kind(), view(join.left()), view(join.right()), join.condition());
            case SetOperation set -> setOperation(set);
            case Sort sort -> {
                View input = checked(view(sort.input()), sort.scalars());
                yield input.sortedBy(order(input, sort.keys()));
            }
            case Limit limit -> SortedRows.of(view(limit.input()), limit.count(), limit.offset());
            case With table -> with(table);
            case Relation.Recursion _, Relation.Scan _ -> throw new Unsupported("operator");
        };
    }

    /** The same rows. An expression that may refuse the query is computed for each, even if the answer does not need its value. */
    private View checked(View input, List<Scalar> scalars) {
        Mask rows = input.rows();
        for (Scalar scalar : scalars) {
            if (mayRefuse(scalar)) {
                rows = switch (scalar) {
                    case Window _, Aggregate _ ->
                        checked(input.withRows(rows), GroupLowering.operandsOf(scalar))
                                .rows();
                    default -> rows.after(column(input, scalar));
                };
            }
        }
        return input.withRows(rows);
    }

    private static boolean mayRefuse(Scalar scalar) {
        return Scalars.contains(scalar, Refusal::mayBeRaisedBy);
    }

    private View read(Relation.Raw read) {
        String name = read.sql();
        Function<List<Variable>, View> common = commonTables.get(name);
        if (common != null) {
            return common.apply(read.columns());
        }
        Dataflow dataflow = flow;
        List<SqlType> types = read.columns().stream().map(Variable::type).toList();
        return Union.all(
                IntStream.range(0, flow.host().pagesOf(name, types).size())
                        .mapToObj(page -> flow.shared(
                                        PageNode.class,
                                        List.of(name, types, page),
                                        () -> new PageNode(
                                                dataflow,
                                                () -> dataflow.host()
                                                        .pagesOf(name, types)
                                                        .get(page)))
                                .view(read.columns()))
                        .toList(),
                read.columns());
    }

    /** A definition that nothing reads is not lowered. */
    private View with(With table) {
        Supplier<View> rows = Suppliers.memoize(() -> view(table.definition()));
        commonTables.put(
                table.name(),
                variables -> rows.get()
                        .withOnly(
                                variables, rows.get().columns(table.definition().columns())));
        return view(table.body());
    }

    private View values(Values values) {
        if (values.scalars().stream().allMatch(Constant.class::isInstance)) {
            List<SqlType> types = values.columns().stream().map(Variable::type).toList();
            return flow.shared(
                            PageNode.class,
                            List.of(types, values.rows()),
                            () -> PageNode.constant(flow, types, values.rows()))
                    .view(values.columns());
        }
        View one = values(Values.ONE_ROW);
        return Union.all(
                values.rows().stream()
                        .map(row -> one.with(values.columns(), columns(one, row)))
                        .toList(),
                values.columns());
    }

    /** In the rows that pass {@code place <= 3}, that column need only be known below 4. */
    private View filter(Filter filter) {
        View input = view(filter.input());
        List<Scalar> conditions = Scalars.conjuncts(filter.condition());
        View output = input.withRows(passing(input, conditions));
        for (Scalar condition : conditions) {
            OptionalLong ceiling = CappedRank.ceilingIn(condition);
            if (ceiling.isPresent()
                    && condition instanceof Call call
                    && UPPER_BOUNDS.contains(call.name())
                    && call.arguments().getFirst() instanceof Variable variable) {
                output = output.with(
                        List.of(variable), List.of(input.column(variable).knownBelow(ceiling.getAsLong())));
            }
        }
        return output;
    }

    private View unnest(Relation.Unnest unnest) {
        if (unnest.scalars().stream().anyMatch(PlanFunction.FIRST_OF_EQUALS::is)) {
            throw new Unsupported("function");
        }
        if (unnest.scalars().stream()
                .anyMatch(set -> ArrayFunctions.stepsOfLongSeries(set).isPresent())) {
            throw new Unsupported("size");
        }
        View input = view(unnest.input()).inOrder();
        return Unnesting.of(input, columns(input, unnest.scalars()), Binding.variables(unnest.arrays()));
    }

    View join(JoinKind kind, View left, View right, Scalar condition) {
        List<Pairs.Key> keys = new ArrayList<>();
        List<Scalar> rest = new ArrayList<>();
        for (Scalar conjunct : Scalars.conjuncts(condition)) {
            Equality.in(FinalFunction.expanded(conjunct))
                    .map(equality -> isOver(equality.one(), left) ? equality : equality.swapped())
                    .filter(equality -> isOver(equality.one(), left) && isOver(equality.other(), right))
                    .ifPresentOrElse(equality -> keys.add(key(equality, left, right)), () -> rest.add(conjunct));
        }
        return Pairs.join(kind, left, keys.isEmpty() ? right.inOrder() : right, keys, pairs -> passing(pairs, rest));
    }

    private Pairs.Key key(Equality equality, View left, View right) {
        ColumnNode one = column(left, equality.one());
        ColumnNode other = column(right, equality.other());
        return new Pairs.Key(one, other, Equality.commonType(one.type, other.type), equality.matchesNulls());
    }

    private static boolean isOver(Scalar scalar, View side) {
        Set<Variable> variables = Trees.variables(scalar);
        return !variables.isEmpty() && side.columns().keySet().containsAll(variables);
    }

    private View setOperation(SetOperation set) {
        boolean isUnion = set.operator() == SetOperator.UNION;
        List<View> branches = set.inputs().stream()
                .flatMap(input -> isUnion ? branchesOf(input) : Stream.of(input))
                .map(branch -> {
                    View rows = view(branch).inOrder();
                    return rows.withOnly(set.columns(), rows.columns(branch.columns()));
                })
                .toList();
        View all = Union.all(branches, set.columns());
        if (set.all() && isUnion) {
            return all;
        } else if (set.all()) {
            throw new Unsupported("operator");
        }
        GroupNumbers numbers = GroupNumbers.of(flow, all.columns(set.columns()));
        Union union = Union.of(branches.stream().map(View::rows).toList());
        Mask first = numbers.groupsOf(union.rowsOf(0, 1));
        Mask others = numbers.groupsOf(union.rowsOf(1, branches.size()));
        BinaryOperator<BitSet> operation =
                isUnion ? RowSets::either : set.operator() == SetOperator.INTERSECT ? RowSets::both : RowSets::without;
        return View.of(
                Mask.of(set.operator(), List.of(first, others), () -> operation.apply(first.rows(), others.rows())),
                set.columns(),
                IntStream.range(0, set.columns().size()).mapToObj(numbers::key).toList());
    }

    private static Stream<Relation> branchesOf(Relation rows) {
        return rows instanceof SetOperation set && set.all() && set.operator() == SetOperator.UNION
                ? rows.inputs().stream().flatMap(Lowering::branchesOf)
                : Stream.of(rows);
    }

    /** Each condition is computed only for the rows that passed those before it. */
    Mask passing(View input, List<Scalar> conditions) {
        Mask rows = input.rows();
        for (Scalar condition : conditions) {
            rows = condition.equals(Constant.TRUE) ? rows : rows.where(column(input, condition));
        }
        return rows;
    }

    /** The exact key of a quotient takes microseconds, so its double goes first and leaves it only the near ties. */
    List<OrderKey> order(View input, List<SortKey> keys) {
        List<OrderKey> order = new ArrayList<>();
        for (SortKey key : keys) {
            Function<Scalar, OrderKey> by =
                    value -> OrderKey.of(column(input, value), key.descending(), key.nullsFirst());
            if (PlanFunction.RECIPE_KEY.is(key.value())) {
                Recipe.plainValue(key.value().children().getFirst())
                        .ifPresent(plain -> order.add(by.apply(plain).approximate()));
            }
            order.add(by.apply(key.value()));
        }
        return order;
    }

    List<ColumnNode> columns(View input, List<? extends Scalar> scalars) {
        return scalars.stream().map(scalar -> column(input, scalar)).toList();
    }

    ColumnNode column(View input, Scalar scalar) {
        return switch (scalar) {
            case Variable variable -> input.column(variable);
            case Constant constant -> ColumnNode.of(flow, constant);
            case Subquery subquery -> new SubqueryLowering(this, input).column(subquery);
            default -> Formula.of(scalar, operand -> column(input, operand)).column(flow);
        };
    }
}
