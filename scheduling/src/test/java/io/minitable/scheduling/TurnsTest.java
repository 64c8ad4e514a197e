package io.minitable.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.scheduling.Turns.Turn;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private static final Duration SEAT_TIME = Duration.ofMillis(100);

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private long nanos;
    private final Turns turns = new Turns(4, SEAT_TIME, 24, () -> nanos, (_, task) -> timers.add(task));

    private List<Turn> request(String user, int count) {
        return Stream.generate(() -> turns.request(new Requester(user, 0)))
                .limit(count)
                .toList();
    }

    private void letAnHourPass() {
        for (long end = nanos + Duration.ofHours(1).toNanos(); nanos < end; ) {
            nanos += SEAT_TIME.toNanos();
            if (!timers.isEmpty()) {
                timers.remove().run();
            }
        }
    }

    private static long begun(List<Turn> requested) {
        return requested.stream().filter(turn -> turn.begun().isDone()).count();
    }

    @Test
    void aBurstGoesThroughTheSeatsInOrder() {
        List<Turn> burst = request("ann", 100);
        for (int ended = 0; ended < 96; ended++) {
            assertThat(begun(burst)).isEqualTo(ended + 4);
            assertThat(burst.get(ended + 3).begun()).isDone();
            burst.get(ended).close();
        }
    }

    @Test
    void aSessionOfQuickQueriesPassesItsLoginsBacklogButCannotStarveIt() {
        var dashboard = new Requester("ann", 1);
        turns.request(dashboard).close();
        List<Turn> heavy = request("ann", 100);
        letAnHourPass();
        long running = begun(heavy);
        List<Turn> panels =
                Stream.generate(() -> turns.request(dashboard)).limit(20).toList();

        heavy.getFirst().close();
        for (Turn panel : panels.subList(0, 8)) {
            assertThat(panel.begun()).isDone();
            assertThat(begun(heavy)).isEqualTo(running);
            panel.close();
        }

        assertThat(begun(heavy)).isEqualTo(running + 1);
        assertThat(begun(panels)).isEqualTo(8);
    }

    @Test
    void aNewSessionDoesNotWaitForAllOfItsLoginsBacklog() {
        List<Turn> heavy = request("ann", 100);
        letAnHourPass();
        Turn first = turns.request(new Requester("ann", 1));

        for (Turn slow : heavy.subList(0, 20)) {
            slow.close();
            letAnHourPass();
        }

        assertThat(first.begun().isDone()).as("the newcomer has begun").isTrue();
    }

    @Test
    void itPassesTheSessionsThatAreKnownToBeSlowButNotTheQuickOnes() {
        var dashboard = new Requester("ann", 100);
        turns.request(dashboard).close();
        List<Requester> slow = LongStream.range(0, 100)
                .mapToObj(id -> new Requester("ann", id))
                .toList();
        for (Requester session : slow) {
            try (Turn _ = turns.request(session)) {
                letAnHourPass();
            }
        }
        List<Turn> heavy = slow.stream().map(session -> turns.request(session)).toList();
        letAnHourPass();
        Turn first = turns.request(new Requester("ann", 101));
        Turn panel = turns.request(dashboard);

        heavy.getFirst().close();
        assertThat(panel.begun()).isDone();
        assertThat(first.begun()).isNotDone();
        panel.close();
        assertThat(first.begun()).isDone();
    }

    @Test
    void noWaitLetsAUserTakeMoreThanHalfOfTheRoom() {
        List<Turn> endless = request("ann", 100);
        letAnHourPass();
        assertThat(begun(endless)).isEqualTo(12);
        assertThat(turns.running()).isEqualTo(12);
        assertThat(turns.request(new Requester("bob", 0)).begun()).isDone();
    }

    @Test
    void twoUsersWithEndlessQueriesLeaveRoomForAThird() {
        List<Turn> first = request("ann", 100);
        List<Turn> second = request("bob", 100);
        letAnHourPass();
        assertThat(List.of(begun(first), begun(second))).containsOnly(8L);
        assertThat(begun(request("cat", 4))).isEqualTo(4);
    }

    @Test
    void aUserWithLessRunningPassesAnothersBurst() {
        List<Turn> burst = request("ann", 100);
        Turn other = turns.request(new Requester("bob", 0));
        burst.getFirst().close();
        assertThat(other.begun()).isDone();
        assertThat(begun(burst)).isEqualTo(4);
    }

    @Test
    void closingTwiceOrWhileWaitingLosesNoRoom() {
        List<Turn> burst = request("ann", 100);
        burst.reversed().forEach(Turn::close);
        burst.forEach(Turn::close);
        assertThat(turns.waiting()).isZero();
        List<Turn> later = request("ann", 100);
        letAnHourPass();
        assertThat(begun(later)).isEqualTo(12);
    }

    @Test
    void aSeatIsLentOutWhileItsQueryWaitsForOthersAndIsThenTakenBack() {
        List<Turn> burst = request("ann", 100);

        assertThat(burst.getFirst().aside(() -> begun(burst))).isEqualTo(5);

        burst.get(1).close();
        assertThat(begun(burst)).isEqualTo(5);
        burst.getFirst().close();
        assertThat(begun(burst)).isEqualTo(6);
    }
}
