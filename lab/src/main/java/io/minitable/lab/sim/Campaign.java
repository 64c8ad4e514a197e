package io.minitable.lab.sim;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * The outcome of many seeds.
 *
 * @param failures why each seed that failed did
 * @param counts the counters of those that passed, summed, with the runs' own totals under {@code simulation.}
 */
public record Campaign(NavigableMap<Long, Throwable> failures, Map<String, Double> counts) {
    /** Runs the seeds from {@code first} on. Each has one thread to itself, so their number changes no result. */
    public static Campaign run(long first, long seeds, int threads) {
        return run(first, seeds, threads, (_, _) -> {});
    }

    /** The same, but it also tells of each failure at once. */
    static Campaign run(long first, long seeds, int threads, BiConsumer<Long, Throwable> onFailure) {
        Campaign campaign = new Campaign(new TreeMap<>(), new TreeMap<>());
        AtomicLong next = new AtomicLong(first);
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            List<CompletableFuture<Void>> runners = IntStream.range(0, threads)
                    .mapToObj(_ -> CompletableFuture.runAsync(
                            () -> {
                                for (long seed = next.getAndIncrement();
                                        seed - first < seeds;
                                        seed = next.getAndIncrement()) {
                                    campaign.run(seed, onFailure);
                                }
                            },
                            pool))
                    .toList();
            runners.forEach(CompletableFuture::join);
        }
        return campaign;
    }

    private void run(long seed, BiConsumer<Long, Throwable> onFailure) {
        try {
            add(Simulation.run(seed, _ -> {}));
        } catch (AssertionError | RuntimeException failure) {
            synchronized (this) {
                failures.put(seed, failure);
                onFailure.accept(seed, failure);
            }
        }
    }

    private synchronized void add(Simulation.Summary summary) {
        summary.counts().forEach((name, count) -> counts.merge(name, count, Double::sum));
        counts.merge("simulation.events", (double) summary.events(), Double::sum);
        counts.merge("simulation.seconds", summary.virtualTime().toMillis() / 1e3, Double::sum);
        counts.merge("simulation.writes", (double) summary.writes(), Double::sum);
        counts.merge("simulation.sample.reads", (double) summary.sampleReads(), Double::sum);
    }
}
