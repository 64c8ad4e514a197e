package io.minitable.sql.function;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;

/** Gives the operands of a comparison one type. It leaves a column bare where it can, so that keys can be looked up. */
public final class Comparisons {
    private static final Map<String, String> OPPOSITES =
            Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

    private Comparisons() {}

    public static boolean isComparison(String operator) {
        return OPPOSITES.containsKey(operator);
    }

    public static String opposite(String operator) {
        return requireNonNull(OPPOSITES.get(operator));
    }

    public static Scalar compare(Typing typing, String operator, List<Scalar> operands) {
        return typing.call(operator, unify(typing, operator, operands));
    }

    public static List<Scalar> unify(Typing typing, String operator, List<Scalar> operands) {
        SqlType type = type(typing, operator, operands);
        boolean padded = ignoresPadding(Typing.kinds(operands));
        return operands.stream()
                .map(operand -> typing.convert(padded ? typing.convert(operand, PgType.BPCHAR) : operand, type))
                .toList();
    }

    /** Beside a {@code char(n)}, the trailing spaces of a literal or a varchar do not count either. Those of a text do. */
    public static boolean ignoresPadding(List<PgType> kinds) {
        return kinds.contains(PgType.BPCHAR) && !kinds.contains(PgType.TEXT) && !kinds.contains(PgType.NAME);
    }

    static SqlType type(Typing typing, String operator, List<Scalar> operands) {
        List<PgType> kinds = Typing.kinds(operands);
        PgType common = Coercions.commonKind(kinds)
                .filter(kind -> kind != PgType.JSON)
                .orElseThrow(() -> Builtins.undefined(
                        isComparison(operator) ? operator : "=",
                        kinds.stream().distinct().limit(2).toList()));
        List<Scalar> computed = operands.stream()
                .filter(each -> !(each instanceof Constant) && !each.type().is(PgType.UNKNOWN))
                .toList();
        SqlType bare =
                computed.isEmpty() ? SqlType.UNKNOWN : computed.getFirst().type();
        if (bare.isInteger() && operands.stream().allMatch(each -> each.type().equals(bare) || fits(each, bare))) {
            return bare;
        } else if (Coercions.isString(common)
                && (common == PgType.BPCHAR || kinds.contains(PgType.BPCHAR) || bare.is(PgType.NAME))) {
            return SqlType.TEXT;
        } else if (Coercions.isString(bare.kind()) && !bare.is(PgType.CHAR) && computed.size() == 1) {
            return bare;
        }
        // PostgreSQL compares a real with any other number as doubles.
        boolean mixed = kinds.stream().anyMatch(kind -> kind != PgType.FLOAT4 && kind != PgType.UNKNOWN);
        return common == PgType.FLOAT4 && mixed ? SqlType.DOUBLE : typing.commonType(operator, operands);
    }

    private static boolean fits(Scalar operand, SqlType integer) {
        return operand.type().isInteger()
                && operand instanceof Constant(Number number, var _)
                && BigInteger.valueOf(number.longValue()).bitLength()
                        < integer.kind().lengthBytes() * Byte.SIZE;
    }
}
