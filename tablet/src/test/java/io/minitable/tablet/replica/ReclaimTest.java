package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.minitable.core.Key;
import io.minitable.core.Settings;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.simulation.FixedCluster;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import io.minitable.tablet.state.Rows;
import io.minitable.tablet.state.StoredTablets;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReclaimTest {
    @Test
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

    @Test
    void aStoreThatIsBehindCountsAsFullOnlyIfItLacksRoom() {
        assertThat(isFullWhileBehind(Store.Compaction.NONE_FITS))
                .as("full, after the store had just caught up and fell behind again")
                .isFalse();
        assertThat(isFullWhileBehind(Store.Compaction.CANNOT_CATCH_UP)).isTrue();
    }

    private static boolean isFullWhileBehind(Store.Compaction answer) {
        MemoryStore memory = new MemoryStore();
        Store store = Reflection.newProxy(Store.class, (_, method, arguments) -> switch (method.getName()) {
            case "health" -> new StoreHealth(StoreHealth.Backlog.HIGH, "much", true, false, 0, 0, 0, 0, 1L << 40);
            case "compact" -> answer;
            default -> method.invoke(memory, arguments);
        });
        World world = new World(1);
        VirtualProcess process = world.start("tablet", Settings.defaults());
        StoreKeeper keeper = new StoreKeeper(process, store, TabletSettings.read(Settings.defaults()));
        keeper.watch(() -> {}, keeper::flush);
        world.runFor(Duration.ofSeconds(2));
        return keeper.isDiskFull();
    }

    @Test
    void rowsThatWereDeletedJustBeforeARestartAreFreedAfterIt() {
        MemoryStore memory = new MemoryStore();
        List<Span> reclaimed = new ArrayList<>();
        byte[] row = Rows.locate(7, Key.of(1L), 0);
        Store store = Reflection.newProxy(Store.class, (_, method, arguments) -> switch (method.getName()) {
            case "approximateBytes" -> ((Span) arguments[0]).contains(Space.ROWS, row) ? 1L << 30 : 0L;
            case "reclaim" -> reclaimed.add((Span) arguments[0]);
            default -> method.invoke(memory, arguments);
        });
        StoredTablets.create(
                memory,
                TabletDescriptor.newBuilder().setTabletId(1).setTableId(8).build());
        World world = new World(1);
        VirtualProcess process = world.start("tablet", Settings.defaults());
        TabletSettings settings = TabletSettings.read(Settings.defaults());
        FixedCluster cluster = new FixedCluster(process, List.of());

        var _ = new Replicas(process, cluster, new StoreKeeper(process, store, settings), settings).load();
        world.runFor(Duration.ofMinutes(1));

        assertThat(reclaimed).singleElement().matches(span -> span.contains(Space.ROWS, row));
        assertThat(reclaimed.getFirst().contains(Space.ROWS, Rows.locate(8, Key.of(1L), 0)))
                .isFalse();
    }
}
