package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.scheduling.Requester;
import io.minitable.vector.scan.CpuShares.Share;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** On one thread for short queries and one for long ones, with units of a millisecond. */
class CpuSharesTest {
    private static final long UNIT_NANOS = Duration.ofMillis(1).toNanos();

    private final Queue<Runnable> foreground = new ArrayDeque<>();
    private final Queue<Runnable> background = new ArrayDeque<>();
    private final List<String> served = new ArrayList<>();
    private long nanos = -Duration.ofDays(3).toNanos();
    private final CpuShares shares = new CpuShares(foreground::add, background::add, () -> nanos);

    private Share start(String user, int session, int units) {
        nanos++;
        Share share = shares.new Share(new Requester(user, session));
        work(share, user + session, units);
        return share;
    }

    private void work(Share share, String name, int units) {
        if (units > 0) {
            share.execute(() -> {
                nanos += UNIT_NANOS;
                share.charge(UNIT_NANOS);
                served.add(name);
                work(share, name, units - 1);
            });
        }
    }

    private static void drain(Queue<Runnable> thread) {
        while (!thread.isEmpty()) {
            thread.remove().run();
        }
    }

    @Test
    void aUserWithTwelveQueriesGetsNoMoreThanAUserWithOne() {
        for (int session = 0; session < 12; session++) {
            start("ann", session, 200);
        }
        start("bob", 0, 200);
        drain(foreground);
        assertThat(Collections.frequency(served.subList(0, 300), "bob0")).isEqualTo(150);
    }

    @Test
    void aShortQueryPassesTheLongerOnesOfItsOwnLogin() {
        start("ann", 1, 200).charge(50 * UNIT_NANOS);
        start("ann", 2, 3);
        drain(foreground);
        assertThat(served.subList(0, 4)).containsExactly("ann2", "ann2", "ann2", "ann1");
    }

    @Test
    void equalQueriesEndOneAfterAnother() {
        start("ann", 1, 3);
        start("ann", 2, 3);
        drain(foreground);
        assertThat(served).containsExactly("ann1", "ann1", "ann1", "ann2", "ann2", "ann2");
    }

    @Test
    void aBusySessionStaysInTheBackgroundUntilItHasRested() {
        start("ann", 1, 1_000);
        drain(foreground);
        assertThat(served).hasSize(250);
        drain(background);
        assertThat(served).hasSize(1_000);
        assertThat(start("ann", 1, 0).isLong()).isTrue();
        assertThat(start("ann", 2, 0).isLong()).isFalse();
        nanos += Duration.ofSeconds(10).toNanos();
        assertThat(start("ann", 1, 0).isLong()).isFalse();
    }
}
