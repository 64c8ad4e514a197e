package io.minitable.replication.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.replication.rejoin.RejoinModel.Budget;
import io.minitable.replication.rejoin.RejoinModel.Bug;
import io.minitable.replication.rejoin.RejoinModel.Reached;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RejoinModelTest {
    private static final Budget FENCES = new Budget(2, 0, 2, 0, 0, true, true);
    private static final Budget OLD_COPIES = new Budget(2, 1, 1, 0, 0, true, true);
    private static final Budget MANY_STARTS = new Budget(4, 0, 1, 0, 0, true, true);
    private static final Budget NO_ARBITERS = new Budget(2, 1, 0, 1, 0, true, false);
    private static final Budget DAMAGE = new Budget(1, 1, 0, 0, 2, false, true);

    @Test
    void noOrderOfFencesAndOldCopiesLosesAWrite() {
        assertSafe(FENCES, Reached.JOINED_BY_A_FENCE);
    }

    @Test
    void noOrderOfRestartsAndOldCopiesLosesAWrite() {
        assertSafe(OLD_COPIES, Reached.JOINED_BY_A_WHOLE_DISK);
        assertSafe(MANY_STARTS, Reached.JOINED_BY_A_WHOLE_DISK);
    }

    @Test
    void noOldCopyBesideAnEmptiedDiskLosesAWriteWithoutArbiters() {
        assertSafe(NO_ARBITERS, Reached.JOINED_BY_A_WHOLE_DISK);
    }

    @Test
    void noDamageToSeveralDisksLosesAWrite() {
        assertSafe(DAMAGE, Reached.JOINED_WITH_DAMAGE);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void eachPlantedBugLosesOne(Bug bug) {
        Budget budget = switch (bug) {
            case NONE, A_FENCE_IS_LIFTED_WITHOUT_SPENDING, A_TICKET_IS_WON_TWICE, A_COPY_PASSES_FOR_WHOLE -> FENCES;
            case INCARNATIONS_ARE_FORGOTTEN_AT_A_START -> NO_ARBITERS;
            case DAMAGE_IS_NOT_REPORTED -> DAMAGE;
        };
        assertThat(new RejoinModel(budget, bug).findLoss()).isPresent();
    }

    private static void assertSafe(Budget budget, Reached expected) {
        RejoinModel model = new RejoinModel(budget, Bug.NONE);
        assertThat(model.findLoss()).isEmpty();
        assertThat(model.reached).contains(expected);
    }
}
