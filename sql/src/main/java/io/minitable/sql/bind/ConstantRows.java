package io.minitable.sql.bind;

import com.google.common.collect.Streams;
import io.minitable.core.MinitableException;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.compute.BoxedArguments;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.ValueOrder;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the values of a list that is written in the query, as {@code unnest(ARRAY[…])}, {@code generate_series}, {@code VALUES} or a union. */
final class ConstantRows {
    /** Every whole percentile. */
    static final int MAX_ROWS = 101;

    private ConstantRows() {}

    /** The expression of each column in each row, before any filter. Empty if the relation is no such list, or is long. */
    static Optional<List<Map<Variable, Scalar>>> of(Relation list) {
        Optional<List<Map<Variable, Scalar>>> rows = switch (list) {
            case Relation.Values values
            when values.rows().size() <= MAX_ROWS ->
                Optional.of(values.rows().stream().map(row -> named(list, row)).toList());
            case Filter filter when CommonUse.at(filter).isEmpty() -> of(filter.input());
            case Project project -> of(project.input()).map(input -> computed(input, project.scalars(), list));
            case SetOperation union
            when union.operator() == SetOperator.UNION && union.all() ->
                of(union.left())
                        .flatMap(left -> of(union.right())
                                .map(right -> Stream.concat(
                                                computed(left, union.left().columns(), list).stream(),
                                                computed(right, union.right().columns(), list).stream())
                                        .toList()));
            case Unnest(Relation input, List<Binding> sets)
            when input.equals(Relation.Values.ONE_ROW) && sets.size() == 1 ->
                elementsOf(sets.getFirst().value())
                        .map(elements -> elements.stream()
                                .limit(MAX_ROWS + 1)
                                .map(element -> named(list, List.of(element)))
                                .toList());
            default -> Optional.empty();
        };
        return rows.filter(all -> !all.isEmpty()
                && all.size() <= MAX_ROWS
                && list.scalars().stream().allMatch(Trees::isMovable)
                && Trees.outerVariables(list).isEmpty());
    }

    private static Map<Variable, Scalar> named(Relation list, List<Scalar> row) {
        return Trees.definitions(
                Streams.zip(list.columns().stream(), row.stream(), Binding::new).toList());
    }

    /** What cannot be computed here stays as its column. */
    private static List<Map<Variable, Scalar>> computed(
            List<Map<Variable, Scalar>> rows, List<? extends Scalar> values, Relation list) {
        return rows.stream()
                .map(row -> named(
                        list,
                        Streams.zip(
                                        values.stream(),
                                        list.columns().stream(),
                                        (value, column) -> valueOf(Trees.substitute(value, row))
                                                .<Scalar>map(known -> new Constant(known, column.type()))
                                                .orElse(column))
                                .toList()))
                .toList();
    }

    private static Optional<List<Scalar>> elementsOf(Scalar set) {
        return switch (set) {
            case Constant(List<?> elements, SqlType type) ->
                Optional.of(elements.stream()
                        .<Scalar>map(each -> new Constant(each, type.element()))
                        .toList());
            case Scalar.Cast(Scalar array, SqlType type) ->
                elementsOf(array)
                        .map(all -> all.stream()
                                .map(each -> Scalars.cast(each, type.element()))
                                .toList());
            case Call call when call.name().equals("array") -> Optional.of(call.arguments());
            case Call call
            when call.name().equals("unnest") -> elementsOf(call.arguments().getFirst());
            case Call call when call.name().equals("generate_series") -> seriesOf(call);
            default -> Optional.empty();
        };
    }

    private static Optional<List<Scalar>> seriesOf(Call series) {
        List<BigDecimal> numbers =
                numbersOf(series).stream().map(ValueOrder::exact).toList();
        if (numbers.size() < 3 || numbers.getLast().signum() == 0) {
            return Optional.empty();
        }
        BigDecimal step = numbers.getLast();
        return Optional.of(Stream.iterate(
                        numbers.getFirst(), next -> next.compareTo(numbers.get(1)) != step.signum(), step::add)
                .limit(MAX_ROWS + 1)
                .<Scalar>map(each -> new Constant(Folding.number(each, series.type()), series.type()))
                .toList());
    }

    private static List<Number> numbersOf(Scalar operation) {
        return operation.children().stream()
                .flatMap(operand -> valueOf(operand).stream())
                .filter(Number.class::isInstance)
                .map(Number.class::cast)
                .toList();
    }

    /** The value of a constant, or of arithmetic on such. Numerics are computed in decimals, so that {@code 1 - 90 / 100.0} is a tenth. */
    static Optional<Object> valueOf(Scalar scalar) {
        if (scalar instanceof Constant constant) {
            return Optional.ofNullable(constant.value());
        }
        List<Number> operands = Numbers.isNumber(scalar.type()) ? numbersOf(scalar) : List.of();
        try {
            if (scalar instanceof Scalar.Cast && operands.size() == 1) {
                return Optional.of(Folding.number(operands.getFirst(), scalar.type()));
            } else if (!(scalar instanceof Call call && call.name().matches("[-+*/]") && operands.size() == 2)) {
                return Optional.empty();
            } else if (!call.type().isNumeric()) {
                return Optional.ofNullable(Bodies.of(call))
                        .map(body ->
                                (Number) body.apply(new BoxedArguments(new ArrayList<>(operands), call.arguments())))
                        .map(result -> Folding.number(result, call.type()));
            } else {
                BigDecimal one = ValueOrder.exact(operands.getFirst());
                BigDecimal other = ValueOrder.exact(operands.getLast());
                return Optional.of(
                        switch (call.name()) {
                            case "+" -> one.add(other);
                            case "-" -> one.subtract(other);
                            case "*" -> one.multiply(other, MathContext.DECIMAL128);
                            default -> one.divide(other, MathContext.DECIMAL128);
                        });
            }
        } catch (ArithmeticException | MinitableException _) {
            // The query raises it, if a row comes to it.
            return Optional.empty();
        }
    }
}
