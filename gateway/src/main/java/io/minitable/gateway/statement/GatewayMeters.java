package io.minitable.gateway.statement;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.minitable.core.SqlState;
import io.minitable.rpc.Histogram;
import java.util.Map;

/** What a gateway counts. */
public final class GatewayMeters {
    private final MeterRegistry registry;
    private final Counter statements;
    private final Counter rowsWritten;
    private final Counter rowsRetried;
    private final Timer writeLatency;

    public GatewayMeters(MeterRegistry registry) {
        this.registry = registry;
        writeLatency = Histogram.WRITE_LATENCY.in(registry);
        statements = counter("statements", "SQL statements started").register(registry);
        rowsWritten = counter("rows.written", "Rows changed through SQL").register(registry);
        rowsRetried = counter("rows.retried", "Rows computed again because another write came first")
                .register(registry);
    }

    public Counter statements() {
        return statements;
    }

    public Counter rowsWritten() {
        return rowsWritten;
    }

    public Counter rowsRetried() {
        return rowsRetried;
    }

    public Timer writeLatency() {
        return writeLatency;
    }

    public void countError(SqlState state) {
        counter("errors", "Errors sent to SQL clients")
                .tag("sqlstate", state.code())
                .register(registry)
                .increment();
    }

    public void watchSessions(Map<?, ?> sessions) {
        Gauge.builder("minitable.gateway.sessions", sessions, Map::size)
                .description("Open SQL sessions")
                .register(registry);
    }

    private static Counter.Builder counter(String name, String description) {
        return Counter.builder("minitable.gateway." + name).description(description);
    }
}
