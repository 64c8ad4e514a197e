package io.minitable.query.fetch;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PinRef;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.PinnedTablets;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** Some keys of some tables as they were at one timestamp, pinned on their tablets' replicas. Any thread may read it. */
public final class Snapshot implements AutoCloseable {
    private final Leases.Lease lease;
    private final long timestamp;
    private final List<PinResponse> pins;
    private final Map<Long, KeyRangeMap<PinnedTablet>> byTable = new HashMap<>();
    private final Map<Long, KeyRangeMap<Long>> changesByTable = new HashMap<>();
    private final AtomicInteger users = new AtomicInteger(1);

    /** Keys that lie in one tablet. */
    public record Piece(KeyRange keys, PinnedTablet tablet) {}

    Snapshot(Leases.Lease lease, long timestamp, List<PinResponse> pins) {
        this.lease = lease;
        this.timestamp = timestamp;
        this.pins = pins;
        for (PinResponse answer : pins) {
            TabletRoute tablet = answer.getTablet();
            changesByTable
                    .computeIfAbsent(tablet.getTableId(), _ -> new KeyRangeMap<>())
                    .put(Messages.range(tablet.getKeys()), answer.getUnchangedSince());
            PinRef pin = PinRef.newBuilder()
                    .setPinId(lease.id())
                    .setTabletId(tablet.getTabletId())
                    .setTimestamp(timestamp)
                    .build();
            List<String> leaderFirst = tablet.getReplicasList().stream()
                    .sorted(Comparator.comparing(replica -> replica.getId() != tablet.getLeaderId()))
                    .map(NodeRef::getAddress)
                    .toList();
            byTable.computeIfAbsent(tablet.getTableId(), _ -> new KeyRangeMap<>())
                    .put(Messages.range(tablet.getKeys()), new PinnedTablet(lease, pin, leaderFirst));
        }
    }

    public long timestamp() {
        return timestamp;
    }

    /** From when until its own timestamp these keys have held the same rows. */
    long unchangedSince(long tableId, List<KeyRange> ranges) {
        KeyRangeMap<Long> changes = Objects.requireNonNull(changesByTable.get(tableId));
        return ranges.stream()
                .flatMap(range -> changes.within(range).stream())
                .mapToLong(KeyRangeMap.Part::value)
                .max()
                .orElseThrow();
    }

    boolean covers(long tableId, List<KeyRange> ranges) {
        KeyRangeMap<PinnedTablet> tablets = byTable.get(tableId);
        return tablets != null
                && ranges.stream().allMatch(range -> tablets.gaps(range).isEmpty());
    }

    /** The ranges, in order, cut where the pinned tablets meet. They must be among those that were asked for. */
    public List<Piece> pieces(long tableId, List<KeyRange> ranges) {
        KeyRangeMap<PinnedTablet> tablets = Objects.requireNonNull(byTable.get(tableId));
        if (!covers(tableId, ranges)) {
            throw SqlState.INTERNAL_ERROR.error("a read of table " + tableId + " reaches outside its snapshot");
        }
        return ranges.stream()
                .flatMap(range -> tablets.within(range).stream())
                .map(part -> new Piece(part.range(), part.value()))
                .toList();
    }

    /** Ends this gateway's care of the pins, in the place of {@link #close}. They last a lease longer, for {@link Snapshots#takeOver}. */
    public PinnedTablets handOver() {
        lease.stopRenewing();
        return PinnedTablets.newBuilder()
                .setPinId(lease.id())
                .setTimestamp(timestamp)
                .addAllTablets(pins.stream().map(PinResponse::getTablet).toList())
                .build();
    }

    /** Makes it last until one more {@link #close}. */
    Snapshot share() {
        users.incrementAndGet();
        return this;
    }

    @Override
    public void close() {
        if (users.decrementAndGet() == 0) {
            lease.release();
        }
    }
}
