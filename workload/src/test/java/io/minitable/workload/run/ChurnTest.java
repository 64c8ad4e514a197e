package io.minitable.workload.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChurnTest {
    @Test
    void aRampMakesHalfOfTheWritesAndEndsAtTheFullRate() {
        assertThat(LongStream.of(0, 125, 500, 501, 2_000).map(due -> Churn.ramped((double) due, 1_000)))
                .containsExactly(0L, 500L, 1_000L, 1_001L, 2_500L);
        assertThat(Churn.ramped(7, 0)).isEqualTo(7);
    }
}
