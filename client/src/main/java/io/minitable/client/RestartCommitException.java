package io.minitable.client;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An attempt at a commit has written nothing, and {@link CommitAttempt#next} may well succeed if it is given all the writes again. */
public final class RestartCommitException extends MinitableException {
    /** A write whose key an older commit had locked. */
    final transient @Nullable TableWrite contested;

    /** The client's earlier writes to the attempt's keys, which were waiting for a lock. */
    final transient @Nullable CompletableFuture<Void> earlierWrites;

    private RestartCommitException(
            String cause, @Nullable TableWrite contested, @Nullable CompletableFuture<Void> earlierWrites) {
        super(SqlState.SERIALIZATION_FAILURE, "could not commit: " + cause, "Nothing was written. Try again.");
        this.contested = contested;
        this.earlierWrites = earlierWrites;
    }

    static RestartCommitException olderRival(TableWrite write) {
        return new RestartCommitException(
                "another commit has locked row (" + write.write().key() + ")", write, null);
    }

    static RestartCommitException behind(CompletableFuture<Void> earlierWrites) {
        return new RestartCommitException("an earlier write to one of its rows is waiting", null, earlierWrites);
    }

    static RestartCommitException deadlock() {
        return new RestartCommitException("it kept waiting for others that waited for it", null, Futures.done());
    }

    static RestartCommitException lostRows() {
        return new RestartCommitException("a tablet has dropped the rows that it had staged", null, null);
    }

    static RestartCommitException decidedLate() {
        return new RestartCommitException("a tablet gave up waiting for the decision", null, null);
    }

    /** Whether it had to give way, and was not just too slow. */
    boolean isConflict() {
        return contested != null || earlierWrites != null;
    }
}
