package io.minitable.tablet.state;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.Requests;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds one tablet its log. */
final class TabletDriver {
    final Tablet tablet;

    @Nullable
    TabletDriver child;

    TabletDriver(Tablet tablet) {
        this.tablet = tablet;
    }

    static TabletDriver create(Store store) {
        return new TabletDriver(StoredTablets.create(
                store,
                TabletDescriptor.newBuilder()
                        .setTabletId(Requests.TABLET)
                        .setTableId(Requests.TABLE)
                        .build()));
    }

    List<WriteResult> apply(TabletCommand.Builder command) {
        Tablet.Applied applied = tablet.apply(
                tablet.appliedIndex() + 1,
                command.setFormatVersion(Formats.VERSION).build(),
                GroupMembers::getDefaultInstance);
        child = applied.child() == null ? null : new TabletDriver(applied.child());
        return applied.writes();
    }

    WriteResult attempt(long proposed, WriteRequest request) {
        return apply(TabletCommand.newBuilder().setProposedTimestamp(proposed).addWrites(request))
                .getFirst();
    }

    List<Long> write(long proposed, WriteRequest request) {
        return ((WriteResult.Committed) attempt(proposed, request)).timestamps();
    }

    WriteResult.Staged stage(long proposed, WriteRequest request) {
        return (WriteResult.Staged) attempt(proposed, request);
    }

    WriteResult attempt(long proposed, long key, CommitStep step) {
        return apply(stepEntry(proposed, Requests.key(key), step)).getFirst();
    }

    CommitState step(long proposed, long key, CommitStep step) {
        return ((WriteResult.Staged) attempt(proposed, key, step)).state();
    }

    static TabletCommand.Builder stepEntry(long proposed, Key key, CommitStep step) {
        return TabletCommand.newBuilder()
                .setProposedTimestamp(proposed)
                .setCommits(TabletCommand.Commits.newBuilder()
                        .addSteps(TabletCommand.Commits.Step.newBuilder()
                                .setKey(key.toByteString())
                                .setStep(step)));
    }

    /** One entry that drains up to so many keys of whichever parts are due. */
    void drain(long proposed, int keys) {
        apply(drainEntry(proposed, keys));
    }

    TabletCommand.Builder drainEntry(long proposed, int keys) {
        return TabletCommand.newBuilder()
                .setProposedTimestamp(proposed)
                .setCommits(TabletCommand.Commits.newBuilder()
                        .addAllDrains(tablet.parts().all().stream()
                                .filter(CommitPart::isDecided)
                                .map(CommitPart::id)
                                .toList())
                        .setDrainKeys(keys)
                        .setDrainBytes(1 << 20));
    }

    void tick(long proposed) {
        apply(TabletCommand.newBuilder().setProposedTimestamp(proposed));
    }

    void capture(long catalogVersion, long lastHash) {
        apply(TabletCommand.newBuilder()
                .setCapture(TabletCommand.Capture.newBuilder()
                        .setCatalogVersion(catalogVersion)
                        .setLastHash(lastHash)));
    }

    @Nullable
    TabletDriver split(long childId, long key) {
        apply(TabletCommand.newBuilder()
                .setSplit(TabletCommand.Split.newBuilder()
                        .setChildId(childId)
                        .setVersion(tablet.epoch(0))
                        .setKey(Requests.key(key).toByteString())));
        return child;
    }

    @Nullable
    ByteString valueOf(long key) {
        StoredRow row = tablet.get(Requests.key(key));
        return row == null ? null : ByteString.copyFrom(row.value());
    }
}
