package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.execute.QueryResult;
import io.minitable.query.fetch.Trace;
import io.minitable.sql.bind.BoundQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The lines that {@code EXPLAIN ANALYZE} adds to a plan. It runs the query, and drops its rows. */
final class Analysis implements Trace {
    private static final double NANOS_PER_MILLI = 1e6;

    private final Queue<String> events = new ConcurrentLinkedQueue<>();
    private volatile boolean hasTriedRates;

    private Analysis() {}

    static List<String> of(BoundQuery query, StatementContext context) {
        context.awaitEarlierWrites(query);
        var trace = new Analysis();
        List<String> lines = new ArrayList<>();
        long startNanos = System.nanoTime();
        long rows = 0;
        try (QueryResult result = context.session()
                .transaction()
                .read(() -> context.services()
                        .queries()
                        .open(
                                query,
                                context.queryContext()
                                        .with(context.readsFor(query))
                                        .tracedBy(trace)))) {
            while (result.next() != null) {
                context.cancellation().check();
                rows++;
            }
            lines.addAll(trace.events);
            result.notices().forEach(notice -> lines.add("Notice: " + notice.message()));
        } catch (MinitableException failure) {
            // What an automatic rate has tried is most wanted when nothing would do.
            if (!trace.hasTriedRates || !failure.is(SqlState.FEATURE_NOT_SUPPORTED)) {
                throw failure;
            }
            lines.addAll(trace.events);
            lines.add("Refused: " + failure.getMessage());
        }
        lines.add("Rows: " + rows);
        lines.add("Execution Time: " + millis(Duration.ofNanos(System.nanoTime() - startNanos)));
        return lines;
    }

    @Override
    public void answered(Part part) {
        events.add(line(part));
    }

    @Override
    public void tried(String read, String outcome) {
        hasTriedRates = true;
        events.add("Tried " + read + ", " + outcome);
    }

    private static String line(Trace.Part part) {
        return "Answer to " + part.read() + " from " + part.place() + " on " + part.server() + ": rows=" + part.rows()
                + " time=" + millis(part.time()) + (part.isReused() ? ", reusing earlier work" : "");
    }

    private static String millis(Duration time) {
        return String.format(Locale.ROOT, "%.3f ms", time.toNanos() / NANOS_PER_MILLI);
    }
}
