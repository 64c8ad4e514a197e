package io.minitable.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.gateway.statement.CommitOrder.Action;
import io.minitable.gateway.statement.CommitOrder.Remove;
import io.minitable.testing.KnownBug;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The order for a loader that moves its checkpoint after each delete. */
class CommitOrderTest {
    private static final long ROWS = 1;
    private static final long CHECKPOINT = 2;

    private record PlainTables() implements CommitOrder.Facts {
        @Override
        public boolean isEnded(String table) {
            return false;
        }

        @Override
        public boolean hasReturnedRows(String table) {
            return false;
        }

        @Override
        public boolean replacesRows(long tableId) {
            return false;
        }

        @Override
        public boolean isNoCopy(long tableId) {
            return false;
        }
    }

    @Test
    void eachCheckpointWaitsForTheDeleteBeforeIt() {
        requireTurnForEach(900);
    }

    @Test
    @KnownBug(
            value = "After 2,000 steps, only the last statement waits for deletes.",
            failsWith = "deletes with a turn")
    void soDoesEachOfThousands() {
        requireTurnForEach(3_000);
    }

    private static void requireTurnForEach(int deletes) {
        var order = new CommitOrder();
        for (int i = 0; i < deletes; i++) {
            order.addWrites("rows", ROWS, true, Set.of());
            order.followRemovals(CHECKPOINT, false);
            order.addWrites("checkpoint", CHECKPOINT, false, Set.of());
        }

        List<Action> actions = order.actions(Set.of(ROWS, CHECKPOINT), new PlainTables());

        assertThat(actions.stream().filter(Remove.class::isInstance).count())
                .as("deletes with a turn")
                .isEqualTo(deletes);
    }
}
