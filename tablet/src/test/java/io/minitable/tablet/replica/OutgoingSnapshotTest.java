package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.simulation.World;
import io.minitable.tablet.Requests;
import io.minitable.tablet.state.Formats;
import io.minitable.tablet.state.StoredTablets;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.storage.BufferedStore;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.tablet.storage.rocks.RocksStore;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutgoingSnapshotTest {
    private final World world = new World(1);

    @Test
    void aSnapshotThatAResetOvertakesIsUnavailable() {
        Store store = new BufferedStore(new MemoryStore(), _ -> {}, Integer.MAX_VALUE);
        OutgoingSnapshot snapshot = snapshotOfSeveralChunks(store);

        store.reset();

        assertUnavailable(snapshot);
    }

    @Test
    void aResetOfRocksDbAmidTheRowsIsNotTakenForTheirEnd(@TempDir Path folder) {
        try (Store store = new RocksStore(folder.resolve("store"), StoreOptions.DEFAULT)) {
            OutgoingSnapshot snapshot = snapshotOfSeveralChunks(store);
            assertThat(world.await(snapshot.next())).isPresent();
            assertThat(world.await(snapshot.next())).isPresent();

            store.reset();

            assertUnavailable(snapshot);
        }
    }

    private OutgoingSnapshot snapshotOfSeveralChunks(Store store) {
        Tablet tablet = StoredTablets.create(
                store,
                TabletDescriptor.newBuilder()
                        .setTabletId(Requests.TABLET)
                        .setTableId(Requests.TABLE)
                        .build());
        tablet.apply(
                tablet.appliedIndex() + 1,
                TabletCommand.newBuilder()
                        .setFormatVersion(Formats.VERSION)
                        .setProposedTimestamp(1)
                        .addWrites(Requests.request(1, 1, Requests.puts(0, 4000, "x".repeat(300))))
                        .build(),
                GroupMembers::getDefaultInstance);
        return new OutgoingSnapshot(
                world.start("sender", Settings.defaults()).newWorker("snapshot", 1), tablet.freeze());
    }

    private void assertUnavailable(OutgoingSnapshot snapshot) {
        assertThatThrownBy(() -> world.await(snapshot.next()))
                .satisfies(failure ->
                        assertThat(MinitableException.from(failure).state()).isEqualTo(SqlState.UNAVAILABLE));
        snapshot.close();
    }
}
