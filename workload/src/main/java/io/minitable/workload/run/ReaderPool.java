package io.minitable.workload.run;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** Connections that are shared in turn, as a dashboard server shares them, so one analyst meets all the gateways. */
final class ReaderPool implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 50;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Target target;
    private final Plan plan;
    private final String sampleSetting;
    private final Semaphore permits = new Semaphore(MAX_CONNECTIONS, true);
    private final Queue<SampleReader> idle = new ConcurrentLinkedQueue<>();

    interface Use<T> {
        T with(SampleReader reader) throws SQLException;
    }

    ReaderPool(Target target, Plan plan, String sampleSetting) {
        this.target = target;
        this.plan = plan;
        this.sampleSetting = sampleSetting;
    }

    /** A connection that gave an error is not used again, unless its query was only refused as biased. */
    <T> T use(Use<T> use) throws SQLException {
        if (!Uninterruptibles.tryAcquireUninterruptibly(permits, PATIENCE)) {
            throw new SQLException("no connection came free, so the query was not sent", "08001");
        }
        try {
            SampleReader reader = idle.poll();
            if (reader == null) {
                reader = new SampleReader(
                        target, plan, sampleSetting, Duration.ofSeconds(plan.maxStalenessSeconds + 30L));
            }
            try {
                T result = use.with(reader);
                idle.add(reader);
                return result;
            } catch (SQLException failed) {
                if (Analysts.isBiased(failed)) {
                    idle.add(reader);
                } else {
                    reader.close();
                }
                throw failed;
            }
        } finally {
            permits.release();
        }
    }

    @Override
    public void close() throws SQLException {
        for (SampleReader reader : idle) {
            reader.close();
        }
    }
}
