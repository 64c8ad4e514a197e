package io.minitable.types.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import ch.obermuhlner.math.big.BigDecimalMath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The series in {@link FixedPoint} beside a library's, which takes far longer. */
class LogarithmsTest {
    private final Random random = new Random(1);

    @Test
    void everyResultIsTheNearestAtItsScale() {
        for (int i = 0; i < 400; i++) {
            BigDecimal value = positive();
            BigDecimal base = positive();
            BigDecimal exponent = BigDecimal.valueOf(random.nextInt(-99_999, 99_999), random.nextInt(4, 9));
            BigDecimal large = exponent.multiply(BigDecimal.valueOf(100));

            assertNearest(Logarithms.ln(value), digits -> BigDecimalMath.log(value, digits));
            assertNearest(Logarithms.exp(large), digits -> BigDecimalMath.exp(large, digits));
            assertNearest(Logarithms.power(base, exponent), digits -> BigDecimalMath.pow(base, exponent, digits));
            assertNearest(
                    Logarithms.log(base, value),
                    digits -> BigDecimalMath.log(value, digits).divide(BigDecimalMath.log(base, digits), digits));
        }
    }

    /** Of any size, and often next to 1, where a logarithm's digits start late. */
    private BigDecimal positive() {
        var number =
                new BigDecimal(new BigInteger(random.nextInt(4, 160), random).add(BigInteger.TWO), random.nextInt(60));
        return random.nextInt(4) == 0 ? number.add(BigDecimal.ONE) : number;
    }

    private static void assertNearest(BigDecimal actual, Function<MathContext, BigDecimal> exact) {
        assertThat(actual)
                .isEqualTo(exact.apply(new MathContext(actual.precision() + 80))
                        .setScale(actual.scale(), RoundingMode.HALF_UP));
    }
}
