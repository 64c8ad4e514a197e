package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.FunctionKind;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Lowers the aggregations and windows over one input. */
record GroupLowering(Lowering lowering, View input) {
    private static final Set<String> MERGES = Set.of("sum", "min", "max");

    View aggregation(Aggregation aggregation) {
        List<Variable> keys = Binding.variables(aggregation.keys());
        List<List<Variable>> sets = aggregation.groupingSets().isEmpty() ? List.of(keys) : aggregation.groupingSets();
        return Union.all(sets.stream().map(set -> grouped(aggregation, set)).toList(), aggregation.columns());
    }

    /** The groups of one grouping set. Its other keys are NULL. */
    private View grouped(Aggregation aggregation, List<Variable> set) {
        Map<Variable, Scalar> definitions = Trees.definitions(aggregation.keys());
        List<ColumnNode> keys = set.stream()
                .map(key -> column(requireNonNull(definitions.get(key))))
                .toList();
        List<Aggregate> calls = aggregation.aggregates().stream()
                .map(binding -> callOf(binding.value()))
                .toList();
        if (aggregation.groupingSets().isEmpty()
                && !input.uniqueKeys().isEmpty()
                && keys.containsAll(input.uniqueKeys())
                && calls.stream().allMatch(GroupLowering::isItsOnlyValue)) {
            List<ColumnNode> columns = new ArrayList<>(keys);
            calls.forEach(call -> columns.add(column(call.arguments().getFirst())));
            return input.withOnly(aggregation.columns(), columns);
        }
        GroupNumbers numbers = GroupNumbers.of(input.rows().flow, keys);
        List<ColumnNode> columns = new ArrayList<>();
        for (Binding key : aggregation.keys()) {
            int position = set.indexOf(key.variable());
            columns.add(position < 0 ? column(new Constant(null, key.variable().type())) : numbers.key(position));
        }
        for (Aggregate call : calls) {
            columns.add(
                    call.name().equals("grouping") ? column(grouping(call, set)) : aggregate(call, numbers, List.of()));
        }
        return View.of(numbers.groupsOf(input.rows()), aggregation.columns(), columns);
    }

    static Aggregate callOf(Scalar aggregate) {
        if (aggregate instanceof Aggregate call) {
            return call;
        }
        throw new Unsupported("aggregate");
    }

    /** Whether the aggregate of one row is that row's value. */
    private static boolean isItsOnlyValue(Aggregate call) {
        return MERGES.contains(call.name())
                && call.filter() == null
                && Encoding.areAlike(call.type(), call.arguments().getFirst().type());
    }

    private static Constant grouping(Aggregate call, List<Variable> set) {
        int bits = 0;
        for (Scalar key : call.arguments()) {
            bits = bits << 1 | (set.contains(key) ? 0 : 1);
        }
        return Scalars.integer(bits);
    }

    /** A column of the groups, whose rows come in this order and then in the input's. */
    ColumnNode aggregate(Aggregate call, GroupNumbers numbers, List<OrderKey> order) {
        boolean isOrderedSet = Builtins.kindOf(call.name()).orElse(null) == FunctionKind.ORDERED_SET;
        Scalar value = isOrderedSet ? call.order().getFirst().value() : firstArgument(call);
        View passed = input.withRows(
                lowering.passing(input, call.filter() == null ? List.of() : Scalars.conjuncts(call.filter())));
        Function<Mask, AggregateColumn.Operands> over = rows -> new AggregateColumn.Operands(
                numbers, numbers.groupsOf(input.rows()), rows, column(value), call.distinct(), List.of());
        return TalliedColumn.of(call, over.apply(passed.rows())).orElseGet(() -> {
            Scalar isPresent = Scalars.call("not", new Call("is null", List.of(value), SqlType.BOOLEAN));
            Mask rows = HolisticColumn.takesNulls(call) ? passed.rows() : lowering.passing(passed, List.of(isPresent));
            List<SortKey> own = call.distinct() && call.order().isEmpty()
                    ? List.of(new SortKey(value, false, false))
                    : call.order();
            return HolisticColumn.of(
                    call,
                    over.apply(rows)
                            .orderedBy(input.sortedBy(order)
                                    .sortedBy(lowering.order(input, own))
                                    .order()));
        });
    }

    /** A count of rows counts a constant. */
    private static Scalar firstArgument(Aggregate call) {
        return call.arguments().isEmpty() ? Constant.TRUE : call.arguments().getFirst();
    }

    /** As in PostgreSQL, the rows come out sorted for the windows. */
    View windowing(Windowing windowing) {
        View output = input;
        for (Binding binding : windowing.windows()) {
            if (!(binding.value() instanceof Window window)) {
                throw new Unsupported("window");
            }
            List<ColumnNode> partition = lowering.columns(input, window.partition());
            List<OrderKey> order = lowering.order(input, window.order());
            output = output.with(
                            List.of(binding.variable()),
                            List.of(window(window, GroupNumbers.of(input.rows().flow, partition), order)))
                    .sortedBy(order)
                    .sortedBy(partition.stream()
                            .map(key -> OrderKey.of(key, false, false))
                            .toList());
        }
        return output;
    }

    private ColumnNode window(Window window, GroupNumbers numbers, List<OrderKey> order) {
        Aggregate call = window.function();
        if (WindowFrame.isWhole(window) && Builtins.kindOf(call.name()).orElse(null) == FunctionKind.AGGREGATE) {
            return numbers.spread(aggregate(call, numbers, order));
        }
        Partitions partitions = Partitions.of(numbers, input.rows(), order, input.order());
        Optional<Rank> rank = Rank.named(call.name());
        if (rank.isPresent()) {
            return WindowColumn.of(rank.get(), partitions);
        }
        ColumnNode result = WindowColumn.of(window, partitions, column(filtered(call, firstArgument(call))));
        return call.arguments().size() < 3 ? result : withDefault(window, partitions, result);
    }

    /** The default of {@code lag} or {@code lead} stands in where the same function of a constant is NULL. */
    private ColumnNode withDefault(Window window, Partitions partitions, ColumnNode neighbour) {
        Aggregate call = window.function();
        var ofConstant =
                new Aggregate(call.name(), call.arguments(), false, null, List.of(), call.side(), SqlType.BOOLEAN);
        ColumnNode exists =
                WindowColumn.of(new Window(ofConstant, List.of(), List.of(), null), partitions, column(Constant.TRUE));
        ColumnNode otherwise = column(call.arguments().getLast());
        List<Variable> operands = List.of(
                new Variable(0, "exists", SqlType.BOOLEAN),
                new Variable(1, "neighbour", call.type()),
                new Variable(2, "default", call.arguments().getLast().type()));
        return new Formula(
                        choice(operands.get(0), operands.get(1), operands.get(2)),
                        operands,
                        List.of(exists, neighbour, otherwise))
                .column(neighbour.flow);
    }

    /** What an aggregate or a window computes for each row. Its arguments are NULL where its filter fails. */
    static List<Scalar> operandsOf(Scalar fold) {
        Aggregate call = fold instanceof Window window ? window.function() : (Aggregate) fold;
        return fold.children().stream()
                .map(operand -> call.arguments().contains(operand) ? filtered(call, operand) : operand)
                .toList();
    }

    private static Scalar filtered(Aggregate call, Scalar argument) {
        return call.filter() == null ? argument : choice(call.filter(), argument, new Constant(null, argument.type()));
    }

    private static Scalar choice(Scalar condition, Scalar result, Scalar otherwise) {
        return new Call("case", List.of(condition, result, otherwise), result.type());
    }

    private ColumnNode column(Scalar scalar) {
        return lowering.column(input, scalar);
    }
}
