package io.minitable.gateway.backup;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.BackupMethods;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Has tablet servers run the tasks of one job. Any thread may use it. */
final class TabletServers {
    private static final RandomGenerator RANDOM = new SecureRandom();
    private static final Duration RETRY_LIMIT = Duration.ofMinutes(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** Otherwise each of the tasks that queue for a silent server would wait for it in turn. */
    private static final Duration SHUNNED_FOR = Duration.ofSeconds(2);

    private final Rpc rpc;
    private final List<String> addresses;
    private final String location;
    private final Map<String, Silence> silences = new ConcurrentHashMap<>();

    private record Silence(MinitableException failure, long noticedNanos) {}

    TabletServers(Rpc rpc, List<String> addresses, String location) {
        if (addresses.isEmpty()) {
            throw SqlState.UNAVAILABLE.error("no tablet server is up");
        }
        this.rpc = rpc;
        this.addresses = addresses;
        this.location = location;
    }

    static long randomId() {
        return RANDOM.nextLong();
    }

    int count() {
        return addresses.size();
    }

    BackupTaskResult runOn(String address, BackupTask.Builder task, Cancellation cancellation) {
        cancellation.check();
        Silence silence = silences.get(address);
        if (silence != null && System.nanoTime() - silence.noticedNanos() < SHUNNED_FOR.toNanos()) {
            throw silence.failure();
        }
        BackupTask request = task.setTaskId(randomId()).setLocation(location).build();
        try {
            while (true) {
                BackupTaskResult result = cancellation.await(
                        rpc.call(address, BackupMethods.RUN_TASK, request, BackupMethods.TASK_PATIENCE));
                if (result.getDone()) {
                    return result;
                }
            }
        } catch (NoAnswerException failure) {
            silences.put(address, new Silence(failure, System.nanoTime()));
            throw failure;
        }
    }

    BackupTaskResult runOnAny(BackupTask.Builder task, Cancellation cancellation) {
        return runFrom(0, task, cancellation);
    }

    /** Tries one server after another, from the one with this number, for as long as the failures may pass. */
    BackupTaskResult runFrom(int first, BackupTask.Builder task, Cancellation cancellation) {
        long firstFailureNanos = 0;
        for (int attempt = 0; ; attempt++) {
            try {
                return runOn(addresses.get((first + attempt) % addresses.size()), task, cancellation);
            } catch (MinitableException failure) {
                firstFailureNanos = attempt == 0 ? System.nanoTime() : firstFailureNanos;
                if (!mayPass(failure) || System.nanoTime() - firstFailureNanos > RETRY_LIMIT.toNanos()) {
                    throw failure;
                }
                cancellation.pause(RETRY_PAUSE);
            }
        }
    }

    private static boolean mayPass(MinitableException failure) {
        return Stream.of(SqlState.UNAVAILABLE, SqlState.OVERLOADED, SqlState.OUTCOME_UNKNOWN)
                .anyMatch(failure::is);
    }
}
