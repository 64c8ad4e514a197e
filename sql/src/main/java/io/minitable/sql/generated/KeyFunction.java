package io.minitable.sql.generated;

import io.minitable.core.Micros;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.compute.BoxedArguments;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.TextValues;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression over the values of a key, or over constants alone, made of the {@link JavaBody bodies} of its calls. One thread uses it. */
@FunctionalInterface
public interface KeyFunction {
    /** The value, as {@link Arguments#value} gives it. */
    @Nullable
    Object apply(List<Object> key);

    /** Fails with 0A000 if a part has no body. A variable's id is its place in the key. */
    static KeyFunction of(Scalar scalar) {
        if (scalar instanceof Scalar.Variable part) {
            return key -> Bodies.boxed(key.get(part.id()), part.type());
        } else if (scalar instanceof Scalar.Constant constant) {
            Object value = Bodies.boxed(constant.value(), constant.type());
            return _ -> value;
        } else if (scalar instanceof Scalar.Call call
                && call.name().matches("case|coalesce|nullif|is null|not|and|or")) {
            return choice(call);
        }
        JavaBody body = bodyOf(scalar);
        List<Scalar> operands = body.operandsOf(scalar);
        List<KeyFunction> parts = all(operands);
        boolean isStrict =
                !(scalar instanceof Scalar.Call call) || call.function().isStrict();
        return key -> {
            List<@Nullable Object> values = valuesOf(parts, key);
            Object result = isStrict && values.contains(null) ? null : body.apply(new BoxedArguments(values, operands));
            return result == null ? null : ofType(result, scalar.type());
        };
    }

    private static List<KeyFunction> all(List<Scalar> scalars) {
        return scalars.stream().map(KeyFunction::of).toList();
    }

    private static List<@Nullable Object> valuesOf(List<KeyFunction> parts, List<Object> key) {
        List<@Nullable Object> values = new ArrayList<>(parts.size());
        for (KeyFunction part : parts) {
            values.add(part.apply(key));
        }
        return values;
    }

    private static JavaBody bodyOf(Scalar scalar) {
        // Queries get PostgreSQL's digits for these from rewrites, and not from the bodies.
        if (scalar.type().isFloatingNumeric()
                || (Coercions.isString(scalar.type().kind())
                        && scalar.children().stream()
                                .anyMatch(each -> each.type().isNumeric()))) {
            throw Errors.unsupported(
                    "a generated column that divides numerics or makes text of one",
                    "Compute it with integers, as in id / 1000.");
        } else if (scalar instanceof Scalar.Cast(Scalar text, SqlType type)
                && Coercions.isString(text.type().kind())
                && Numbers.isNumber(type)) {
            return row -> TextValues.parse(type.kind(), row.text(0), ZoneOffset.UTC);
        }
        JavaBody body = Bodies.of(scalar);
        if (body == null) {
            throw Errors.unsupported(
                    (scalar instanceof Scalar.Call call
                                    ? "this use of \"" + call.name() + "\""
                                    : "this cast to " + scalar.type())
                            + " in a generated column",
                    "Cut the key with split_part, substring, left, lower, regexp_replace, integer division, date_trunc and their like.");
        }
        return body;
    }

    /** Rounds a body's result to its type, and checks its range. */
    private static @Nullable Object ofType(Object result, SqlType type) {
        Object value = !(result instanceof Number number)
                ? result
                : switch (type.kind()) {
                    case BOOL -> number.longValue() != 0;
                    case DATE -> LocalDate.ofEpochDay(number.longValue());
                    case TIME -> LocalTime.MIDNIGHT.plus(number.longValue(), ChronoUnit.MICROS);
                    case TIMESTAMP, TIMESTAMPTZ -> Micros.toInstant(number.longValue());
                    default -> Folding.number(number, type);
                };
        return Bodies.boxed(Coercions.isString(type.kind()) ? value.toString() : value, type);
    }

    /** The choices and junctions, which have no bodies. */
    private static KeyFunction choice(Scalar.Call call) {
        List<KeyFunction> parts = all(call.arguments());
        KeyFunction first = parts.getFirst();
        return switch (call.name()) {
            case "case" ->
                key -> {
                    for (int i = 0; i + 1 < parts.size(); i += 2) {
                        if (Boolean.TRUE.equals(parts.get(i).apply(key))) {
                            return parts.get(i + 1).apply(key);
                        }
                    }
                    return parts.getLast().apply(key);
                };
            case "coalesce" ->
                key -> {
                    Object value = null;
                    for (int i = 0; value == null && i < parts.size(); i++) {
                        value = parts.get(i).apply(key);
                    }
                    return value;
                };
            case "nullif" -> {
                KeyFunction equal = of(Scalars.compare(
                        "=", call.arguments().getFirst(), call.arguments().getLast()));
                yield key -> Boolean.TRUE.equals(equal.apply(key)) ? null : first.apply(key);
            }
            case "is null" -> key -> first.apply(key) == null;
            case "not" -> key -> first.apply(key) instanceof Boolean truth ? !truth : null;
            default -> {
                boolean decisive = call.name().equals("or");
                yield key -> {
                    Boolean result = !decisive;
                    for (KeyFunction part : parts) {
                        Object truth = part.apply(key);
                        if (truth == null) {
                            result = null;
                        } else if (truth.equals(decisive)) {
                            return decisive;
                        }
                    }
                    return result;
                };
            }
        };
    }
}
