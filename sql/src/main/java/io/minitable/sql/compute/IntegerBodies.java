package io.minitable.sql.compute;

import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.numeric.Arithmetic;
import java.math.BigInteger;

/** Arithmetic on integers. */
public final class IntegerBodies {
    private static final String TYPES = " T=int2|int4|int8";

    private IntegerBodies() {}

    static void register(JavaBody.Registrar registrar) {
        registrar.specialize("+,-,*,/,%,&,|,#(T, T)" + TYPES, call -> {
            char operator = call.name().charAt(0);
            return row -> apply(operator, row.whole(0), row.whole(1));
        });
        registrar.implement("-(T)" + TYPES, row -> Math.negateExact(row.whole(0)));
        registrar.implement("~(T)" + TYPES, row -> ~row.whole(0));
        registrar.implement("abs(T)" + TYPES, row -> Math.absExact(row.whole(0)));
        registrar.implement("gcd(T, T) T=int4|int8", IntegerBodies::gcd);
        registrar.implement(
                "lcm(T, T) T=int4|int8",
                row -> row.whole(0) == 0 || row.whole(1) == 0
                        ? 0L
                        : Math.absExact(Math.multiplyExact(row.whole(0) / gcd(row), row.whole(1))));
        registrar.specialize("<<,>>(T, int4)" + TYPES, IntegerBodies::shift);
    }

    /** It throws {@link ArithmeticException} if the result is no {@code long}. */
    public static long apply(char operator, long one, long other) {
        return switch (operator) {
            case '+' -> Math.addExact(one, other);
            case '-' -> Math.subtractExact(one, other);
            case '*' -> Math.multiplyExact(one, other);
            case '&' -> one & other;
            case '|' -> one | other;
            case '#' -> one ^ other;
            default -> {
                if (other == 0) {
                    throw Arithmetic.divisionByZero();
                }
                yield operator == '/' ? Math.divideExact(one, other) : one % other;
            }
        };
    }

    private static long gcd(Arguments row) {
        return BigInteger.valueOf(row.whole(0))
                .gcd(BigInteger.valueOf(row.whole(1)))
                .longValueExact();
    }

    private static JavaBody shift(Call call) {
        int bits = call.type().kind().lengthBytes() * Byte.SIZE;
        int counts = Math.max(bits, Integer.SIZE) - 1;
        int spareBits = Long.SIZE - bits;
        return call.name().equals(">>")
                ? row -> row.whole(0) >> (row.whole(1) & counts)
                : row -> row.whole(0) << (row.whole(1) & counts) << spareBits >> spareBits;
    }
}
