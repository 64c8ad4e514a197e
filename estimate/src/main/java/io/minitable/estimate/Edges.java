package io.minitable.estimate;

import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The least and the greatest that an expression can be in the rows that pass some conditions. An edge is a constant expression. No
 * row need have it, as with {@code day < '9999-12-31'}, so where a function might fail on it, it becomes NULL, for unknown.
 */
record Edges(List<Scalar> conditions) {
    /** Each function that an edge passes through repeats it. */
    private static final int MAX_PARTS = 400;

    /** Any function of a time between these has a result. */
    private static final List<Instant> SAFE_TIMES =
            List.of(Instant.parse("1000-01-01T00:00:00Z"), Instant.parse("9000-01-01T00:00:00Z"));

    /** No zone has put its clocks back by more than this, or changed them twice within it. */
    private static final long CLOCK_CHANGE_MICROS = Interval.DAY_MICROS;

    Optional<Scalar> of(Scalar value, Side side) {
        return conditions.stream()
                .flatMap(condition -> stated(condition, value, side).stream())
                .findFirst()
                .or(() -> varyingPart(value).flatMap(part -> through(value, part, side)))
                .filter(edge -> Trees.size(edge) <= MAX_PARTS);
    }

    /** The one operand that differs between rows, if just one does. */
    static Optional<Scalar> varyingPart(Scalar value) {
        List<Scalar> parts =
                value.children().stream().filter(part -> !isFixed(part)).toList();
        return parts.size() == 1 ? Optional.of(parts.getFirst()) : Optional.empty();
    }

    static boolean isFixed(Scalar value) {
        return Trees.isMovable(value) && Trees.variables(value).isEmpty();
    }

    private static Optional<Scalar> stated(Scalar condition, Scalar value, Side side) {
        if (!(condition instanceof Call call)
                || !varyingPart(call).map(Conditions::unwidened).equals(Optional.of(Conditions.unwidened(value)))) {
            return Optional.empty();
        }
        boolean isFirst = !isFixed(call.arguments().getFirst());
        String operator =
                isFirst ? call.name() : Conditions.mirrored(call.name()).orElse("");
        if (!operator.matches(side == Side.LOW ? ">=?" : "<=?")) {
            return Optional.empty();
        }
        Scalar written = call.arguments().get(isFirst ? 1 : 0);
        Scalar edge = Numbers.isNumber(written.type()) ? written : ifSafe(written);
        return Optional.of(operator.endsWith("=") ? edge : inside(edge, side));
    }

    /** The next value inwards, if the type has one. */
    private static Scalar inside(Scalar edge, Side side) {
        SqlType type = edge.type();
        if (Numbers.isNumber(type) && !type.isInteger()) {
            return edge;
        }
        String inwards = side == Side.LOW ? "+" : "-";
        if (Affine.isTimestamp(edge)) {
            return shifted(edge, inwards, 1);
        }
        Scalar one = type.isInteger() ? Scalars.cast(Scalars.integer(1), type) : Scalars.integer(1);
        return computed(new Call(inwards, List.of(edge, one), type), 0, edge);
    }

    private static Scalar shifted(Scalar time, String operator, long micros) {
        Scalar span = new Constant(new Interval(0, 0, micros), SqlType.INTERVAL);
        return Scalars.call(operator, time, span);
    }

    private Optional<Scalar> through(Scalar function, Scalar operand, Side side) {
        boolean isZone = Logic.isCall(function, "to local") || Logic.isCall(function, "to instant");
        int position = function.children().indexOf(operand);
        Optional<Scalar> ofOperand =
                switch (isZone && position == 0 ? Monotonicity.INCREASING : ProvenSlopes.of(function, position)) {
                    case INCREASING -> of(operand, side);
                    case DECREASING -> of(operand, side == Side.LOW ? Side.HIGH : Side.LOW);
                    case CONSTANT, NONE -> Optional.empty();
                };
        return ofOperand
                .filter(edge -> edge.type().equals(operand.type()))
                .map(edge -> isZone ? inZone(function, edge, side) : computed(function, position, edge));
    }

    /** A clock that goes back soon after the low edge shows earlier times than it did there. So the offset of a day later counts too. */
    private static Scalar inZone(Scalar conversion, Scalar edge, Side side) {
        boolean isLow = side == Side.LOW;
        Scalar further = computed(conversion, 0, shifted(edge, isLow ? "+" : "-", CLOCK_CHANGE_MICROS));
        Scalar withItsOffset = shifted(further, isLow ? "-" : "+", CLOCK_CHANGE_MICROS);
        return Scalars.call(isLow ? "least" : "greatest", computed(conversion, 0, edge), withItsOffset);
    }

    /** The function with an edge for its operand at this position. */
    private static Scalar computed(Scalar function, int position, Scalar edge) {
        Scalar plain = withOperand(function, position, edge);
        if (!Numbers.isNumber(edge.type()) || function.type().isFloatingNumeric()) {
            return plain;
        }
        List<Scalar> operands = plain.children();
        Scalar rough = switch (plain instanceof Call call && operands.size() == 2 && Numbers.isNumber(call.type())
                ? call.name()
                : "") {
            case "+" -> Reals.plus(operands.getFirst(), operands.getLast());
            case "-" -> Reals.minus(operands.getFirst(), operands.getLast());
            case "*" -> Reals.times(operands.getFirst(), operands.getLast());
            case "/" -> Reals.over(operands.getFirst(), operands.getLast());
            default -> edge;
        };
        return onlyIf(Reals.compare(Reals.call("abs", rough), "<", roomIn(function.type())), plain);
    }

    /** A size that a result of this type can surely have. For a date, it is that of the days which are added. */
    private static double roomIn(SqlType type) {
        return switch (type.kind()) {
            case INT2 -> Short.MAX_VALUE;
            case INT4 -> Integer.MAX_VALUE;
            case DATE -> 100_000;
            default -> type.isFixedNumeric() ? Math.pow(10, type.wholeDigits()) / 2 : Long.MAX_VALUE / 2.0;
        };
    }

    private static Scalar ifSafe(Scalar time) {
        List<Scalar> ends = SAFE_TIMES.stream()
                .map(end -> Scalars.cast(new Constant(end, SqlType.TIMESTAMPTZ), time.type()))
                .toList();
        return onlyIf(
                Scalars.and(List.of(Logic.test(">", time, ends.getFirst()), Logic.test("<", time, ends.getLast()))),
                time);
    }

    private static Scalar onlyIf(Scalar condition, Scalar value) {
        return new Call("case", List.of(condition, value, Logic.nothing(value.type())), value.type());
    }

    private static Scalar withOperand(Scalar function, int position, Scalar replacement) {
        Iterator<Integer> positions =
                IntStream.range(0, function.children().size()).iterator();
        return function.map(operand -> positions.next() == position ? replacement : operand);
    }
}
