package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.minitable.core.Settings;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreException;
import io.minitable.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReclaimTest {
    @Test
    @KnownBug(
            value = "a dropped table's space is never freed if its compaction once runs out of room",
            failsWith = "attempts after the one that ran out of room")
    void freeingDroppedRowsIsTriedAgainAfterItRanOutOfRoom() {
        AtomicInteger attempts = new AtomicInteger();
        MemoryStore memory = new MemoryStore();
        Store store = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            if (method.getName().equals("reclaim") && attempts.incrementAndGet() == 1) {
                throw new StoreException(StoreException.Kind.DISK_FULL, "no space left", null);
            }
            return method.invoke(memory, arguments);
        });
        World world = new World(1);
        VirtualProcess process = world.start("tablet", Settings.defaults());
        StoreKeeper keeper = new StoreKeeper(process, store, TabletSettings.read(Settings.defaults()));

        keeper.reclaim(List.of(new Span(Space.ROWS, new byte[0], new byte[] {-1})));
        world.runFor(Duration.ofMinutes(10));

        assertThat(attempts).hasPositiveValue();
        assertThat(attempts.get() - 1)
                .as("attempts after the one that ran out of room")
                .isPositive();
    }
}
