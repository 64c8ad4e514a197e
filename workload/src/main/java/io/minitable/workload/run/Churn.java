package io.minitable.workload.run;

import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.history.Event.Operation;
import io.minitable.workload.history.Recorder;
import io.minitable.workload.run.Crawler.Intent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Decides what the crawlers write: 30% inserts, 55% updates and 15% deletes, with half of the existing keys drawn from a
 * Zipf distribution and half evenly, and a point read for every ten writes. Four updates in five replace the whole row,
 * which brings a deleted page back; the fifth sets four columns.
 */
final class Churn {
    private static final int MAX_BATCH = 1_000;
    private static final int WRITES_A_READ = 10;
    /** Waking up for each write would cost more than making it. The delay counts in the write's latency. */
    private static final long MIN_WAKE_INTERVAL_MICROS = 500;

    private final Plan plan;
    private final Crawl crawl;
    private final AtomicLong loaded = new AtomicLong();
    private final AtomicLong ownPages;

    Churn(Plan plan, Crawl crawl) {
        this.plan = plan;
        this.crawl = crawl;
        this.ownPages = new AtomicLong(plan.ownRows() + plan.inserted / plan.parts);
    }

    /** Loads the first rows as fast as the cluster takes them. Several crawlers may share the job. */
    void load(Crawler crawler) {
        RandomGenerator random = crawler.random();
        for (long first = loaded.getAndAdd(MAX_BATCH); first < plan.ownRows(); first = loaded.getAndAdd(MAX_BATCH)) {
            long now = Recorder.nowMicros();
            List<Intent> batch = new ArrayList<>(MAX_BATCH);
            for (long index = first; index < Math.min(first + MAX_BATCH, plan.ownRows()); index++) {
                batch.add(fetch(index, Operation.PUT, now - random.nextLong(Crawl.HISTORY.toNanos() / 1_000), random));
            }
            crawler.write(batch, _ -> now);
        }
    }

    /** Writes at one crawler's share of the rate until the schedule ends. */
    void run(Crawler crawler, Schedule schedule) {
        RandomGenerator random = crawler.random();
        double intervalMicros = 1e6 * plan.clients * plan.parts / plan.mutationsPerSecond;
        double phase = random.nextDouble();
        LongUnaryOperator dueMicros =
                write -> schedule.startMicros() + ramped((phase + write) * intervalMicros, plan.rampSeconds * 1e6);
        long writes = 0;
        long wokeMicros = 0;
        while (schedule.awaitTurn(Math.max(dueMicros.applyAsLong(writes), wokeMicros + MIN_WAKE_INTERVAL_MICROS))) {
            wokeMicros = Recorder.nowMicros();
            long first = writes;
            List<Intent> batch = new ArrayList<>();
            while (dueMicros.applyAsLong(writes) <= wokeMicros && batch.size() < MAX_BATCH) {
                long due = dueMicros.applyAsLong(writes++);
                batch.add(next(due, random));
                if (writes % WRITES_A_READ == 0) {
                    crawler.read(
                            crawl.site(plan.pageNumber(existingPage(random))).url(), due);
                }
            }
            crawler.write(batch, index -> dueMicros.applyAsLong(first + index));
        }
    }

    /** When a write falls due under a rate that rises evenly at first, given its time at the full rate. */
    static long ramped(double steadyMicros, double rampMicros) {
        return (long)
                (steadyMicros < rampMicros / 2
                        ? Math.sqrt(2 * rampMicros * steadyMicros)
                        : steadyMicros + rampMicros / 2);
    }

    private Intent next(long now, RandomGenerator random) {
        int dice = random.nextInt(100);
        if (dice < 30) {
            return fetch(ownPages.getAndIncrement(), Operation.PUT, now, random);
        }
        if (dice < 85) {
            return fetch(existingPage(random), dice < 74 ? Operation.PUT : Operation.UPDATE, now, random);
        }
        return new Intent(crawl.site(plan.pageNumber(existingPage(random))).url(), Operation.DELETE, null);
    }

    private long existingPage(RandomGenerator random) {
        return random.nextBoolean() ? Crawl.zipf(plan.ownRows(), random) : random.nextLong(ownPages.get());
    }

    private Intent fetch(long ownIndex, Operation operation, long fetchedAt, RandomGenerator random) {
        Crawl.Site site = crawl.site(plan.pageNumber(ownIndex));
        return new Intent(site.url(), operation, Crawl.fetch(site, fetchedAt, random));
    }
}
