package io.minitable.workload.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.Predicate;

/**
 * The keys whose every write is in the history: all those of a sample, and a slice of the others. The hash is worked
 * out here from its definition, so that a mistake in the servers' own cannot hide.
 *
 * @param percent the largest sample that can be checked
 * @param oneIn of the other keys, one in this many is covered too
 */
public record Coverage(String percent, int oneIn) {
    private static final int NO_OTHERS = 0;

    private static final BigDecimal HASHES_A_PERCENT =
            BigDecimal.TWO.pow(Long.SIZE).movePointLeft(2);

    /** Just the keys of one sample. */
    public static Coverage ofSample(String percent) {
        return new Coverage(percent, NO_OTHERS);
    }

    public static long hash(String key) {
        return Hashing.xxh3_64().hashBytesToLong(key.getBytes(UTF_8));
    }

    /** The highest hash in the sample, unsigned. */
    public static long lastHash(String percent) {
        return new BigDecimal(percent)
                .multiply(HASHES_A_PERCENT)
                .setScale(0, RoundingMode.CEILING)
                .subtract(BigDecimal.ONE)
                .longValue();
    }

    public Predicate<String> keys() {
        long last = lastHash(percent);
        return key -> {
            long hash = hash(key);
            return Long.compareUnsigned(hash, last) <= 0
                    || (oneIn != NO_OTHERS && Long.remainderUnsigned(hash, oneIn) == 0);
        };
    }
}
