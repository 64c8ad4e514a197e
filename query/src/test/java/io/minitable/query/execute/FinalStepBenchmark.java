package io.minitable.query.execute;

import io.minitable.estimate.Probe;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Rows;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.page.History;
import io.minitable.vector.page.Page;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Times whole final steps, checks included, on made-up kept groups. Its arguments are a scratch folder, the groups and the changes of a repeat. */
final class FinalStepBenchmark {
    private static final String HOSTS = "(SELECT host, count(*) n, sum(bytes) b FROM docs GROUP BY 1)";
    private static final List<String> PANELS = List.of(
            "SELECT host, count(*), avg(bytes) FROM docs GROUP BY 1 ORDER BY 1 LIMIT 1000",
            "SELECT host, count(*), sum(cost) FROM docs GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
            "SELECT host, count(*) FROM docs GROUP BY 1 HAVING avg(score) > 30 ORDER BY 2 DESC, 1 LIMIT 10",
            "SELECT host, avg(bytes) FROM docs GROUP BY 1 HAVING count(*) > 9000 ORDER BY 2 DESC, 1 LIMIT 10",
            "SELECT least(n / 3000, 9), count(*), avg(b) FROM # h GROUP BY 1 ORDER BY 1",
            "SELECT host, n - coalesce(m, 0) FROM # a LEFT JOIN (SELECT host, count(*) m FROM docs WHERE ok GROUP BY 1) b USING (host) ORDER BY 2 DESC, 1 LIMIT 10",
            "SELECT * FROM (SELECT host, n, rank() OVER (PARTITION BY length(host) ORDER BY n DESC) r FROM # h) w WHERE r <= 3",
            "SELECT host, 100.0 * n / sum(n) OVER () FROM # h ORDER BY n DESC, 1 LIMIT 10",
            "SELECT CASE WHEN r <= 8 THEN host ELSE 'other' END, sum(n) FROM (SELECT *, row_number() OVER (ORDER BY n DESC, host) r FROM # h) w GROUP BY 1");

    private FinalStepBenchmark() {}

    public static void main(String[] arguments) {
        int groups = Integer.parseInt(arguments[1]);
        int changes = Integer.parseInt(arguments[2]);
        try (LocalTables tables = Crawl.load(Path.of(arguments[0]))) {
            for (int round = 0; round < 2; round++) {
                for (String sql : PANELS) {
                    PreparedQuery query = tables.surveyed(sql.replace("#", HOSTS), "1%", 1);
                    Plan plan = query.plan(1L);
                    List<Groups> reads = plan.reads().stream()
                            .map(read -> new Groups((Read.Partial) read, groups))
                            .toList();
                    long[] nanos = new long[Math.clamp(3_000_000 / groups, 12, 1_500)];
                    String outcome = "";
                    for (int run = 0; run < nanos.length; run++) {
                        List<Page> pages =
                                reads.stream().map(read -> read.after(changes)).toList();
                        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                        outcome = finish(tables, query, plan, pages);
                        nanos[run] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
                    }
                    Arrays.sort(nanos, 2, nanos.length);
                    System.out.printf(
                            "first %8.2f second %8.2f median %8.3f worst %8.2f ms of CPU: %-14s %.70s%n",
                            nanos[0] / 1e6,
                            nanos[1] / 1e6,
                            nanos[nanos.length / 2] / 1e6,
                            nanos[nanos.length - 1] / 1e6,
                            outcome,
                            sql);
                }
            }
        }
    }

    private static String finish(LocalTables tables, PreparedQuery query, Plan plan, List<Page> pages) {
        try (Execution execution = tables.execution()) {
            for (int i = 0; i < pages.size(); i++) {
                execution.add(plan.reads().get(i), Feed.of(new Feed.Chunk.Columnar(pages.get(i))));
            }
            Rows rows = execution.start(
                    FinalStep.checked(plan.finalQuery(), query, execution).answer());
            return rows.toList().size() + (execution.usesEngine() ? " in DuckDB" : " rows");
        } catch (Unsettled refusal) {
            return refusal.reason().name();
        }
    }

    /** Groups of a text, each in every hash part if the read has those. Their sizes have a long tail, and none is thin. */
    private static final class Groups {
        private final RandomGenerator random;
        private final Object lineage = new Object();
        private final Fragment fragment;
        private final int parts;
        private final List<Column> columns = new ArrayList<>();
        private final long[] changedAt;
        private long version;

        Groups(Read.Partial read, int groups) {
            random = new SplittableRandom(read.name().hashCode());
            fragment = read.fragment();
            parts = fragment.outputs().size() > 1 ? Probe.PARTS : 1;
            changedAt = new long[groups * parts];
            for (Variable result : fragment.results()) {
                var column = new ColumnAppender(result.type(), changedAt.length);
                for (int row = 0; row < changedAt.length; row++) {
                    column.add(columns.isEmpty() ? "www.host" + row / parts : (Object) (row % parts));
                }
                columns.add(column.finish());
            }
            IntStream.range(0, changedAt.length).forEach(this::change);
        }

        private void change(int row) {
            var ofGroup = new SplittableRandom(row / parts + fragment.filter().size());
            long count = (long) (4 / Math.pow(ofGroup.nextDouble(), 0.9)) + random.nextInt(64) / 63;
            long mean = ofGroup.nextBoolean() ? 10 : (long) (50 / Math.sqrt(ofGroup.nextDouble()));
            for (int i = 0; i < fragment.aggregates().size(); i++) {
                Column column = columns.get(fragment.outputs().size() + i);
                long value = fragment.aggregates().get(i).function() == PartialAggregate.Function.COUNT
                        ? count
                        : count * mean;
                column.values()[row] =
                        Encoding.of(column.type()) == Encoding.FLOAT ? Double.doubleToLongBits((double) value) : value;
            }
            changedAt[row] = version;
        }

        Page after(int changes) {
            version += Integer.signum(changes);
            random.ints(changes, 0, changedAt.length).forEach(this::change);
            return new Page(
                    changedAt.length,
                    columns,
                    null,
                    new History(lineage, version, fragment.outputs().size(), true, changedAt));
        }
    }
}
