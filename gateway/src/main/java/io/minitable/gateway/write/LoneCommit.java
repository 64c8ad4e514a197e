package io.minitable.gateway.write;

import io.minitable.client.CommitAttempt;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.cluster.CommitHome;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The commit of changes that are all of their transaction, and have taken no locks yet. Their conditions are tested as they are staged, so
 * it is as if they had been computed at that moment.
 */
final class LoneCommit implements AutoCloseable {
    /** After so long, changes that have no locks stop waiting for a rival's, and go on to lock their keys. That wait holds no room, and can be cancelled. */
    static final Duration LOCK_PATIENCE = Duration.ofMillis(100);

    private final StatementContext context;
    private SeenKeys missed;
    private long missCount;
    private @Nullable CommitAttempt attempt;

    LoneCommit(StatementContext context) {
        this.context = context;
        this.missed = noKeys();
    }

    private SeenKeys noKeys() {
        return SeenKeys.withValues(
                context.services().memory(), context.session().quota().spool());
    }

    /**
     * Returns the commit timestamp. It may fail with {@link KeyLockedException}.
     *
     * @param onMiss ends the commit by throwing. Otherwise the change is left out
     */
    long run(Table table, Supplier<Batches> changes, Consumer<Change> onMiss, @Nullable CommitHome home) {
        var part = new AtomicCommit.Part(table, changes, change -> {
            onMiss.accept(change);
            missed.put(change.key(), 1);
            missCount++;
        });
        return AtomicCommit.outsideBlock(() -> AtomicCommit.run(context, List.of(part), home, this::nextAttempt));
    }

    private CommitAttempt nextAttempt() {
        missed.close();
        missed = noKeys();
        missCount = 0;
        attempt = attempt == null ? context.services().client().beginCommit(LOCK_PATIENCE) : attempt.next();
        return attempt;
    }

    long missCount() {
        return missCount;
    }

    boolean hasMissed(Key key) {
        return missed.get(key, 0) != 0;
    }

    @Override
    public void close() {
        missed.close();
    }
}
