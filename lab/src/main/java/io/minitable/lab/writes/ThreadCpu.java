package io.minitable.lab.writes;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One reading of the CPU time of each thread of some processes, from Linux's {@code /proc}. */
record ThreadCpu(Map<Path, Use> byThread) {
    /** @param pool the thread's name without its number */
    record Use(String pool, long nanos, long switches) {
        /** Compilers and RocksDB's flushes work in bursts that are longer than a window. */
        boolean isSteady() {
            return !pool.contains("Compiler") && !pool.startsWith("rocksdb");
        }
    }

    static ThreadCpu of(List<ProcessHandle> processes) throws IOException {
        Map<Path, Use> byThread = new HashMap<>();
        for (ProcessHandle process : processes) {
            try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid(), "task"))) {
                for (Path thread : threads) {
                    try {
                        byThread.put(thread, read(thread));
                    } catch (IOException _) {
                        // It has just ended.
                    }
                }
            }
        }
        return new ThreadCpu(byThread);
    }

    private static Use read(Path thread) throws IOException {
        String pool = Files.readString(thread.resolve("comm")).replaceAll("^minitable-|[-#\\d\\s]+$", "");
        List<String> fields = Splitter.on(' ')
                .splitToList(Files.readString(thread.resolve("schedstat")).strip());
        return new Use(pool, Long.parseLong(fields.get(0)), Long.parseLong(fields.get(2)));
    }

    /** Such as {@code 98.5 us a mutation (io 80.1, log 18.4), and 3.0 in bursts; 0.40 switches}. */
    String describeSince(ThreadCpu earlier, long mutations) {
        Map<String, Double> steadyMicros = new TreeMap<>();
        double burstMicros = 0;
        double switches = 0;
        for (Map.Entry<Path, Use> thread : byThread.entrySet()) {
            Use now = thread.getValue();
            Use before = earlier.byThread.getOrDefault(thread.getKey(), new Use(now.pool, 0, 0));
            double micros = (now.nanos - before.nanos) / 1e3 / mutations;
            if (now.isSteady()) {
                steadyMicros.merge(now.pool, micros, Double::sum);
                switches += (double) (now.switches - before.switches) / mutations;
            } else {
                burstMicros += micros;
            }
        }
        String pools = steadyMicros.entrySet().stream()
                .filter(pool -> pool.getValue() >= 1)
                .map(pool -> "%s %.1f".formatted(pool.getKey(), pool.getValue()))
                .collect(Collectors.joining(", "));
        double total =
                steadyMicros.values().stream().mapToDouble(Double::doubleValue).sum();
        return "%.1f us a mutation (%s), and %.1f in bursts; %.2f switches"
                .formatted(total, pools, burstMicros, switches);
    }
}
