package io.minitable.query.evaluate;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.emit.EngineValues;
import io.minitable.sql.estimate.Formula;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The values of the functions that only the engine has, such as {@code to_char} and {@code generate_series}, for the arguments that
 * one query meets. A panel mostly meets the same ones each time, so the process remembers them, and no function is written twice.
 * While a value is missing a run goes on with NULL, to find all that it lacks, and is then repeated.
 */
final class EngineFunctions {
    /** The engine is quicker with the whole query than with a list of more arguments. */
    private static final int MAX_MISSING = 500;

    private static final long MAX_BYTES = 16 << 20;
    private static final int ENTRY_BYTES = 100;

    private static final Cache<Use, Optional<Object>> KNOWN = CacheBuilder.newBuilder()
            .maximumWeight(MAX_BYTES)
            .<Use, Optional<Object>>weigher((use, value) -> Ints.saturatedCast(ENTRY_BYTES
                    + use.function.length()
                    + Rows.bytesOf(use.arguments)
                    + Rows.bytesOf(value.orElse(null))))
            .build();

    /** The function is the engine's SQL for it, with the types of its arguments. */
    private record Use(String function, List<@Nullable Object> arguments) {}

    /** An expression whose operands are constants and these variables. */
    private record Shape(Scalar expression, List<Variable> inputs) {}

    private final Map<Use, Shape> missing = new ConcurrentHashMap<>();
    private boolean areUsed;

    /** Compiles a call or a cast whose operands are all computed before it. */
    Computation compile(Scalar call, ScalarCompiler scalars) {
        List<Variable> inputs = new ArrayList<>();
        List<Computation> arguments = new ArrayList<>();
        LeftToEngine.unless(
                !Scalars.isVolatile(call) && !Formula.needsGateway(call) && isPlain(elementOf(call.type())));
        Scalar expression = call.map(operand -> withInputs(operand, value -> {
            arguments.add(scalars.compileKey(value));
            inputs.add(new Variable(inputs.size(), "argument", value.type()));
            return inputs.getLast();
        }));
        areUsed = true;
        var shape = new Shape(expression, inputs);
        Supplier<String> function = Suppliers.memoize(
                () -> DuckDbSql.scalar(expression, input -> DuckDbSql.name(input) + input.type()) + call.type());
        Computation[] operands = arguments.toArray(Computation[]::new);
        return row -> {
            var use = new Use(function.get(), Arrays.asList(Computation.valuesIn(operands, row)));
            Optional<Object> known = KNOWN.getIfPresent(use);
            if (known == null) {
                missing.put(use, shape);
                LeftToEngine.unless(missing.size() <= MAX_MISSING);
                return null;
            }
            return known.orElse(null);
        };
    }

    /** An operand of another type, such as an interval, is computed in the engine too, from its own operands. */
    private static Scalar withInputs(Scalar operand, UnaryOperator<Scalar> input) {
        if (Trees.isMovable(operand) && Trees.variables(operand).isEmpty()) {
            return operand;
        } else if (isPlain(operand.type())) {
            return input.apply(operand);
        }
        LeftToEngine.unless(operand instanceof Scalar.Call || operand instanceof Scalar.Cast);
        return operand.map(inner -> withInputs(inner, input));
    }

    /** Whether values of the type are equal in Java only if they are the same, and survive being written as constants. */
    private static boolean isPlain(SqlType type) {
        return Numbers.isExact(type)
                || switch (type.kind()) {
                    case BOOL, FLOAT8, TEXT, VARCHAR, DATE, TIMESTAMP, TIMESTAMPTZ, UUID -> true;
                    default -> false;
                };
    }

    boolean areUsed() {
        return areUsed;
    }

    boolean lacksValues() {
        return !missing.isEmpty();
    }

    /** Has the engine, which gives all the rows of a query in order, compute what the last run lacked. */
    void computeMissing(Function<Relation, List<@Nullable Object[]>> engine) {
        LeftToEngine.unless(missing.size() <= MAX_MISSING);
        Map<Shape, List<Use>> byShape =
                missing.keySet().stream().collect(Collectors.groupingBy(use -> requireNonNull(missing.get(use))));
        missing.clear();
        byShape.forEach((shape, uses) -> {
            for (var row : engine.apply(query(shape, uses))) {
                KNOWN.put(
                        uses.get((Integer) requireNonNull(row[0])),
                        Optional.ofNullable(operand(row[1], shape.expression.type())));
            }
        });
    }

    private static Relation query(Shape shape, List<Use> uses) {
        var number = new Variable(shape.inputs.size(), "number", SqlType.INTEGER);
        List<List<Scalar>> rows = new ArrayList<>();
        for (Use use : uses) {
            List<Scalar> row = new ArrayList<>();
            shape.inputs.forEach(
                    input -> row.add(EngineValues.exactConstant(use.arguments.get(input.id()), input.type())));
            rows.add(Trees.append(row, Scalars.integer(rows.size())));
        }
        var result = new Variable(number.id() + 1, "result", shape.expression.type());
        return new Project(
                new Values(Trees.append(shape.inputs, number), rows),
                List.of(new Binding(number, number), new Binding(result, shape.expression)));
    }

    /** A function that returns a set has the type of its elements. */
    private static SqlType elementOf(SqlType type) {
        return type.kind().isArray() ? type.element() : type;
    }

    private static @Nullable Object operand(@Nullable Object value, SqlType type) {
        return value instanceof List<?> elements
                ? elements.stream()
                        .map(element -> Operands.of(element, elementOf(type)))
                        .toList()
                : Operands.of(value, type);
    }
}
