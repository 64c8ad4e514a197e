package io.minitable.gateway.backup;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupPart;
import io.minitable.query.fetch.Cancellation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One running backup or restore: its caller, its threads and how far it has come. */
final class Job {
    private static final Duration BETWEEN_NOTICES = Duration.ofSeconds(5);
    private static final Duration GRACE = Duration.ofSeconds(3);
    private static final Duration TIDY_LIMIT = Duration.ofSeconds(30);

    private final TabletServers servers;
    private final Cancellation cancellation;
    private final Consumer<String> notices;
    private final BackupJob.Builder state;
    private long steps;
    private long stepsDone;

    Job(BackupJob description, TabletServers servers, Cancellation cancellation, Consumer<String> notices) {
        this.state = description.toBuilder();
        this.servers = servers;
        this.cancellation = cancellation;
        this.notices = notices;
    }

    TabletServers servers() {
        return servers;
    }

    Cancellation cancellation() {
        return cancellation;
    }

    /** Follows the caller's cancellation after a few seconds, for a short step that had better end first. */
    Cancellation laterCancellation() {
        Cancellation later = new Cancellation();
        cancellation.onCancel(() -> CompletableFuture.delayedExecutor(GRACE.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> later.cancel(SqlState.QUERY_CANCELED.error("canceling statement"))));
        return later;
    }

    /** On the caller's thread only. */
    void notice(String message) {
        notices.accept(message);
    }

    /** Call it once the location has been accepted, since others see the job from then on. */
    synchronized void start(long timestamp, long stepCount) {
        state.setTimestamp(timestamp);
        steps = stepCount;
    }

    synchronized void count(BackupPart part) {
        state.setRows(state.getRows() + part.getRows()).setFileBytes(state.getFileBytes() + part.getFileBytes());
    }

    synchronized void countStep() {
        state.setProgress((double) ++stepsDone / steps);
    }

    synchronized Optional<BackupJob> describe() {
        return Optional.of(state.build()).filter(_ -> steps > 0);
    }

    synchronized Backups.Summary summary(int tables) {
        return new Backups.Summary(state.getTimestamp(), tables, state.getRows(), state.getFileBytes());
    }

    private synchronized String progress(String unit) {
        return "%s: %d rows and %d bytes so far, with %d of %d %s done"
                .formatted(state.getKind(), state.getRows(), state.getFileBytes(), stepsDone, steps, unit);
    }

    /**
     * Runs the lanes side by side, and tells the caller how they do. One failure stops all, and none outlives this call.
     *
     * @param unit what the steps are, in the plural
     */
    void runAll(List<Consumer<Cancellation>> lanes, String unit) {
        Cancellation together = new Cancellation();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                List<CompletableFuture<?>> all = List.of(CompletableFuture.allOf(lanes.stream()
                        .map(lane -> CompletableFuture.runAsync(() -> lane.accept(together), threads)
                                .whenComplete((_, failure) -> {
                                    if (failure != null) {
                                        together.cancel(MinitableException.from(failure));
                                    }
                                }))
                        .toArray(CompletableFuture<?>[]::new)));
                while (!cancellation.awaitAny(all, BETWEEN_NOTICES)) {
                    notice(progress(unit));
                }
                together.check();
            } finally {
                together.cancel(SqlState.QUERY_CANCELED.error("the statement has ended"));
            }
        }
    }

    /** Cleans up after a failure, even that of being cancelled. If it cannot in good time, the caller is told what is left. */
    void tidy(String leftovers, Consumer<Cancellation> work) {
        Cancellation limit = new Cancellation();
        CompletableFuture.delayedExecutor(TIDY_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> limit.cancel(SqlState.QUERY_CANCELED.error("deleting takes too long")));
        try {
            work.accept(limit);
        } catch (MinitableException failure) {
            notice(leftovers + ": " + failure.getMessage());
        }
    }
}
