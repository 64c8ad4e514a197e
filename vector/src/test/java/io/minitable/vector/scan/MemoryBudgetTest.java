package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    @Test
    void waitersKeepTheirPlacesWhileTheyLookWhetherTheyWereCancelled() throws InterruptedException {
        var budget = new MemoryBudget(1 << 20);
        List<Integer> served = new CopyOnWriteArrayList<>();
        List<Thread> waiters = new ArrayList<>();
        var released = new CountDownLatch(1);
        budget.new Account().withReserve(() -> {}, () -> {
            for (int i = 0; i < 5; i++) {
                int place = i;
                var looked = new CountDownLatch(1);
                Runnable checkpoint = () -> {
                    looked.countDown();
                    // The first is away at the moment when the reserve comes free.
                    if (place == 0) {
                        Uninterruptibles.awaitUninterruptibly(released);
                    }
                };
                waiters.add(Thread.ofPlatform()
                        .start(() -> budget.new Account().withReserve(checkpoint, () -> served.add(place))));
                Uninterruptibles.awaitUninterruptibly(looked);
            }
            return true;
        });
        released.countDown();
        for (Thread waiter : waiters) {
            waiter.join();
        }
        assertThat(served).containsExactly(0, 1, 2, 3, 4);
    }
}
