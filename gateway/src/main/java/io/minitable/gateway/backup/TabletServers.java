package io.minitable.gateway.backup;

import com.google.common.base.Suppliers;
import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeDescription;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has tablet servers run the tasks of one job. Any thread may use it. */
final class TabletServers {
    private static final Logger LOG = LoggerFactory.getLogger(TabletServers.class);
    private static final RandomGenerator RANDOM = new SecureRandom();
    private static final int PLANS_AT_ONCE = 16;
    private static final Duration LISTED_FOR = Duration.ofSeconds(20);

    /** Otherwise each of the tasks that queue for a silent server would wait for it in turn. */
    private static final Duration SHUNNED_FOR = Duration.ofSeconds(2);

    private final Rpc rpc;
    private final ControlClient controllers;
    private final String location;
    private final Map<String, Silence> silences = new ConcurrentHashMap<>();

    /** A job may outlast every server that it began with. */
    private final Supplier<CompletableFuture<List<String>>> listing =
            Suppliers.memoizeWithExpiration(this::list, LISTED_FOR);

    private volatile List<String> addresses = List.of();
    private volatile Set<String> down = Set.of();
    private volatile List<NodeDescription> described = List.of();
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
            down = nodes.stream()
                    .filter(node -> node.getState().equals("down"))
                    .map(node -> node.getNode().getNode().getAddress())
                    .collect(Collectors.toSet());
            described = nodes.stream().map(NodeListing::getNode).toList();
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

    /**
     * Tries one server after another, from the one with this number, for as long as the failures may pass. A file counts as missing
     * or damaged only once the servers agree on that.
     */
    BackupTaskResult runFrom(
            int first, BackupTask.Builder task, Cancellation cancellation, Consumer<BackupTaskResult> progress) {
        var missing = new Agreement();
        var retries = new Retries(cancellation);
        MinitableException miss = null;
        for (int turn = first; ; turn++) {
            List<String> known = retries.get(() -> addresses(cancellation));
            if (miss != null && missing.isReachedAmong(known, down)) {
                retries.run(() -> requireDiskOfTheSilent(missing, known, cancellation));
                throw miss;
            }
            String address = known.get(turn % known.size());
            try {
                if (!missing.includes(address)) {
                    return runOn(address, task.setTaskId(randomId()), cancellation, progress);
                }
            } catch (MinitableException failure) {
                if (StoredBackup.isUnusable(failure)) {
                    missing.add(address);
                    miss = failure;
                } else {
                    missing.noteFailure(address, failure);
                    retries.pauseAfter(failure);
                }
            }
        }
    }

    /** Returns once the servers agree that they see the plan of a backup. Fails with 58P01 if any does not. */
    void requireShared(long backupId, Cancellation cancellation) {
        var seeing = new Agreement();
        String writer = lastToAnswer;
        try {
            List<String> silent = new Retries(cancellation).get(() -> {
                List<String> known = addresses(cancellation);
                List<MinitableException> failures = known.stream()
                        .filter(address -> !seeing.includes(address))
                        .gather(Gatherers.mapConcurrent(
                                PLANS_AT_ONCE, address -> askForPlan(address, backupId, seeing, cancellation)))
                        .flatMap(Optional::stream)
                        .toList();
                if (!seeing.isReachedAmong(known, down)) {
                    throw failures.getFirst();
                }
                requireDiskOfTheSilent(seeing, known, cancellation);
                return known.stream()
                        .filter(address -> !seeing.includes(address))
                        .toList();
            });
            if (!silent.isEmpty()) {
                LOG.warn(
                        "The tablet servers at {} are silent, and have not confirmed that they see {}",
                        silent,
                        location);
            }
        } finally {
            // Only a server that sees the files can clean up.
            lastToAnswer = writer;
        }
    }

    private void requireDiskOfTheSilent(Agreement agreement, List<String> known, Cancellation cancellation) {
        List<NodeDescription> silent = described.stream()
                .filter(server -> !agreement.includes(server.getNode().getAddress()))
                .toList();
        new LastDisks(silent)
                .requireAmong(known.stream()
                        .filter(agreement::includes)
                        .map(address -> disksOf(address, cancellation))
                        .iterator());
    }

    private Map<String, String> disksOf(String address, Cancellation cancellation) {
        BackupTask.Builder task = BackupTask.newBuilder().setTaskId(randomId()).setLocate(Empty.getDefaultInstance());
        return runOn(address, task, cancellation, _ -> {}).getBackupDisksMap();
    }

    /** Gives the failure, if it may pass. */
    private Optional<MinitableException> askForPlan(
            String address, long backupId, Agreement seeing, Cancellation cancellation) {
        BackupTask.Builder task = BackupTask.newBuilder()
                .setTaskId(randomId())
                .setBackupId(backupId)
                .setReadPlan(Empty.getDefaultInstance());
        try {
            if (!runOn(address, task, cancellation, _ -> {}).hasPlan()) {
                throw SqlState.UNDEFINED_FILE.error(
                        "the tablet server at " + address + " does not see the backup at \"" + location + "\"",
                        "All tablet servers must share the location. Check that each has it mounted.");
            }
            seeing.add(address);
            return Optional.empty();
        } catch (MinitableException failure) {
            if (!mayPass(failure)) {
                throw failure;
            }
            seeing.noteFailure(address, failure);
            return Optional.of(failure);
        }
    }

    static boolean mayPass(MinitableException failure) {
        return Stream.of(SqlState.UNAVAILABLE, SqlState.OVERLOADED, SqlState.OUTCOME_UNKNOWN)
                .anyMatch(failure::is);
    }
}
