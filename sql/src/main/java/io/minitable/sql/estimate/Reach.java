package io.minitable.sql.estimate;

import io.minitable.sql.estimate.ScalarReader.Read;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.Coercions;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Follows through calls the way in which one unsampled row may move an extreme. After a function that keeps no order, such as
 * {@code %}, that is either way: {@link Lean#CHANCE}.
 */
final class Reach {
    /** Beside those that {@link Lean} knows, functions that keep the order of their one varying operand. */
    private static final Set<String> RISING = Set.of(
            "to_timestamp",
            "make_interval",
            "make_date",
            "date_bin",
            "timezone",
            "round seconds",
            "justify_days",
            "justify_hours",
            "justify_interval",
            "log2",
            "radians",
            "degrees",
            "atan",
            "tanh",
            "trim_scale",
            "lower",
            "upper",
            "left",
            "btrim",
            "rtrim");

    private static final Set<String> LEADING_FIELDS = Set.of("epoch", "year", "isoyear", "decade", "century", "julian");

    private Reach() {}

    /** A test has none, since it is judged where it stands. Other estimates stand still while one row moves an extreme. */
    static Lean follow(Call call, List<Read> operands, Predicate<Read> isSameForAll) {
        List<Read> reaching = operands.stream()
                .map(operand -> new Read(
                        operand.scalar(),
                        operand.meaning().with(operand.meaning().reach())))
                .toList();
        List<Lean> reaches =
                reaching.stream().map(operand -> operand.meaning().lean()).toList();
        if ((call.type().equals(SqlType.BOOLEAN) && !call.name().equals("coalesce"))
                || reaches.stream().allMatch(Lean.NONE::equals)
                || isRate(call, operands, isSameForAll)) {
            return Lean.NONE;
        } else if (writesTimeInOrder(call)) {
            return reaches.getFirst();
        } else if (reaches.contains(Lean.CHANCE)) {
            return withUnordered(call, reaches);
        } else if (call.name().equals("abs")) {
            return Lean.RISING;
        }
        return Lean.ifKnown(asKnown(call), Meaning.Kind.STATISTIC, reaching, _ -> false)
                .map(reach ->
                        reach == Lean.CHANCE && !comparesAmounts(call, operands, isSameForAll) ? Lean.NONE : reach)
                .orElse(measuresText(call, operands) ? Lean.NONE : Lean.CHANCE);
    }

    /**
     * Whether it is the difference or ratio of the extremes of two amounts, which is judged as their comparison is. The distance from
     * a time, from the whole table's extreme, or from that of more rows of the same value tells how recent or how large a row is.
     */
    private static boolean comparesAmounts(Call call, List<Read> operands, Predicate<Read> isSameForAll) {
        Basis one = operands.getFirst().meaning().basis();
        Basis other = operands.getLast().meaning().basis();
        return Set.of("-", "/").contains(call.name())
                && operands.stream()
                        .allMatch(operand -> Numbers.isNumber(operand.scalar().type()) && !isSameForAll.test(operand))
                && one != null
                && other != null
                && !one.isFixed()
                && !other.isFixed()
                && one.value() instanceof Scalar.Aggregate left
                && other.value() instanceof Scalar.Aggregate right
                && !left.arguments().equals(right.arguments());
    }

    /** What keeps no order may be the smaller digits of what does, as in {@code year * 12 + month}. */
    private static Lean withUnordered(Call call, List<Lean> reaches) {
        Lean leading =
                call.name().equals("+") && reaches.getFirst() == Lean.CHANCE ? reaches.getLast() : reaches.getFirst();
        return Set.of("+", "-", "make_date").contains(call.name()) && leading != Lean.NONE ? leading : Lean.CHANCE;
    }

    /**
     * An estimate that is divided by an extreme, as a count is by its span of time, is an estimate like any other. But a group's
     * average over its own maximum only compares the two.
     */
    private static boolean isRate(Call call, List<Read> operands, Predicate<Read> isSameForAll) {
        Meaning first = operands.getFirst().meaning();
        Basis part = first.basis();
        Basis whole = operands.getLast().meaning().basis();
        boolean compares = part != null
                && whole != null
                && first.kind() != Meaning.Kind.TOTAL
                && first.oneRow() == null
                && part.isNestedWith(whole)
                && !isSameForAll.test(operands.getLast());
        return call.name().equals("/")
                && ((first.lean() != Lean.NONE && first.reach() == Lean.NONE && !compares)
                        || isSpanBesideCount(operands.getFirst(), operands.getLast()));
    }

    /** Whether the two are the parts of a rate, whichever way it is written: a count, and a span of time. */
    static boolean isSpanBesideCount(Read span, Read count) {
        Basis basis = span.meaning().basis();
        return count.meaning().oneRow() != null
                && span.meaning().isOfTimes()
                && (basis == null || !(basis.value() instanceof Scalar.Aggregate));
    }

    /** The length of a group's name is asked for to lay it out. */
    private static boolean measuresText(Call call, List<Read> operands) {
        return isText(operands.getFirst().scalar())
                && operands.getFirst().meaning().reach() != Lean.NONE
                && operands.getFirst().meaning().lean() == Lean.NONE
                && !isText(call);
    }

    private static boolean writesTimeInOrder(Call call) {
        return call.name().equals("zoned to_char")
                && call.arguments().get(1) instanceof Constant(String layout, var _)
                && layout.matches(
                        "(?i)IYYY(\\W?(\"W\")?IW)?|YYYY(\\W?MM(\\W?DD((\\W|\"T\")?HH24(\\W?MI(\\W?SS(\\W?[MU]S)?(\"Z\")?)?)?)?)?)?");
    }

    static boolean isOfEpoch(Scalar value) {
        return Scalars.contains(
                value,
                part -> part instanceof Call call
                        && call.name().equals("extract")
                        && call.arguments().getFirst().equals(Constant.text("epoch"))
                        && isTime(call.arguments().getLast()));
    }

    static boolean isTime(Scalar value) {
        return Set.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ)
                .contains(value.type().kind());
    }

    private static boolean isText(Scalar value) {
        return Coercions.isString(value.type().kind());
    }

    /** A call that orders its results as this one does, under a name that {@link Lean} knows if there is one. */
    private static Call asKnown(Call call) {
        List<Scalar> arguments = call.arguments();
        String name = switch (call.name()) {
            case "age" -> "-";
            case "div" -> "/";
            default -> rises(call.name(), arguments) ? "+" : call.name();
        };
        return new Call(name, arguments, call.type());
    }

    private static boolean rises(String function, List<Scalar> arguments) {
        return switch (function) {
            case "extract" ->
                LEADING_FIELDS.contains(TimeFields.field(arguments.getFirst()))
                        || arguments.getLast().type().is(PgType.INTERVAL);
            case "substr", "substring" -> arguments.get(1).equals(Scalars.integer(1));
            case "width_bucket" -> arguments.stream().skip(1).allMatch(Constant.class::isInstance);
            default -> RISING.contains(function);
        };
    }
}
