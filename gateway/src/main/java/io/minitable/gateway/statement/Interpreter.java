package io.minitable.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.type.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Computes in Java the few expressions that writes mostly consist of, such as {@code hits + 1}, because a trip through
 * DuckDB takes longer than the write. Anything else is left to the query runner.
 */
public final class Interpreter {
    private static final Set<String> KEYWORD_FORMS = Set.of("and", "or", "not", "is null", "coalesce", "case");

    private final Map<Scalar.Variable, Integer> positions = new HashMap<>();

    /** For rows that hold these variables. */
    public Interpreter(List<Scalar.Variable> inputs) {
        inputs.forEach(input -> positions.put(input, positions.size()));
    }

    /** The rows of {@code VALUES} or of a {@code SELECT} without {@code FROM}, if they can be computed here. */
    public static Optional<List<@Nullable Object[]>> constantRows(Relation relation) {
        List<List<Scalar>> rows = switch (relation) {
            case Relation.Values values -> values.rows();
            case Relation.Project project
            when project.input().equals(Relation.Values.ONE_ROW) ->
                List.of(project.bindings().stream().map(Binding::value).toList());
            default -> List.of();
        };
        Interpreter interpreter = new Interpreter(List.of());
        return !rows.isEmpty() && rows.stream().allMatch(interpreter::supportsAll)
                ? Optional.of(Rows.map(rows, scalars -> interpreter.evaluateAll(scalars, Rows.row())))
                : Optional.empty();
    }

    public boolean supportsAll(List<Scalar> scalars) {
        for (Scalar scalar : scalars) {
            if (!supports(scalar)) {
                return false;
            }
        }
        return true;
    }

    public boolean supports(Scalar scalar) {
        return switch (scalar) {
            case Scalar.Constant constant -> !constant.type().kind().isObjectName();
            case Scalar.Variable variable -> positions.containsKey(variable);
            case Scalar.Cast cast -> supportsCast(cast.value().type(), cast.type()) && supports(cast.value());
            case Scalar.Call call ->
                (KEYWORD_FORMS.contains(call.name()) || Operators.find(call) != null) && supportsAll(call.arguments());
            default -> false;
        };
    }

    private static boolean supportsCast(SqlType from, SqlType to) {
        return (Operators.isNumber(from) && Operators.isNumber(to)) || (Operators.isText(from) && Operators.isText(to));
    }

    public @Nullable Object[] evaluateAll(List<Scalar> scalars, @Nullable Object[] row) {
        @Nullable Object[] values = new @Nullable Object[scalars.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = evaluate(scalars.get(i), row);
        }
        return values;
    }

    public @Nullable Object evaluate(Scalar scalar, @Nullable Object[] row) {
        return switch (scalar) {
            case Scalar.Constant constant -> constant.value();
            case Scalar.Variable variable -> row[requireNonNull(positions.get(variable))];
            case Scalar.Cast cast -> {
                Object value = evaluate(cast.value(), row);
                yield value instanceof Number number ? Operators.fitted(number, cast.type()) : value;
            }
            case Scalar.Call call -> call(call, row);
            default -> throw new IllegalArgumentException("unsupported: " + scalar);
        };
    }

    private @Nullable Object call(Scalar.Call call, @Nullable Object[] row) {
        List<Scalar> arguments = call.arguments();
        return switch (call.name()) {
            case "and" -> connective(arguments, false, row);
            case "or" -> connective(arguments, true, row);
            case "not" -> evaluate(arguments.getFirst(), row) instanceof Boolean truth ? !truth : null;
            case "is null" -> evaluate(arguments.getFirst(), row) == null;
            case "case" -> firstBranch(arguments, row);
            case "coalesce" -> firstPresent(arguments, row);
            default -> binary(call, evaluate(arguments.getFirst(), row), evaluate(arguments.getLast(), row));
        };
    }

    private @Nullable Boolean connective(List<Scalar> operands, boolean decisive, @Nullable Object[] row) {
        Boolean result = !decisive;
        for (Scalar operand : operands) {
            if (!(evaluate(operand, row) instanceof Boolean truth)) {
                result = null;
            } else if (truth == decisive) {
                return decisive;
            }
        }
        return result;
    }

    private @Nullable Object firstPresent(List<Scalar> operands, @Nullable Object[] row) {
        for (Scalar operand : operands) {
            Object value = evaluate(operand, row);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    private @Nullable Object firstBranch(List<Scalar> arguments, @Nullable Object[] row) {
        for (int i = 0; i + 1 < arguments.size(); i += 2) {
            if (Objects.equals(evaluate(arguments.get(i), row), true)) {
                return evaluate(arguments.get(i + 1), row);
            }
        }
        return evaluate(arguments.getLast(), row);
    }

    private static @Nullable Object binary(Scalar.Call call, @Nullable Object left, @Nullable Object right) {
        if (left != null && right != null) {
            return requireNonNull(Operators.find(call)).apply(left, right);
        }
        boolean skipsNull = call.name().equals("greatest") || call.name().equals("least");
        return skipsNull ? (left == null ? right : left) : null;
    }
}
