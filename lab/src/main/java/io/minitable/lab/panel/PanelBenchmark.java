package io.minitable.lab.panel;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.duckdb.Folders;
import io.minitable.planner.Plan;
import io.minitable.protocol.PartialQuery;
import io.minitable.query.gather.StandingResults;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The benchmark's command. Each simulated minute churns the rows, folds, and asks every panel in every way. */
@Command(name = "bench-panels", description = "Measure the CPU that a sample server spends on a dashboard panel.")
public final class PanelBenchmark implements Callable<Integer> {
    private static final long MINUTE_MICROS = 60 * Micros.PER_SECOND;
    private static final int RETAINED_MINUTES = 2;
    private static final int WARM_UP_MINUTES = 3;
    private static final List<String> WAYS = List.of("repeated", "new", "reuse off", "ClickHouse");

    @Option(names = "--rows", description = "Sampled rows. Default ${DEFAULT-VALUE}.")
    int rows = 5_000_000;

    @Option(
            names = "--churn",
            paramLabel = "PERCENT",
            description = "Rows changed in a minute. Default ${DEFAULT-VALUE}.")
    double churnPercent = 0.3;

    @Option(names = "--minutes", description = "Simulated minutes to measure. Default ${DEFAULT-VALUE}.")
    int minutes = 9;

    @Option(names = "--threads", description = "Threads for one query, on both sides. Default ${DEFAULT-VALUE}.")
    int threads = 4;

    @Option(names = "--seed", description = "By default a new one.")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--clickhouse", paramLabel = "DIR", description = "A folder in which `npm install chdb` was run.")
    @Nullable
    Path clickHouseModules;

    private final ListMultimap<String, Double> cpuMillis = ArrayListMultimap.create();

    @Override
    public Integer call() throws IOException {
        Path folder = Files.createTempDirectory("minitable-panels");
        var pages = new ChurningPages(rows, seed);
        try (var shard = new LoneShard(folder.resolve("shard"), threads);
                var gateway = new LoneGateway(folder.resolve("gateway"));
                var peer = clickHouseModules == null
                        ? null
                        : new ClickHouse(clickHouseModules, folder.resolve("peer"), threads)) {
            load(pages, shard, peer);
            for (int minute = 1; minute <= WARM_UP_MINUTES + minutes; minute++) {
                if (minute == WARM_UP_MINUTES + 1) {
                    cpuMillis.clear();
                }
                long now = ChurningPages.START + minute * MINUTE_MICROS;
                churn(pages, shard, peer, now);
                Panel.ALL.forEach(panel -> ask(panel, gateway, shard, peer, now));
            }
            report(sizeBytes(folder.resolve("shard")) / shard.rowCount());
        } finally {
            Folders.delete(folder);
        }
        return 0;
    }

    private static void load(ChurningPages pages, LoneShard shard, @Nullable ClickHouse peer) throws IOException {
        shard.backfill(pages);
        if (peer != null) {
            peer.insert(IntStream.range(0, pages.numbers())
                    .filter(number -> pages.committed(number) != ChurningPages.ABSENT)
                    .mapToObj(number -> new ClickHouse.Version(
                            pages.row(number, pages.committed(number)), pages.committed(number), false)));
            peer.ask("OPTIMIZE TABLE pages FINAL");
        }
    }

    private void churn(ChurningPages pages, LoneShard shard, @Nullable ClickHouse peer, long now) throws IOException {
        int count = (int) Math.max(1, rows * churnPercent / 100);
        List<ChurningPages.Change> changes = IntStream.rangeClosed(1, count)
                .mapToObj(i -> pages.change(now - MINUTE_MICROS + MINUTE_MICROS * i / count))
                .toList();
        measure("apply", PanelBenchmark::ownCpuMicros, () -> {
            shard.apply(changes.stream().map(ChurningPages.Change::change).toList());
            return List.of();
        });
        measure("fold", PanelBenchmark::ownCpuMicros, () -> {
            shard.fold(now - RETAINED_MINUTES * MINUTE_MICROS);
            return List.of();
        });
        if (peer != null) {
            peer.insert(changes.stream()
                    .map(each -> new ClickHouse.Version(
                            pages.row(each.number(), each.change().getTimestamp()),
                            each.change().getTimestamp(),
                            !each.change().hasAfter())));
        }
    }

    private void ask(Panel panel, LoneGateway gateway, LoneShard shard, @Nullable ClickHouse peer, long now) {
        Plan plan = gateway.plan(panel.sqlAt(now));
        BiFunction<String, LoneGateway.Shard, List<String>> answer = (way, asking) -> {
            StandingResults results = way.equals("repeated") ? gateway.kept() : LoneGateway.newResults();
            return gateway.finish(
                    plan,
                    measure(
                            panel.name() + way,
                            PanelBenchmark::ownCpuMicros,
                            () -> LoneGateway.fetch(plan, results, asking, now)));
        };
        List<String> scanned = answer.apply("reuse off", (query, known) -> shard.ask(query, known, now, false));
        check(
                panel,
                scanned,
                answer.apply("new", (query, known) -> shard.ask(disguised(query, now), known, now, true)));
        check(panel, scanned, answer.apply("repeated", (query, known) -> shard.ask(query, known, now, true)));
        if (peer != null) {
            // Leaves out what its background merges took since the last statement.
            peer.ask("SELECT 1");
            check(
                    panel,
                    scanned,
                    measure(panel.name() + "ClickHouse", peer::cpuMicros, () -> peer.ask(panel.peerSqlAt(now))));
        }
    }

    /** The same query in a shape that a shard has not seen. */
    private static PartialQuery disguised(PartialQuery query, long now) {
        Scalar always = Scalars.call(">", Columns.COMMIT_TIMESTAMP, new Constant(-now, SqlType.BIGINT));
        var condition = new Fragment(List.of(always), List.of(), List.of(), false, List.of(), List.of(), null);
        return query.toBuilder()
                .addAllFilter(Fragments.encode(condition).getFilterList())
                .build();
    }

    private static void check(Panel panel, List<String> scanned, List<String> other) {
        if (!scanned.equals(other)) {
            throw SqlState.DATA_CORRUPTED.error(
                    "two answers to \"" + panel.name() + "\" differ: " + scanned + " and " + other);
        }
    }

    private <T> T measure(String name, LongSupplier cpuMicros, Supplier<T> work) {
        long before = cpuMicros.getAsLong();
        T answer = work.get();
        cpuMillis.put(name, (cpuMicros.getAsLong() - before) / 1000.0);
        return answer;
    }

    /** That of the engine's workers is counted too, though only in the system's ticks. */
    private static long ownCpuMicros() {
        long workerNanos = ProcessHandle.current()
                .children()
                .map(ProcessHandle::info)
                .filter(child -> child.command().orElse("").endsWith("java"))
                .mapToLong(
                        child -> child.totalCpuDuration().orElse(Duration.ZERO).toNanos())
                .sum();
        return (ProcessCpu.nanos() + workerNanos) / 1000;
    }

    private static long sizeBytes(Path folder) throws IOException {
        try (var files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private void report(long bytesPerRow) {
        System.out.printf(
                "%,d rows, %s%% churn a minute, %d threads, seed %d. Median CPU ms (worst) of %d minutes.%n%n",
                rows, churnPercent, threads, seed, minutes);
        System.out.printf("%-30s", "panel");
        WAYS.forEach(way -> System.out.printf("%18s", way));
        for (Panel panel : Panel.ALL) {
            System.out.printf("%n%-30s", panel.name());
            WAYS.forEach(way -> System.out.printf("%18s", summary(panel.name() + way)));
        }
        System.out.printf(
                "%n%nEach minute: apply %s, fold %s. On disk: %d bytes a row. All answers agreed.%n",
                summary("apply"), summary("fold"), bytesPerRow);
    }

    private String summary(String name) {
        List<Double> values = cpuMillis.get(name);
        return values.isEmpty()
                ? "-"
                : "%.1f (%.0f)"
                        .formatted(
                                Quantiles.median().compute(values),
                                values.stream().max(Double::compare).orElseThrow());
    }
}
