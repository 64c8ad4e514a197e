package io.minitable.tablet.replica;

import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.tablet.Requests;
import io.minitable.tablet.state.Formats;
import io.minitable.tablet.state.StoredTablets;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.storage.MemoryStore;
import org.junit.jupiter.api.Test;

class ShortfallTest {
    private final Tablet tablet = StoredTablets.create(
            new MemoryStore(),
            TabletDescriptor.newBuilder()
                    .setTabletId(Requests.TABLET)
                    .setTableId(Requests.TABLE)
                    .build());

    @Test
    void everyRowCountsIfARestoreWentOnAfterTheParting() {
        apply(100, restore(1));
        Shortfall shortfall = partHere();
        assertThat(shortfall.inheritedUntil()).isEqualTo(tablet.unchangedSince());

        apply(200, restore(2));
        assertThat(shortfall.inheritedUntil()).isZero();

        apply(300, put(3, "written"));
        assertThat(shortfall.inheritedUntil()).isZero();
    }

    @Test
    void onlyLaterRowsCountIfTheRestoreWasOverBeforeTheParting() {
        apply(100, restore(1));
        apply(200, put(2, "written"));
        long parted = tablet.lastEntry();
        Shortfall shortfall = partHere();

        apply(300, put(3, "lost"));

        assertThat(shortfall.inheritedUntil()).isEqualTo(parted);
    }

    private Shortfall partHere() {
        return new Shortfall(
                tablet,
                AbandonReplicaRequest.newBuilder()
                        .setInheritedUntil(tablet.lastEntry())
                        .addPresent(WitnessedKeys.newBuilder().setLineage(tablet.lineage()))
                        .build());
    }

    private static Mutation restore(long key) {
        return put(key, "restored").toBuilder()
                .setKind(Mutation.Kind.RESTORE)
                .setIfCommitTimestamp(5)
                .build();
    }

    private void apply(long time, Mutation mutation) {
        var _ = tablet.apply(
                tablet.appliedIndex() + 1,
                TabletCommand.newBuilder()
                        .setFormatVersion(Formats.VERSION)
                        .setProposedTimestamp(time)
                        .addWrites(request(1, time, mutation))
                        .build(),
                GroupMembers::getDefaultInstance);
    }
}
