package io.minitable.sample.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.ExportReply;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.Recollection;
import io.minitable.protocol.ShardHistoryRecord;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.history.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Which history a replica's rows belong to, and whether its store may be used. The record is saved before each
 * checkpoint, so after a crash too the witness is at or beyond all that the store holds.
 */
final class ShardHistory {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_UNREPORTED = 1_000;
    private static final int MAX_SUPERSEDED = 8;

    private final long shardId;
    private final ShardFiles files;
    private final Witness witness;
    private final List<LostWrites> unreported;
    private final List<Recollection> superseded;
    private long tableId;
    private long assignedVersion;
    private boolean handedOver;
    private Defect defect;
    private long lastAbandonedTabletId;
    private boolean served;
    private boolean recorded;

    private ShardHistory(long shardId, ShardFiles files, ShardHistoryRecord record) {
        this.shardId = shardId;
        this.files = files;
        this.witness = new Witness(record.getWitnessedList());
        this.superseded = new ArrayList<>(record.getSupersededList());
        this.tableId = record.getTableId();
        this.assignedVersion = record.getAssignedVersion();
        this.unreported = new ArrayList<>(record.getUnreportedList());
        this.defect = record.getDefect();
        this.lastAbandonedTabletId = record.getLastAbandonedTabletId();
        this.served = record.getServed();
        this.recorded = record.getFormatVersion() != 0;
    }

    /** It blocks. */
    static ShardHistory load(long shardId, ShardFiles files) {
        try {
            ShardHistoryRecord record = KnownFields.parse(
                    ShardHistoryRecord.parser(), files.history(shardId).orElse(ByteString.EMPTY));
            if (record.getFormatVersion() > FORMAT_VERSION) {
                throw SqlState.DATA_CORRUPTED.error("the history of shard " + shardId + " has an unknown format");
            }
            return new ShardHistory(shardId, files, record);
        } catch (InvalidProtocolBufferException e) {
            throw SqlState.DATA_CORRUPTED.error("the history of shard " + shardId + " is malformed: " + e.getMessage());
        }
    }

    /** In place of a record that cannot be read. */
    static ShardHistory blank(long shardId, ShardFiles files) {
        return new ShardHistory(shardId, files, ShardHistoryRecord.getDefaultInstance());
    }

    /** False for a new store. The record is saved before any rows, so a store with rows and none has lost a file. */
    boolean isRecorded() {
        return recorded;
    }

    void opened(TableDescriptor table) {
        if (!recorded) {
            recorded = true;
            lastAbandonedTabletId = lastAbandoned(table);
        }
    }

    /** What a copy of these keys must carry, if its checkpoint begins now. */
    ExportReply.Builder export(KeyRange keys) {
        ExportReply.Builder export = ExportReply.newBuilder().setLastAbandonedTabletId(lastAbandonedTabletId);
        for (WitnessedKeys seen : witness.save()) {
            keys.intersection(Messages.range(seen.getKeys()))
                    .ifPresent(shared -> export.addWitnessed(seen.toBuilder().setKeys(Messages.of(shared))));
        }
        return export;
    }

    /** Whether another replica's rows are provably of the history that this one has witnessed, if any. */
    boolean canAdopt(ExportReply export, TableDescriptor table) {
        return export.getLastAbandonedTabletId() == lastAbandoned(table)
                && (!recorded || lastAbandonedTabletId == lastAbandoned(table))
                && hearAll(new Witness(witness.save()), export);
    }

    /** Witnesses all that a replica has whose rows it {@link #canAdopt}. */
    void adopt(ExportReply export, TableDescriptor table) {
        opened(table);
        if (!hearAll(witness, export)) {
            throw new IllegalStateException("the copy of shard " + shardId + " is of another history");
        }
    }

    private static boolean hearAll(Witness hearer, ExportReply export) {
        return export.getWitnessedList().stream()
                .allMatch(seen ->
                        hearer.hear(Messages.range(seen.getKeys()), seen.getLineage()) == Witness.Verdict.Plain.AGREED);
    }

    void noteAssignment(TableDescriptor table, long catalogVersion) {
        tableId = table.getId();
        assignedVersion = catalogVersion;
        handedOver = false;
        served |= table.getBandsList().stream().anyMatch(BandDescriptor::getReady);
    }

    /**
     * Gives up all lineages if a tablet has been replaced, and says whether that may have lost writes. The controllers are left to judge
     * those of the other tablets.
     */
    boolean followReplacement(TableDescriptor table) {
        if (lastAbandoned(table) == lastAbandonedTabletId) {
            return false;
        }
        lastAbandonedTabletId = lastAbandoned(table);
        boolean wasForced = mayHaveBeenForced(table);
        if (wasForced && superseded.size() < MAX_SUPERSEDED) {
            superseded.add(recollection().toBuilder().setPredatesForce(true).build());
        }
        witness.forget(KeyRange.ALL);
        return wasForced;
    }

    /**
     * Replacing a tablet that never started is routine, and happens before any band is ready. A replica that hears of it late finds the
     * new bands ready already, so the catalog also names such tablets.
     */
    private boolean mayHaveBeenForced(TableDescriptor table) {
        return served && !table.getUnstartedTabletIdsList().containsAll(table.getAbandonedTabletIdsList());
    }

    private static long lastAbandoned(TableDescriptor table) {
        List<Long> abandoned = table.getAbandonedTabletIdsList();
        return abandoned.isEmpty() ? 0 : abandoned.getLast();
    }

    private Recollection recollection() {
        return Recollection.newBuilder()
                .setTableId(tableId)
                .addAllWitnessed(witness.save())
                .setStarted(served)
                .build();
    }

    /** What the controllers have to hear before a replica that has lost its shard may go, if anything. */
    Optional<Recollection> recollection(Catalog catalog) {
        Optional<TableDescriptor> replaced = catalog.table(tableId)
                .map(Catalog.Table::descriptor)
                .filter(table -> lastAbandoned(table) != lastAbandonedTabletId);
        boolean dropped = catalog.gaveOut(tableId)
                && catalog.table(tableId).isEmpty()
                && catalog.keptTable(tableId).isEmpty();
        return Optional.of(recollection().toBuilder()
                        .setPredatesForce(replaced.isPresent())
                        .build())
                .filter(memory -> memory.getWitnessedCount() > 0
                        && !dropped
                        && replaced.map(this::mayHaveBeenForced).orElse(true));
    }

    List<Recollection> superseded() {
        return List.copyOf(superseded);
    }

    /** Whether controllers that have gone back in time have forgotten that they gave the shard to this server. */
    boolean wasForgotten(Catalog catalog) {
        return catalog.state().getSkippedVersionsList().stream()
                .anyMatch(span -> span.getFrom() <= assignedVersion && assignedVersion < span.getTo());
    }

    void noteHandedOver() {
        handedOver = true;
    }

    /** Whether the controllers have heard all that it knows. */
    boolean isHandedOver() {
        return handedOver && unreported.isEmpty() && superseded.isEmpty();
    }

    Witness witness() {
        return witness;
    }

    Defect defect() {
        return defect;
    }

    /** Of several defects the gravest counts, since those stores are kept longest. */
    void condemn(Defect found) {
        defect = found.getNumber() > defect.getNumber() ? found : defect;
    }

    void storeReplaced() {
        defect = Defect.NONE;
    }

    void addUnreported(LostWrites loss) {
        if (unreported.size() < MAX_UNREPORTED) {
            unreported.add(loss);
        }
    }

    List<LostWrites> unreported() {
        return List.copyOf(unreported);
    }

    void reported(List<LostWrites> losses, List<Recollection> recollections) {
        superseded.removeAll(recollections);
        unreported.removeAll(losses);
    }

    /** A task for a worker, which saves the record as it is now. */
    Worker.Task saver() {
        ShardHistoryRecord record = ShardHistoryRecord.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllWitnessed(witness.save())
                .setDefect(defect)
                .addAllUnreported(unreported)
                .setLastAbandonedTabletId(lastAbandonedTabletId)
                .setServed(served)
                .setTableId(tableId)
                .setAssignedVersion(assignedVersion)
                .addAllSuperseded(superseded)
                .build();
        return () -> files.saveHistory(shardId, record.toByteString());
    }
}
