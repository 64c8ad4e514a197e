package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.query.fetch.Rows;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.relational.ForeignFunctions;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The values of the functions that only DuckDB has, for the arguments that one query meets. A panel mostly meets the same ones each
 * time, so the process remembers them.
 *
 * @param engine gives all the rows of a query that needs no reads
 */
record EngineFunctions(Function<Relation, List<@Nullable Object[]>> engine) implements ForeignFunctions {
    /** DuckDB is quicker with the whole query than with a list of more arguments. */
    private static final int MAX_MISSING = 500;

    private static final long MAX_BYTES = 16 << 20;
    private static final int ENTRY_BYTES = 100;

    private static final Cache<Use, Optional<Object>> KNOWN = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_BYTES)
            .<Use, Optional<Object>>weigher((use, value) -> Ints.saturatedCast(ENTRY_BYTES
                    + use.function.length()
                    + Rows.bytesOf(use.arguments)
                    + Rows.bytesOf(value.orElse(null))))
            .build();

    /** The function is DuckDB's SQL for it, with the types of its arguments. */
    private record Use(String function, List<@Nullable Object> arguments) {}

    @Override
    public List<@Nullable Object> valuesOf(Scalar call, int rowCount, Function<Scalar, Column> operands) {
        SqlType type = call.type();
        if (!isPlain(type.kind().isArray() ? type.element() : type)) {
            throw new Unsupported("function");
        }
        List<Variable> inputs = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        Scalar expression = overInputs(call, operand -> {
            columns.add(operands.apply(operand));
            inputs.add(new Variable(inputs.size(), "argument", operand.type()));
            return inputs.getLast();
        });
        String function = DuckDbSql.scalar(expression, input -> DuckDbSql.name(input) + DuckDbSql.type(input.type()))
                + DuckDbSql.type(type);
        List<Use> uses = new ArrayList<>();
        Map<Use, Optional<Object>> values = new HashMap<>();
        Set<Use> missing = new LinkedHashSet<>();
        new Page(rowCount, columns).rows().forEachRemaining(arguments -> {
            var use = new Use(function, Arrays.asList(arguments));
            uses.add(use);
            if (values.computeIfAbsent(use, KNOWN::getIfPresent) == null
                    && missing.add(use)
                    && missing.size() > MAX_MISSING) {
                throw new Unsupported("function");
            }
        });
        List<Use> asked = List.copyOf(missing);
        if (!asked.isEmpty()) {
            for (var row : engine.apply(query(expression, inputs, asked))) {
                Use use = asked.get((Integer) requireNonNull(row[0]));
                values.put(use, Optional.ofNullable(row[1]));
                KNOWN.put(use, Optional.ofNullable(row[1]));
            }
        }
        return uses.stream()
                .<@Nullable Object>map(use -> requireNonNull(values.get(use)).orElse(null))
                .toList();
    }

    /** The call with its operands as inputs. One of another type, such as an interval, is computed in DuckDB too, from its own. */
    private static Scalar overInputs(Scalar call, UnaryOperator<Scalar> input) {
        if (!(call instanceof Scalar.Call || call instanceof Scalar.Cast)) {
            throw new Unsupported("function");
        }
        return call.map(operand -> Trees.variables(operand).isEmpty()
                ? operand
                : isPlain(operand.type()) ? input.apply(operand) : overInputs(operand, input));
    }

    /** Whether values of the type are equal in Java only if they are the same, and survive being written as constants. */
    private static boolean isPlain(SqlType type) {
        return Numbers.isExact(type)
                || switch (type.kind()) {
                    case BOOL, FLOAT8, TEXT, VARCHAR, DATE, TIMESTAMP, TIMESTAMPTZ, UUID -> true;
                    default -> false;
                };
    }

    private static Relation query(Scalar expression, List<Variable> inputs, List<Use> uses) {
        var number = new Variable(inputs.size(), "number", SqlType.INTEGER);
        List<List<Scalar>> rows = new ArrayList<>();
        for (Use use : uses) {
            List<Scalar> row = new ArrayList<>();
            inputs.forEach(input -> row.add(EngineValues.exactConstant(use.arguments.get(input.id()), input.type())));
            rows.add(Trees.append(row, Scalars.integer(rows.size())));
        }
        var result = new Variable(number.id() + 1, "result", expression.type());
        return new Project(
                new Values(Trees.append(inputs, number), rows),
                List.of(new Binding(number, number), new Binding(result, expression)));
    }
}
