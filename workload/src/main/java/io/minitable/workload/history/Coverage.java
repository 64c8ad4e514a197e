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
 * @param sites whether the sample by site of that size can be checked too
 * @param oneIn of the other keys, one in this many is covered too
 */
public record Coverage(String percent, boolean sites, int oneIn) {
    private static final int NO_OTHERS = 0;

    private static final BigDecimal HASHES_A_PERCENT =
            BigDecimal.TWO.pow(Long.SIZE).movePointLeft(2);

    /** Just the keys of the samples at one rate. */
    public static Coverage ofSample(String percent, boolean sites) {
        return new Coverage(percent, sites, NO_OTHERS);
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

    /** The keys of one sample. A key's site is all that comes before its first slash. */
    public static Predicate<String> sample(String percent, boolean bySite) {
        long last = lastHash(percent);
        return key -> Long.compareUnsigned(hash(bySite ? key.split("/", 2)[0] : key), last) <= 0;
    }

    public Predicate<String> keys() {
        long last = lastHash(percent);
        Predicate<String> ofSampledSite = sample(percent, true);
        return key -> {
            long hash = hash(key);
            return Long.compareUnsigned(hash, last) <= 0
                    || (sites && ofSampledSite.test(key))
                    || (oneIn != NO_OTHERS && Long.remainderUnsigned(hash, oneIn) == 0);
        };
    }
}
