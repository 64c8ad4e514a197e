package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.sql.function.Folding;
import io.minitable.types.SqlType;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SignificantDigitsTest {
    private static double byDecimals(Number value) {
        return ((Number) Folding.number(value, SqlType.FLOATING_NUMERIC)).doubleValue();
    }

    private static void check(double value) {
        for (double near : new double[] {value, -Math.nextUp(value), Math.nextDown(value)}) {
            assertThat(SignificantDigits.rounded(near, false)).as("%s", near).isEqualTo(byDecimals(near));
            assertThat(SignificantDigits.rounded((float) near, true))
                    .as("%s", near)
                    .isEqualTo(byDecimals((float) near));
        }
    }

    @Test
    void floatsKeepTheDigitsThatDecimalsDoAlsoAtHalvesAndPowers() {
        var random = new Random(1);
        for (int exponent = -100; exponent <= 100; exponent++) {
            check(Math.scalb(1.0, exponent));
            check(Math.pow(10, Math.floorDiv(exponent, 4)));
        }
        for (int i = 0; i < 10_000; i++) {
            double unit = Math.pow(10, random.nextInt(-3, 26));
            check(random.nextDouble() * 1e15 / unit);
            check((random.nextLong(1_000_000_000_000_000L) + 0.5) / unit);
            check((random.nextInt(1_000_000) + 0.5) / unit);
        }
    }
}
