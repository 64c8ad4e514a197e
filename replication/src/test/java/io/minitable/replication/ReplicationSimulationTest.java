package io.minitable.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Set {@code replication.seeds} and {@code replication.first_seed} to run other seeds. */
class ReplicationSimulationTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSeedDivergesReadsStaleOrSticks(boolean arbiters) {
        assertThat(failures(seed -> new RandomFaults(seed, arbiters).runAndLoseTwoDisks()))
                .isEmpty();
    }

    @Test
    void noMoveLosesAWriteToAnOldDiskAndLateMessages() {
        assertThat(failures(seed -> new ForgetfulMove(seed).run())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noOldCopyPassesForCurrentInAYoungGroup(boolean arbiters) {
        assertThat(failures(seed -> new YoungGroup(seed, arbiters).run())).isEmpty();
    }

    @Test
    void noDamageToSeveralDisksLosesAWrite() {
        assertThat(failures(seed -> new RandomFaults(seed, seed % 2 == 1).runAndDamageAllDisks()))
                .isEmpty();
    }

    @Test
    void noPagesThatFailAtSomeStartsLoseAWrite() {
        assertThat(failures(seed -> new PassingHoles(seed).run())).isEmpty();
    }

    @Test
    void aSeedReplaysExactly() {
        RandomFaults first = new RandomFaults(7, true);
        RandomFaults second = new RandomFaults(7, true);
        first.runAndLoseTwoDisks();
        second.runAndLoseTwoDisks();
        assertThat(second.groups.world.eventsScheduled()).isEqualTo(first.groups.world.eventsScheduled());
    }

    private static List<String> failures(LongConsumer run) {
        long first = Long.getLong("replication.first_seed", 0);
        return LongStream.range(first, first + Long.getLong("replication.seeds", 150))
                .parallel()
                .mapToObj(seed -> failure(run, seed))
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<String> failure(LongConsumer run, long seed) {
        try {
            run.accept(seed);
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of("seed " + seed + ": " + Throwables.getStackTraceAsString(failure));
        }
    }
}
