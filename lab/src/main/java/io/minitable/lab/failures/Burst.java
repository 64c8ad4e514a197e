package io.minitable.lab.failures;

import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.workload.run.Target;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writers with default options that offer one tablet three times what it can take, then half of that, and repeat each put that fails.
 * Slow syncs set the capacity, so it is the same on any machine.
 */
final class Burst implements AutoCloseable {
    static final Duration SYNC_TIME = Duration.ofMillis(150);

    private static final int CLIENTS = 24;
    private static final String BODY = "x".repeat(16_000);
    private static final int STEPS_A_SECOND = 20;
    private static final int WINDOW_SECONDS = 10;

    private static final int FIRST_RATE = 400;

    private final Target target;
    private final String name;
    private final List<MinitableClient> clients = new ArrayList<>();
    private final List<Table> tables = new ArrayList<>();
    private final Queue<Long> unsent = new ConcurrentLinkedQueue<>();
    private final AtomicLong acknowledged = new AtomicLong();
    private final AtomicLong failures = new AtomicLong();
    private volatile String lastFailure = "";
    private long offered;

    Burst(Target target, String name) throws SQLException {
        this.target = target;
        this.name = name;
        try (Connection connection = target.connect(Duration.ofMinutes(1));
                Statement sql = connection.createStatement()) {
            sql.execute("CREATE TABLE %s (id bigint PRIMARY KEY, body text)".formatted(name));
        }
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(MinitableClient.connect(target.controllers()));
            tables.add(clients.getLast().table(name));
        }
    }

    void run(int burstSeconds) throws InterruptedException, SQLException {
        long capacity = measureCapacity();
        long least = Long.MAX_VALUE;
        for (int second = 0; second < burstSeconds; second += WINDOW_SECONDS) {
            least = Math.min(least, offer(3 * capacity));
        }
        int drainSeconds = 0;
        for (; offered - acknowledged.get() > capacity; drainSeconds += WINDOW_SECONDS) {
            if (drainSeconds > 20 * burstSeconds) {
                throw new SQLException("the backlog of puts does not end");
            }
            long goodput = offer(capacity / 2);
            least = offered - acknowledged.get() > capacity ? Math.min(least, goodput) : least;
        }
        var _ = offer(capacity / 2);
        long failuresBefore = failures.get();
        long normal = offer(capacity / 2);
        System.out.printf(
                "  puts a second: capacity %d, the least in %d s of overload %d. The backlog ended after %d s, with %d repeats."
                        + " Then %d of %d, with %d repeats%n",
                capacity,
                WINDOW_SECONDS,
                least,
                drainSeconds,
                failuresBefore,
                normal,
                capacity / 2,
                failures.get() - failuresBefore);
        var _ = offer(0);
    }

    /** Raises the rate until a backlog forms, and gives the goodput of one more window with that backlog. */
    private long measureCapacity() throws InterruptedException, SQLException {
        long rate = FIRST_RATE;
        long goodput = offer(rate);
        while (goodput > rate * 3 / 4) {
            rate += rate / 2;
            goodput = offer(rate);
        }
        if (goodput == 0) {
            throw new SQLException("no put succeeds: " + lastFailure);
        }
        return offer(goodput);
    }

    /** Offers new rows at this rate for one window, and gives the rate at which any were acknowledged. */
    private long offer(long perSecond) throws InterruptedException {
        long before = acknowledged.get();
        long first = offered;
        long startNanos = System.nanoTime();
        for (int step = 1; step <= WINDOW_SECONDS * STEPS_A_SECOND; step++) {
            while (offered < first + perSecond * step / STEPS_A_SECOND) {
                unsent.add(offered++);
            }
            sendWhatFits();
            Thread.sleep(Duration.ofSeconds(step).dividedBy(STEPS_A_SECOND).minusNanos(System.nanoTime() - startNanos));
        }
        long goodput = (acknowledged.get() - before) / WINDOW_SECONDS;
        System.err.printf(
                "  offered %d, acknowledged %d, backlog %d, repeats %d%n",
                perSecond, goodput, offered - acknowledged.get(), failures.get());
        return goodput;
    }

    private void sendWhatFits() {
        for (int left = unsent.size(); left > 0; left--) {
            long id = unsent.element();
            Table table = tables.get((int) (id % CLIENTS));
            var sent = table.tryWrite(Write.put(table.key(id), table.schema().valueOf(List.of(id, BODY))));
            if (sent.isEmpty()) {
                return;
            }
            unsent.remove();
            var _ = sent.get().whenComplete((_, failure) -> {
                if (failure == null) {
                    acknowledged.incrementAndGet();
                } else {
                    failures.incrementAndGet();
                    lastFailure = failure.toString();
                    unsent.add(id);
                }
            });
        }
    }

    /** Every row that was offered must be there. */
    void verify() throws SQLException {
        try (Connection connection = target.connect(Duration.ofMinutes(10));
                Statement sql = connection.createStatement()) {
            sql.execute("SET minitable.allow_large_scans = on");
            try (ResultSet count = sql.executeQuery("SELECT count(*) FROM " + name)) {
                if (!count.next() || count.getLong(1) != offered || acknowledged.get() != offered) {
                    throw new SQLException("of %d puts, %d were acknowledged and %d are there"
                            .formatted(offered, acknowledged.get(), count.getLong(1)));
                }
            }
            sql.execute("DROP TABLE " + name);
        }
    }

    @Override
    public void close() {
        clients.forEach(MinitableClient::close);
    }
}
