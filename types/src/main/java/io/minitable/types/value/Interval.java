package io.minitable.types.value;

import java.io.Serializable;
import java.math.BigInteger;

/** PostgreSQL's interval: its three parts stay apart because months and days vary in length. */
public record Interval(int months, int days, long micros) implements Serializable {
    public static final long DAY_MICROS = 86_400_000_000L;
    public static final int MONTH_DAYS = 30;

    /** What intervals are compared by, so that a month equals 30 days and a day 24 hours. */
    public BigInteger lengthMicros() {
        return BigInteger.valueOf((long) months * MONTH_DAYS + days)
                .multiply(BigInteger.valueOf(DAY_MICROS))
                .add(BigInteger.valueOf(micros));
    }
}
