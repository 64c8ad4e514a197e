package io.minitable.vector.parallel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class SpareCoresTest {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @Test
    void aHelperThatComesFreeJoinsAJobThatHasBegunWithoutOne() {
        assumeTrue(SpareCores.MAX_THREADS > 1);
        var cores = new SpareCores(1);
        var firstIsRunning = new CountDownLatch(2);
        var secondHasBegun = new CountDownLatch(1);
        Runnable holding = () -> {
            firstIsRunning.countDown();
            await(secondHasBegun);
        };
        var first =
                CompletableFuture.runAsync(() -> cores.runAll(List.of(holding, holding)), Thread::startVirtualThread);
        await(firstIsRunning);

        var together = new CountDownLatch(2);
        Runnable releasing = () -> {
            secondHasBegun.countDown();
            first.join();
        };
        Runnable meeting = () -> {
            together.countDown();
            await(together);
        };
        cores.runAll(List.of(releasing, meeting, meeting));
    }

    private static void await(CountDownLatch latch) {
        assertThat(Uninterruptibles.awaitUninterruptibly(latch, PATIENCE)).isTrue();
    }
}
