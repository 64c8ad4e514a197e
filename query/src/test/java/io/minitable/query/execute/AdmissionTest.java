package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Settings;
import io.minitable.query.fetch.Cancellation;
import io.minitable.scheduling.Lane;
import io.minitable.scheduling.Requester;
import io.minitable.scheduling.Turns;
import io.minitable.scheduling.WorkClock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AdmissionTest {
    private final Settings settings = Settings.defaults();
    private final Admission admission = new Admission(
            settings, new SimpleMeterRegistry(), _ -> Thread.ofPlatform().name("low")::start);

    private void ask(Lane lane, String user, Duration patience) {
        admission.requireNoBacklog(lane, admission.turnsOf(lane, false), user, patience);
    }

    @Test
    void aStandingQueueRefusesOnlyItsOwnUsersDearRepeats() {
        for (Lane lane : List.of(Lane.LIGHT, Lane.HUGE_BUILD, Lane.HUGE_REPEAT)) {
            for (int i = 0; i < 100; i++) {
                admission.turnsOf(lane, false).request(new Requester("ann", i));
            }
        }

        assertThatThrownBy(() -> ask(Lane.HUGE_REPEAT, "ann", Duration.ZERO)).hasMessageContaining("overloaded");
        ask(Lane.HUGE_REPEAT, "ann", Duration.ofHours(1));
        ask(Lane.HUGE_REPEAT, "bob", Duration.ZERO);
        for (Lane other : List.of(Lane.LIGHT, Lane.HUGE_BUILD, Lane.SHORT_REPEAT)) {
            ask(other, "ann", Duration.ZERO);
        }
    }

    @Test
    void theLimitOfAWaitIsLive() {
        admission.requireWithinLimit(Duration.ofMinutes(1));

        var _ = settings.alter(Map.of("gateway.sample_wait_limit", "1ms"));
        assertThatThrownBy(() -> admission.await(new CompletableFuture<>(), Duration.ZERO, new Cancellation()))
                .hasMessageContaining("waited 1 ms");
    }

    @Test
    void onlyATenthOfTheAnswersCanBeComputedAgain() {
        long saved = Stream.generate(admission::takeSecondRun)
                .takeWhile(taken -> taken)
                .count();
        int more = 0;
        for (int answer = 0; answer < 1_000; answer++) {
            admission.countAnswer();
            more += admission.takeSecondRun() ? 1 : 0;
        }

        assertThat(saved).isEqualTo(100);
        assertThat(more).isEqualTo(100);
    }

    @ParameterizedTest
    @EnumSource(names = {"LONG_BUILD", "LONG_REPEAT", "SHORT_REPEAT"})
    void dearQueriesRunFewAtATimeAndLeaveSeatsForLightOnesAndForAnotherUser(Lane dear) {
        Turns lane = admission.turnsOf(dear, false);
        for (int session = 0; session < 100; session++) {
            lane.request(new Requester("ann", session));
        }
        for (String user : List.of("ann", "ann", "ann", "bob", "bob", "bob", "bob")) {
            assertThat(admission
                            .turnsOf(Lane.LIGHT, false)
                            .request(new Requester(user, 100))
                            .begun())
                    .isDone();
        }

        await().atMost(Duration.ofMinutes(1)).until(() -> lane.running() == lane.room() / 2);
        assertThat(lane.request(new Requester("bob", 0)).begun()).succeedsWithin(Duration.ofMinutes(1));
        assertThat(lane.running()).isEqualTo(lane.room() / 2 + 1).isLessThan(10);
    }

    @Test
    void onlyDearLanesLeaveTheSessionsThreadAndTheirWorkAndErrorsAreStillItsOwn() {
        assertThat(admission.runIn(Lane.LIGHT, Thread::currentThread)).isSameAs(Thread.currentThread());
        assertThat(admission.runIn(Lane.LONG_BUILD, Thread::currentThread).getName())
                .isEqualTo("low");

        long sinceNanos = WorkClock.nanos();
        var tooDeep = new StackOverflowError();
        assertThatThrownBy(() -> admission.runIn(Lane.HUGE_REPEAT, () -> {
                    WorkClock.credit(Duration.ofHours(1).toNanos());
                    throw tooDeep;
                }))
                .isSameAs(tooDeep);
        assertThat(WorkClock.nanos() - sinceNanos)
                .isGreaterThan(Duration.ofHours(1).toNanos());
    }
}
