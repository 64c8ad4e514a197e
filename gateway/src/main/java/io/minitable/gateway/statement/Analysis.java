package io.minitable.gateway.statement;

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
final class Analysis {
    private static final double NANOS_PER_MILLI = 1e6;

    private Analysis() {}

    static List<String> of(BoundQuery query, StatementContext context) {
        context.awaitEarlierWrites(query);
        Queue<Trace.Part> parts = new ConcurrentLinkedQueue<>();
        List<String> lines = new ArrayList<>();
        long startNanos = System.nanoTime();
        long rows = 0;
        try (QueryResult result = context.session()
                .transaction()
                .read(() -> context.services()
                        .queries()
                        .open(query, context.queryContext().tracedBy(parts::add)))) {
            while (result.next() != null) {
                context.cancellation().check();
                rows++;
            }
            parts.forEach(part -> lines.add(line(part)));
            result.notices().forEach(notice -> lines.add("Notice: " + notice.message()));
        }
        lines.add("Rows: " + rows);
        lines.add("Execution Time: " + millis(Duration.ofNanos(System.nanoTime() - startNanos)));
        return lines;
    }

    private static String line(Trace.Part part) {
        return "Answer to " + part.read() + " from " + part.place() + " on " + part.server() + ": rows=" + part.rows()
                + " time=" + millis(part.time()) + (part.isReused() ? ", reusing earlier work" : "");
    }

    private static String millis(Duration time) {
        return String.format(Locale.ROOT, "%.3f ms", time.toNanos() / NANOS_PER_MILLI);
    }
}
