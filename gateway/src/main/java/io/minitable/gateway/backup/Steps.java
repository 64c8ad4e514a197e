package io.minitable.gateway.backup;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupProgress;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.query.fetch.Cancellation;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** The numbered steps of a job that move rows: it runs them side by side, and keeps the job's progress. Any thread may count. */
final class Steps {
    private static final Duration BETWEEN_SAVES = Duration.ofSeconds(10);

    private final Run run;
    private final long[] rows;
    private final long[] fileBytes;
    private final BitSet done = new BitSet();
    private final BackupProgress.Builder progress = BackupProgress.newBuilder();

    /** @param passedOver how many of the first steps an earlier run has done */
    Steps(Run run, int count, int passedOver) {
        this.run = run;
        this.rows = new long[count];
        this.fileBytes = new long[count];
        done.set(0, passedOver);
    }

    /** Takes a step's counts in the place of its earlier ones, which may be of an attempt that was given up. */
    synchronized void count(int step, BackupTaskResult soFar) {
        progress.setRows(progress.getRows() + soFar.getRows() - rows[step])
                .setFileBytes(progress.getFileBytes() + soFar.getFileBytes() - fileBytes[step]);
        rows[step] = soFar.getRows();
        fileBytes[step] = soFar.getFileBytes();
        done.set(step, soFar.getDone());
        progress.setFraction((double) done.cardinality() / rows.length);
        run.edit(job -> job.setProgress(progress).setStepsDone(done.nextClearBit(0)));
    }

    /** The progress of a job that is through these tables, however many runs have shared the work. */
    static BackupProgress total(List<BackupTable> tables, ToLongFunction<BackupRange> fileBytes) {
        List<BackupRange> ranges =
                tables.stream().flatMap(table -> table.getRangesList().stream()).toList();
        return BackupProgress.newBuilder()
                .setRows(ranges.stream().mapToLong(BackupRange::getRows).sum())
                .setFileBytes(ranges.stream().mapToLong(fileBytes).sum())
                .setFraction(1)
                .build();
    }

    /** One failure stops all the lanes, and none outlives this call. */
    void runAll(int lanes, ObjIntConsumer<Cancellation> lane) {
        Cancellation together = run.cancellation().child();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                List<CompletableFuture<?>> all = List.of(CompletableFuture.allOf(IntStream.range(0, lanes)
                        .mapToObj(number -> CompletableFuture.runAsync(() -> lane.accept(together, number), threads)
                                .whenComplete((_, failure) -> {
                                    if (failure != null) {
                                        together.cancel(MinitableException.from(failure));
                                    }
                                }))
                        .toArray(CompletableFuture<?>[]::new)));
                while (!together.awaitAny(all, BETWEEN_SAVES)) {
                    run.save(_ -> {});
                }
                together.check();
            } finally {
                together.cancel(SqlState.QUERY_CANCELED.error("the job has ended"));
            }
        }
    }
}
