package io.minitable.tablet.backup;

import io.minitable.core.SqlState;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory for the files of one task, which it obtains before it reads any. Restores have a use of their own, so they do not wait behind
 * work that goes at a pace. A task that is too large for one use takes both, always in the same order.
 */
final class TaskMemory implements AutoCloseable {
    private static final List<Use> USES = List.of(Use.BACKUPS, Use.RESTORES);

    private final MemoryAccount account;
    private final Use use;
    private final Cancellation cancellation;
    private final List<Claim> claims = new ArrayList<>();

    TaskMemory(MemoryAccount account, Use use, Cancellation cancellation) {
        this.account = account;
        this.use = use;
        this.cancellation = cancellation;
    }

    /** The most that a task can obtain. */
    long maxBytes() {
        return USES.stream().mapToLong(account::limitBytes).sum();
    }

    /** Fails with 53200 if no task could ever obtain so many bytes. */
    void requireRoomFor(long bytes) {
        if (bytes > maxBytes()) {
            throw SqlState.OUT_OF_MEMORY.error(
                    "a tablet server needs %d MB for the files of a backup, and may take %d"
                            .formatted(bytes >> 20, maxBytes() >> 20),
                    "Give the tablet servers a larger heap with -Xmx.");
        }
    }

    /** Blocks until it holds so many bytes in place of those that it had. Fails with 53200 if it never could. */
    void obtain(long bytes) {
        close();
        requireRoomFor(bytes);
        List<Use> needed = bytes > account.limitBytes(use) ? USES : List.of(use);
        for (Use each : needed) {
            claims.add(account.claim(each));
            boolean _ = cancellation.await(claims.getLast().requestInFull(bytes / needed.size()));
        }
    }

    @Override
    public void close() {
        claims.forEach(Claim::close);
        claims.clear();
    }
}
