package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Casts an array of floating numerics to an exact type. One quotient makes a whole array one of doubles, so the cast is moved down
 * to what the array is made of, and the other elements never become doubles.
 *
 * <pre>
 * (amounts || a / b)::numeric(30,10)[]  →  amounts::numeric(30,10)[] || (a / b)::numeric(30,10)
 * </pre>
 */
public final class NumericArrays {
    /** These only move elements about, and compare none. */
    private static final Set<String> MOVING =
            Set.of("array", "array_append", "array_prepend", "array_cat", "||", "array_reverse", "case", "coalesce");

    private static final int DOUBLE_DIGITS = 15;

    private NumericArrays() {}

    static boolean leavesDoubles(SqlType from, SqlType to) {
        return from.is(PgType.NUMERIC_ARRAY)
                && from.element().isFloatingNumeric()
                && to.kind().isArray()
                && (to.element().isFixedNumeric() || to.element().isInteger());
    }

    static Scalar exactly(Typing typing, Scalar array, SqlType type) {
        return switch (array) {
            case Cast cast ->
                typing.convert(
                        typing.convert(
                                cast.value(),
                                SqlType.numeric(SqlType.MAX_DIGITS, type.scale())
                                        .array()),
                        type);
            case Scalar.Constant(List<?> elements, SqlType given)
            when !elements.isEmpty() ->
                new Call(
                        "array",
                        elements.stream()
                                .map(each -> typing.convert(new Scalar.Constant(each, given.element()), type.element()))
                                .toList(),
                        type);
            case Call call
            when MOVING.contains(call.name()) ->
                new Call(
                        call.name(),
                        call.arguments().stream()
                                .map(part -> part.type().is(PgType.BOOL)
                                        ? part
                                        : typing.convert(
                                                part, part.type().kind().isArray() ? type : type.element()))
                                .toList(),
                        type);
            case Call slice
            when slice.name().equals("[:]") ->
                new Call(
                        slice.name(),
                        slice.arguments().stream()
                                .map(part -> part.type().kind().isArray() ? typing.convert(part, type) : part)
                                .toList(),
                        type);
            default -> new Cast(array, type);
        };
    }

    /** The texts of the elements, if it is an array of floating numerics whose parts can be told. */
    public static Optional<Scalar> asTexts(Scalar array) {
        return Optional.of(array)
                .filter(_ -> array.type().is(PgType.NUMERIC_ARRAY)
                        && array.type().element().isFloatingNumeric())
                .filter(_ -> !(array instanceof Scalar.Constant))
                .flatMap(NumericArrays::texts);
    }

    private static Optional<Scalar> texts(Scalar part) {
        SqlType type = part.type().kind().isArray() ? SqlType.TEXT.array() : SqlType.TEXT;
        if (part.type().is(PgType.BOOL) || part.type().equals(type)) {
            return Optional.of(part);
        } else if (Scalars.isNull(part)) {
            return Optional.of(new Scalar.Constant(null, type));
        } else if (type.is(PgType.TEXT)) {
            return Optional.of(new Cast(part, type));
        }
        return switch (part) {
            case Scalar.Constant(List<?> elements, var _) ->
                Optional.of(new Scalar.Constant(
                        elements.stream()
                                .map(each -> each == null ? null : each.toString())
                                .toList(),
                        type));
            case Cast cast when cast.type().element().isFloatingNumeric() -> texts(cast.value());
            case Call call
            when MOVING.contains(call.name()) -> {
                List<Scalar> parts = call.arguments().stream()
                        .flatMap(each -> texts(each).stream())
                        .toList();
                yield Optional.<Scalar>of(new Call(call.name(), parts, type))
                        .filter(_ -> parts.size() == call.arguments().size());
            }
            default -> Optional.empty();
        };
    }

    /** The SQL of an element that is still a double: itself, or an error if rounding it needs digits that it lacks. */
    static String certain(String element, SqlType type) {
        double unit = Math.pow(10, type.scale());
        String enough = PlanFunction.CERTAIN_BELOW.sql(element, Double.toString(Math.pow(10, DOUBLE_DIGITS) / unit));
        return PlanFunction.OFF_BOUNDARY.sql(enough, Double.toString(unit), "0.5", "0");
    }
}
