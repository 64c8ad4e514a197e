package io.minitable.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.gateway.statement.CommitOrder.Action;
import io.minitable.gateway.statement.CommitOrder.Remove;
import io.minitable.gateway.statement.CommitOrder.Send;
import io.minitable.testing.KnownBug;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The orders of blocks that have checkpoints and copies. */
class CommitOrderTest {
    private static final long ROWS = 1;
    private static final long CHECKPOINT = 2;

    private static final long COPIES = 3;
    private static final long NEW_COPIES = -1;

    private record Tables(Set<String> returned, Set<Long> replaced) implements CommitOrder.Facts {
        @Override
        public boolean isEnded(String table) {
            return false;
        }

        @Override
        public boolean hasReturnedRows(String table) {
            return returned.contains(table);
        }

        @Override
        public boolean replacesRows(long tableId) {
            return replaced.contains(tableId);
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

    @Test
    void rowsAreReplacedOnlyAfterACopyThatHasHadToWait() {
        var order = new CommitOrder();
        replaceAll(order, "copies", COPIES);
        replaceAll(order, "rows", ROWS);

        assertThat(sentTables(order, COPIES, new Tables(Set.of("copies"), Set.of(COPIES, ROWS))))
                .containsExactly(COPIES, ROWS);
    }

    @Test
    void andAfterACopyInANewTableThatHasTheLastStatement() {
        var order = new CommitOrder();
        order.addWrites("copies", NEW_COPIES, false, Set.of());
        replaceAll(order, "rows", ROWS);
        order.startRound();
        order.addWrites("copies", NEW_COPIES, false, Set.of());

        assertThat(sentTables(order, NEW_COPIES, new Tables(Set.of(), Set.of(ROWS))))
                .containsExactly(NEW_COPIES, ROWS);
    }

    @Test
    void norAreTheyUpdatedAheadOfSuchACopy() {
        var order = new CommitOrder();
        order.addWrites("copies", COPIES, true, Set.of());
        order.addWrites("copies", COPIES, false, Set.of("rows"));
        order.startRound();
        order.addWrites("rows", ROWS, false, Set.of());

        assertThat(sentTables(order, COPIES, new Tables(Set.of("copies"), Set.of(COPIES))))
                .containsExactly(COPIES, ROWS);
    }

    private static void replaceAll(CommitOrder order, String table, long tableId) {
        order.startRound();
        order.addWrites(table, tableId, true, Set.of());
        order.addWrites(table, tableId, false, Set.of());
    }

    private static List<Long> sentTables(CommitOrder order, long copiesId, Tables tables) {
        return order.actions(Set.of(ROWS, copiesId), tables).stream()
                .filter(Send.class::isInstance)
                .map(action -> ((Send) action).tableId())
                .toList();
    }

    private static void requireTurnForEach(int deletes) {
        var order = new CommitOrder();
        for (int i = 0; i < deletes; i++) {
            order.addWrites("rows", ROWS, true, Set.of());
            order.followRemovals(CHECKPOINT, false);
            order.addWrites("checkpoint", CHECKPOINT, false, Set.of());
        }

        List<Action> actions = order.actions(Set.of(ROWS, CHECKPOINT), new Tables(Set.of(), Set.of()));

        assertThat(actions.stream().filter(Remove.class::isInstance).count())
                .as("deletes with a turn")
                .isEqualTo(deletes);
    }
}
