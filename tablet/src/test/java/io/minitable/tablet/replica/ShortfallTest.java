package io.minitable.tablet.replica;

import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.Requests.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.Branch;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.rpc.history.Lineages;
import io.minitable.tablet.CommitRequests;
import io.minitable.tablet.Requests;
import io.minitable.tablet.state.Formats;
import io.minitable.tablet.state.StoredTablets;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.storage.MemoryStore;
import java.util.List;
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

    @Test
    void aLossReachesBackToAHoldThatWasOpenAtTheParting() {
        var commit = new CommitRequests(1, 1, 1_000);
        apply(100, TabletCommand.newBuilder().addWrites(commit.stageAndHold(put(1, "a"))));
        apply(200, put(2, "kept"));
        Branch next = Branch.newBuilder()
                .setId(7)
                .setFrom(200)
                .setHeldFrom(tablet.parts().heldFrom())
                .build();
        Lineage present = Lineages.of(Lineages.branch(List.of(), next), 900);

        // No row changes, and yet the other history may never learn of the commit.
        TabletCommand.Builder tell = TabletCommand.newBuilder();
        tell.getCommitsBuilder().addStepsBuilder().setStep(commit.tell(CommitRequests.committedAt(101)));
        apply(300, tell);

        Shortfall shortfall = shortfallFrom(present);
        assertThat(shortfall.inheritedUntil()).isEqualTo(100);
        assertThat(shortfall.losses(true, "")).extracting(LostWrites::getFrom).containsExactly(100L);
    }

    private Shortfall partHere() {
        return shortfallFrom(tablet.lineage());
    }

    private Shortfall shortfallFrom(Lineage present) {
        return new Shortfall(
                tablet,
                AbandonReplicaRequest.newBuilder()
                        .setInheritedUntil(tablet.lastEntry())
                        .addPresent(WitnessedKeys.newBuilder().setLineage(present))
                        .build());
    }

    private static Mutation restore(long key) {
        return put(key, "restored").toBuilder()
                .setKind(Mutation.Kind.RESTORE)
                .setIfCommitTimestamp(5)
                .build();
    }

    private void apply(long time, Mutation mutation) {
        apply(time, TabletCommand.newBuilder().addWrites(request(1, time, mutation)));
    }

    private void apply(long time, TabletCommand.Builder entry) {
        var _ = tablet.apply(
                tablet.appliedIndex() + 1,
                entry.setFormatVersion(Formats.VERSION)
                        .setProposedTimestamp(time)
                        .build(),
                GroupMembers::getDefaultInstance);
    }
}
