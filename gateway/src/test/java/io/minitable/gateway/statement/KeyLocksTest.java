package io.minitable.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.Cancellation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class KeyLocksTest {
    private final KeyLocks locks = new KeyLocks();

    @Test
    void oneWhoGivesUpLetsNobodyPassTheHolderAndOtherRowsDoNotWait() {
        var cancelled = new Cancellation();
        cancelled.cancel(SqlState.QUERY_CANCELED.error("gave up"));
        var held = new AtomicBoolean(true);
        var sawItHeld = new CompletableFuture<Boolean>();

        locks.inTurn(1, Key.EMPTY, new Cancellation(), () -> {
            assertThatThrownBy(() -> locks.inTurn(1, Key.EMPTY, cancelled, () -> true))
                    .hasMessage("gave up");
            Thread next = Thread.startVirtualThread(
                    () -> sawItHeld.complete(locks.inTurn(1, Key.EMPTY, new Cancellation(), held::get)));
            while (next.isAlive() && next.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            assertThat(locks.inTurn(2, Key.EMPTY, new Cancellation(), held::get))
                    .isTrue();
            return held.getAndSet(false);
        });

        assertThat(sawItHeld.join()).isFalse();
    }
}
