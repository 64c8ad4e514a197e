package io.minitable.sample.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import org.junit.jupiter.api.Test;

/** The sides of open queries may take 4 MB here. */
class HeldSidesTest {
    private static final int MB = 1 << 20;

    private final MemoryAccount memory = new MemoryAccount(16L * MB);
    private final HeldSides sides = new HeldSides(memory);

    private static SampleQueryRequest joining(int sideBytes) {
        var request = SampleQueryRequest.newBuilder();
        request.getQueryBuilder()
                .addStepsBuilder()
                .getJoinBuilder()
                .addBatches(RowBatch.newBuilder().addTypes("x".repeat(sideBytes)));
        return request.build();
    }

    @Test
    void aSharedSideCountsOnceAndUntilItsLastQueryEnds() {
        SampleQueryRequest shared = joining(3 * MB);
        Runnable first = sides.hold(shared);
        Runnable second = sides.hold(shared);
        first.run();
        first.run();
        assertThat(memory.usedBytes(Use.SIDES)).isEqualTo(3L * MB);

        second.run();
        assertThat(memory.usedBytes(Use.SIDES)).isZero();
    }

    @Test
    void pastTheLimitOnlyAnotherLargeSideIsRefused() {
        Runnable huge = sides.hold(joining(5 * MB));

        assertThatThrownBy(() -> sides.hold(joining(MB)))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        refusal -> assertThat(refusal.state()).isEqualTo(SqlState.OVERLOADED));
        sides.hold(joining(1000)).run();

        huge.run();
        assertThat(memory.usedBytes(Use.SIDES)).isZero();
    }
}
