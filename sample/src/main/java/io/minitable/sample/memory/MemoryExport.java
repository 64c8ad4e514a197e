package io.minitable.sample.memory;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.protocol.BandChanges;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.ExportedFile;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.Segment;
import io.minitable.protocol.StoredRow;
import io.minitable.rpc.Messages;
import io.minitable.sample.replica.StoreExport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Bands as files, each named by its id. A file is a list of segments, one for each range from its floor to its frontier.
 * The base is in them as changes at the floor, which have the rows' commit timestamps as those before.
 */
final class MemoryExport implements StoreExport {
    /** So small that a simulation's copies take many steps. */
    private static final int PIECE_BYTES = 256;

    private final SortedMap<String, ByteString> files = new TreeMap<>();

    MemoryExport(SortedMap<Long, MemoryBand> bands, KeyRange keys) {
        bands.forEach((id, band) -> {
            Delivery.Builder file = Delivery.newBuilder();
            for (KeyRangeMap.Part<Long> floor : band.base().floors().within(keys)) {
                band.savedFrontiers()
                        .within(floor.range())
                        .forEach(frontier -> file.addSegments(segment(band, floor.value(), frontier)));
            }
            if (file.getSegmentsCount() > 0) {
                files.put(id.toString(), file.build().toByteString());
            }
        });
    }

    private static Segment segment(MemoryBand band, long floor, KeyRangeMap.Part<Long> frontier) {
        BandChanges.Builder changes = BandChanges.newBuilder();
        band.base()
                .copy(frontier.range())
                .forEach(row -> changes.addChangesBuilder()
                        .setKey(row.getKey())
                        .setTimestamp(floor)
                        .setBeforeTimestamp(row.getCommitTimestamp())
                        .setAfter(row.getValue()));
        band.changes().stream()
                .filter(change ->
                        change.getTimestamp() > floor && frontier.range().contains(Key.from(change.getKey())))
                .forEach(changes::addChanges);
        return Segment.newBuilder()
                .setKeys(Messages.of(frontier.range()))
                .setFrom(floor)
                .setTo(frontier.value())
                .addBands(changes)
                .build();
    }

    static SortedMap<Long, MemoryBand> parse(Map<String, ByteString> files) {
        SortedMap<Long, MemoryBand> bands = new TreeMap<>();
        files.forEach((name, file) -> {
            var band = new MemoryBand(new MemoryBase(), new ArrayList<>(), new KeyRangeMap<>());
            try {
                Delivery.parseFrom(file).getSegmentsList().forEach(segment -> add(band, segment));
            } catch (InvalidProtocolBufferException e) {
                throw SqlState.DATA_CORRUPTED.error("the copy of band " + name + " is malformed: " + e.getMessage());
            }
            bands.put(Long.valueOf(name), band);
        });
        return bands;
    }

    private static void add(MemoryBand band, Segment segment) {
        KeyRange keys = Messages.range(segment.getKeys());
        List<StoredRow> rows = new ArrayList<>();
        for (RowChange change : segment.getBands(0).getChangesList()) {
            if (change.getTimestamp() > segment.getFrom()) {
                band.changes().add(change);
            } else {
                rows.add(StoredRow.newBuilder()
                        .setKey(change.getKey())
                        .setCommitTimestamp(change.getBeforeTimestamp())
                        .setValue(change.getAfter())
                        .build());
            }
        }
        band.base().replace(keys, segment.getFrom(), rows);
        band.savedFrontiers().put(keys, segment.getTo());
    }

    @Override
    public List<ExportedFile> files() {
        return files.entrySet().stream()
                .map(file -> ExportedFile.newBuilder()
                        .setName(file.getKey())
                        .setSizeBytes(file.getValue().size())
                        .build())
                .toList();
    }

    @Override
    public ByteString read(String name, long offset) {
        ByteString file = requireNonNull(files.get(name));
        return file.substring((int) offset, (int) Math.min(file.size(), offset + PIECE_BYTES));
    }

    @Override
    public void close() {}
}
