package io.minitable.tablet.server;

import io.minitable.core.Gate;
import io.minitable.core.HashBand;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Stage;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Parts;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what commits may stage on a server. Once a part is held nothing can be refused, so its memory and the room for its drain are
 * checked while it grows. Only a large part is refused for those, so that one large commit does not fail the small ones beside it.
 */
final class StageAdmission {
    /** A write looks for each of its keys in each part of its tablet. */
    private static final int MAX_PARTS = 2048;

    private static final int SMALL_KEYS = 4096;
    private static final long SMALL_BYTES = 1 << 20;

    private final String serverName;
    private final Cluster cluster;
    private final Replicas replicas;
    private final long maxLockBytes;

    StageAdmission(String serverName, Cluster cluster, Replicas replicas, long maxLockBytes) {
        this.serverName = serverName;
        this.cluster = cluster;
        this.replicas = replicas;
        this.maxLockBytes = maxLockBytes;
    }

    /** Null if the request may go on. */
    @Nullable
    MinitableException refusalOf(Stage stage, Replica leader) {
        if ((stage.hasLocks() || stage.getHasLocksInTable()) && !Gate.TRANSACTION_LOCKS.isOpenAt(cluster.version())) {
            return SqlState.OVERLOADED.error(
                    "tablet server " + serverName + " has not heard that the upgrade is finished",
                    "Nothing was written. Check that most of the controllers are up, and try again.");
        }
        Parts parts = leader.tablet().parts();
        if (parts.all().size() >= MAX_PARTS && parts.get(stage.getCommit()) == null) {
            return SqlState.OVERLOADED.error(
                    "tablet " + leader.id() + " has too many commits under way", "Nothing was written. Try again.");
        }
        // The other half is for pages of keys, which go to files beyond that. What is left here is a hundredth of their
        // size.
        if (isLarge(stage, leader)
                && replicas.parts().mapToLong(CommitPart::leastHeapBytes).sum() > maxLockBytes / 2) {
            return SqlState.TOO_MANY_LOCKS.error(
                    "tablet server " + serverName + " has no memory to lock more rows",
                    "Nothing was written. Commit fewer rows at a time, or raise tablet.lock_bytes.");
        }
        return null;
    }

    /** Gives a stage the fields that only its leader sets. */
    WriteRequest completed(WriteRequest request, Replica leader) {
        if (!request.hasStage()) {
            return request;
        }
        Stage stage = foreseeing(request.getStage(), leader);
        if (stage.hasHold()) {
            stage = stage.toBuilder()
                    .setHold(replicas.withKnownForces(stage.getHold()))
                    .build();
        }
        return request.toBuilder().setStage(stage).build();
    }

    /** Tells a stage of a capture that the catalog wants and the tablet lacks, so that its part does not add to that one's wait. */
    private Stage foreseeing(Stage given, Replica leader) {
        List<HashBand> captured = leader.tablet().capturedBands();
        List<HashBand> wanted = cluster.catalog()
                .table(leader.tableId())
                .map(table -> Messages.extents(table.descriptor().getBandsList()))
                .orElse(captured);
        if (wanted.equals(captured) && given.getForeseenCount() == 0) {
            return given;
        }
        Stage.Builder stage = given.toBuilder().clearForeseen();
        HashBand.extents(Stream.concat(captured.stream(), wanted.stream()).toList())
                .forEach(band -> stage.addForeseen(Messages.of(band)));
        return stage.build();
    }

    /** Whether the request is to be treated as on a full disk. */
    boolean lacksRoomToDrain(Stage stage) {
        return replicas.drainRoom().isLackingFor(stage.getCommit());
    }

    private static boolean isLarge(Stage stage, Replica leader) {
        CommitPart part = leader.tablet().parts().get(stage.getCommit());
        return part != null && (part.size() > SMALL_KEYS || part.bytes() > SMALL_BYTES);
    }
}
