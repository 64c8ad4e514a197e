package io.minitable.workload.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JudgeTest {
    @Test
    void fractionsInAnArrayMayDifferInTheirLastDigits() {
        assertThat(Judge.same("{5.866,32.275999999999996}", "{5.866,32.276}")).isTrue();
    }

    @Test
    void arraysDifferInAnythingElse() {
        assertThat(Judge.same("{5.866,32.277}", "{5.866,32.276}")).isFalse();
        assertThat(Judge.same("{5.866}", "{5.866,32.276}")).isFalse();
        assertThat(Judge.same("{0.5,100000001}", "{0.5,100000000}")).isFalse();
    }
}
