package io.minitable.workload.crawl;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Lays the hosts of a made-up web along a line of positions, in key order, each with a stretch as long as its share of
 * the pages. A higher position has a higher key, so a range of positions is a range of keys, and equal ranges hold
 * equally many pages.
 */
final class SiteMap {
    private static final int WORD_BITS = 12;
    private static final List<String> WORDS = IntStream.iterate(0, number -> number + 1)
            .mapToObj(SiteMap::makeWord)
            .distinct()
            .limit(1 << WORD_BITS)
            .sorted()
            .toList();

    /** As many as the paths of three words, so that even one host that had them all could tell them apart. */
    static final long POSITIONS = 1L << (3 * WORD_BITS);

    private final long seed;
    private final int[] hostNumbers;
    private final long[] starts;

    /** A host, and the start of the keys at one of its positions. */
    record Place(String keyPrefix, String host, String lang) {}

    private record Host(String tld, String domain, String lang) {
        String keyPrefix() {
            return tld + "." + domain + ".www/";
        }
    }

    SiteMap(long seed, int hosts) {
        record Keyed(String key, int number) {}
        this.seed = seed;
        this.hostNumbers = IntStream.range(0, hosts)
                .parallel()
                .mapToObj(number -> new Keyed(host(number).keyPrefix(), number))
                .sorted(Comparator.comparing(Keyed::key))
                .mapToInt(Keyed::number)
                .toArray();
        double[] weights = Arrays.stream(hostNumbers)
                .mapToDouble(number -> StrictMath.pow(number + 1, -Crawl.ZIPF_EXPONENT))
                .toArray();
        double total = Arrays.stream(weights).sum();
        this.starts = new long[hosts + 1];
        for (int i = 1; i < hosts; i++) {
            starts[i] = starts[i - 1] + (long) (POSITIONS * weights[i - 1] / total);
        }
        starts[hosts] = POSITIONS;
    }

    private static String makeWord(int number) {
        RandomGenerator random = new SplittableRandom(number);
        StringBuilder word = new StringBuilder();
        for (int syllables = random.nextInt(2, 4); syllables > 0; syllables--) {
            word.append("bcdfghklmnprstvz".charAt(random.nextInt(16))).append("aeiou".charAt(random.nextInt(5)));
        }
        return word.toString();
    }

    static String word(RandomGenerator random) {
        return word(random.nextInt());
    }

    private static String word(long bits) {
        return WORDS.get((int) (bits & (WORDS.size() - 1)));
    }

    private Host host(int number) {
        RandomGenerator random = new SplittableRandom(~seed - number);
        return new Host(Proportions.TLD.draw(random), word(random) + number, Proportions.LANGUAGE.draw(random));
    }

    /** Keys that start with the place's prefix are above those of all lower positions. */
    Place at(long position) {
        int found = Arrays.binarySearch(starts, position);
        int index = found >= 0 ? found : -found - 2;
        Host host = host(hostNumbers[index]);
        long path = (long) ((double) (position - starts[index]) * POSITIONS / (starts[index + 1] - starts[index]));
        return new Place(
                host.keyPrefix() + word(path >> (2 * WORD_BITS)) + "/" + word(path >> WORD_BITS) + "-" + word(path)
                        + "-",
                "www." + host.domain + "." + host.tld,
                host.lang);
    }
}
