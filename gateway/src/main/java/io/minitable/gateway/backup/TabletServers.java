package io.minitable.gateway.backup;

import com.google.common.base.Suppliers;
import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRole;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.BackupMethods;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Has tablet servers run the tasks of one job. Any thread may use it. */
final class TabletServers {
    private static final RandomGenerator RANDOM = new SecureRandom();
    static final Duration RETRY_LIMIT = Duration.ofMinutes(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration LISTED_FOR = Duration.ofSeconds(20);

    /** Otherwise each of the tasks that queue for a silent server would wait for it in turn. */
    private static final Duration SHUNNED_FOR = Duration.ofSeconds(2);

    /** A server whose share is not mounted finds no file, so this many must miss one before it counts as missing. */
    private static final int WITNESSES = 3;

    private final Rpc rpc;
    private final ControlClient controllers;
    private final String location;
    private final Map<String, Silence> silences = new ConcurrentHashMap<>();

    /** A job may outlast every server that it began with. */
    private final Supplier<CompletableFuture<List<String>>> listing =
            Suppliers.memoizeWithExpiration(this::list, LISTED_FOR);

    private volatile List<String> addresses = List.of();
    private volatile String lastToAnswer = "";

    private record Silence(MinitableException failure, long noticedNanos) {}

    TabletServers(Rpc rpc, ControlClient controllers, String location) {
        this.rpc = rpc;
        this.controllers = controllers;
        this.location = location;
    }

    /** Never 0. */
    static long randomId() {
        return RANDOM.nextLong(1, Long.MAX_VALUE);
    }

    int count(Cancellation cancellation) {
        return addresses(cancellation).size();
    }

    /** Only the first listing is waited for, so a job goes on while the controllers are down. */
    private List<String> addresses(Cancellation cancellation) {
        CompletableFuture<List<String>> latest = listing.get();
        return addresses.isEmpty() ? cancellation.await(latest) : addresses;
    }

    private CompletableFuture<List<String>> list() {
        return controllers.listNodes().thenApply(nodes -> {
            List<String> listed = nodes.stream()
                    .filter(node -> !node.getState().equals("gone"))
                    .sorted(Comparator.comparing(node -> node.getState().equals("down")))
                    .map(NodeListing::getNode)
                    .filter(node -> node.getRolesList().contains(NodeRole.TABLET))
                    .map(node -> node.getNode().getAddress())
                    .toList();
            if (listed.isEmpty()) {
                throw SqlState.UNAVAILABLE.error("no tablet server is up");
            }
            addresses = listed;
            return listed;
        });
    }

    /** The task has its id. Each answer, the last included, is shown to {@code progress}. */
    BackupTaskResult runOn(
            String address, BackupTask.Builder task, Cancellation cancellation, Consumer<BackupTaskResult> progress) {
        cancellation.check();
        Silence silence = silences.get(address);
        if (silence != null && System.nanoTime() - silence.noticedNanos() < SHUNNED_FOR.toNanos()) {
            throw silence.failure();
        }
        BackupTask request = task.setLocation(location).build();
        try {
            while (true) {
                BackupTaskResult result = cancellation.await(
                        rpc.call(address, BackupMethods.RUN_TASK, request, BackupMethods.TASK_PATIENCE));
                progress.accept(result);
                if (result.getDone()) {
                    lastToAnswer = address;
                    return result;
                }
            }
        } catch (NoAnswerException failure) {
            silences.put(address, new Silence(failure, System.nanoTime()));
            throw failure;
        }
    }

    BackupTaskResult runOnAny(BackupTask.Builder task, Cancellation cancellation) {
        return runFrom(Math.max(0, addresses.indexOf(lastToAnswer)), task, cancellation, _ -> {});
    }

    /** Deletes the files of the backup with this id, if there is one, unless it is finished. */
    void discard(long backupId, Cancellation cancellation) {
        if (backupId != 0) {
            var _ = runOnAny(
                    BackupTask.newBuilder().setBackupId(backupId).setDiscard(Empty.getDefaultInstance()), cancellation);
        }
    }

    /** Tries one server after another, from the one with this number, for as long as the failures may pass. */
    BackupTaskResult runFrom(
            int first, BackupTask.Builder task, Cancellation cancellation, Consumer<BackupTaskResult> progress) {
        long firstFailureNanos = 0;
        int misses = 0;
        for (int attempt = 0; ; attempt++) {
            try {
                List<String> known = addresses(cancellation);
                return runOn(
                        known.get((first + attempt) % known.size()),
                        task.setTaskId(randomId()),
                        cancellation,
                        progress);
            } catch (MinitableException failure) {
                firstFailureNanos = attempt == 0 ? System.nanoTime() : firstFailureNanos;
                boolean isInDoubt =
                        StoredBackup.isUnusable(failure) && ++misses < Math.min(WITNESSES, addresses.size());
                if (!(mayPass(failure) || isInDoubt) || System.nanoTime() - firstFailureNanos > RETRY_LIMIT.toNanos()) {
                    throw failure;
                }
                cancellation.pause(RETRY_PAUSE);
            }
        }
    }

    /** Fails with 58P01 if no second server sees the plan of a backup, and some server does not. It is then on one machine's own disk. */
    void requireShared(long backupId, Cancellation cancellation) {
        BackupTask.Builder task = BackupTask.newBuilder().setBackupId(backupId).setReadPlan(Empty.getDefaultInstance());
        int seeing = 0;
        boolean isMissed = false;
        for (String address : addresses(cancellation)) {
            try {
                if (!runOn(address, task.setTaskId(randomId()), cancellation, _ -> {})
                        .hasPlan()) {
                    isMissed = true;
                } else if (++seeing > 1) {
                    return;
                }
            } catch (MinitableException silent) {
                cancellation.check();
            }
        }
        if (isMissed) {
            throw SqlState.UNDEFINED_FILE.error(
                    "only one tablet server sees the backup at \"" + location + "\"",
                    "All tablet servers must share the location. Check that each has it mounted.");
        }
    }

    static boolean mayPass(MinitableException failure) {
        return Stream.of(SqlState.UNAVAILABLE, SqlState.OVERLOADED, SqlState.OUTCOME_UNKNOWN)
                .anyMatch(failure::is);
    }
}
