package io.minitable.workload.crawl;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.random.RandomGenerator;

/** The values of one column, each as common as it is in a real crawl. */
public final class Proportions {
    public static final Proportions LANGUAGE = new Proportions("language");
    public static final Proportions MIME = new Proportions("mime");
    public static final Proportions TLD = new Proportions("tld");
    public static final Proportions STATUS = new Proportions("status");

    private final List<String> values = new ArrayList<>();
    private final long[] runningTotals;

    private Proportions(String column) {
        Properties all = new Properties();
        try (InputStream in = Resources.getResource(Proportions.class, "proportions.properties")
                .openStream()) {
            all.load(in);
        } catch (IOException missing) {
            throw new UncheckedIOException(missing);
        }
        var weights = Splitter.on(' ').withKeyValueSeparator(':').split(all.getProperty(column));
        values.addAll(weights.keySet());
        runningTotals = weights.values().stream().mapToLong(Long::parseLong).toArray();
        Arrays.parallelPrefix(runningTotals, Long::sum);
    }

    /** The value of a random row. */
    public String draw(RandomGenerator random) {
        long point = random.nextLong(runningTotals[runningTotals.length - 1]);
        int index = 0;
        while (runningTotals[index] <= point) {
            index++;
        }
        return values.get(index);
    }

    /** One of the most common values, each of them as likely as another. */
    public String amongTop(int count, RandomGenerator random) {
        return values.get(random.nextInt(Math.min(count, values.size())));
    }
}
