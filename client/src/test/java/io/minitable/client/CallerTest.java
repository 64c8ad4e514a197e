package io.minitable.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallerTest {
    @Test
    void aWriteIsPromptOnlyIfItFollowsTheLastAnswerClosely() {
        var caller = new Caller();
        assertThat(caller.givesPromptly(1_000)).isFalse();
        caller.noteAnswer(1_100);
        assertThat(caller.givesPromptly(1_110)).isTrue();
        assertThat(caller.givesPromptly(1_120)).as("before the answer").isFalse();
        caller.noteAnswer(1_200);
        assertThat(caller.givesPromptly(1_300)).as("after a pause").isFalse();
    }

    @Test
    void aBatchCountsAsItsFirstWrite() {
        var caller = new Caller();
        var _ = caller.givesPromptly(1_000);
        caller.noteAnswer(2_000);
        assertThat(caller.givesPromptly(2_100)).isTrue();
        assertThat(caller.givesPromptly(2_110)).isTrue();
        caller.noteAnswer(2_115);
        assertThat(caller.givesPromptly(2_120))
                .as("while the first answers come")
                .isTrue();
        assertThat(caller.givesPromptly(2_500)).as("after a gap").isFalse();
        assertThat(caller.givesPromptly(2_510)).isFalse();
    }

    @Test
    void aCallerWithOtherWritesInFlightIsNotWaiting() {
        var caller = new Caller();
        var _ = caller.givesPromptly(1_000);
        var _ = caller.givesPromptly(1_010);
        caller.noteAnswer(1_100);
        assertThat(caller.givesPromptly(1_110)).isFalse();
    }
}
