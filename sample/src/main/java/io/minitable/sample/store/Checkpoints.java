package io.minitable.sample.store;

import static java.util.stream.Collectors.toSet;

import com.google.common.primitives.Longs;
import io.minitable.core.DurableFiles;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.KeysAt;
import io.minitable.protocol.SavedBand;
import io.minitable.protocol.SavedBlock;
import io.minitable.protocol.SavedDictionary;
import io.minitable.protocol.StoreManifest;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.Messages;
import io.minitable.sample.replica.StoreExport;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionaries;
import io.minitable.vector.block.Memory;
import io.minitable.vector.block.ShardColumns;
import io.minitable.vector.block.Visibility;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A shard's durable state. A checkpoint syncs the blocks and dictionary entries that are new, and then replaces the file
 * {@code manifest}. A crash leaves the store as that file describes it. One thread at a time uses this.
 */
final class Checkpoints {
    /** Format 2 adds columns of symbols, which a server that knows only format 1 would misread. */
    private static final int FORMAT_VERSION = 2;

    static final String MANIFEST = "manifest";

    /** Ends the name of an empty file, which says that a band of the manifest no longer counts. */
    private static final String DROPPED_SUFFIX = ".dropped";

    private final Path folder;
    private final ShardColumns columns;
    private final BlockFiles blocks;
    private final DictionaryFiles dictionaries;

    /** The files that the manifest on the disk may name. */
    private Set<Path> needed = new HashSet<>();

    /** The blocks of each band in that manifest. */
    private final Map<Long, Set<Path>> savedBands = new HashMap<>();

    /** The last manifest that was saved, without its bands. */
    private StoreManifest lastHeader = StoreManifest.getDefaultInstance();

    /** A band as it was when it had exactly the changes up to these frontiers. */
    record BandCheckpoint(long id, BandState state, KeyRangeMap<Long> frontiers) {}

    Checkpoints(Path folder, ShardColumns columns, BlockFiles blocks) {
        this.folder = folder;
        this.columns = columns;
        this.blocks = blocks;
        this.dictionaries = new DictionaryFiles(folder);
    }

    /** Empty if the store has had no checkpoint. */
    static Optional<StoreManifest> manifestIn(Path folder) {
        Path file = folder.resolve(MANIFEST);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        try {
            StoreManifest manifest =
                    KnownFields.parse(StoreManifest.parser(), Packed.unpack(Files.readAllBytes(file), file));
            if (manifest.getFormatVersion() < 1 || manifest.getFormatVersion() > FORMAT_VERSION) {
                throw SqlState.DATA_CORRUPTED.error(file + " has an unknown format");
            }
            return Optional.of(manifest);
        } catch (IOException e) {
            throw MinitableException.ofDisk("reading " + file, e);
        }
    }

    /** Opens the dictionaries and blocks of a checkpoint. It writes nothing. */
    List<BandCheckpoint> load(StoreManifest manifest, Memory memory) throws IOException {
        needed = filesOf(manifest);
        noteBands(manifest);
        for (long bandId : List.copyOf(savedBands.keySet())) {
            if (Files.exists(dropMark(bandId))) {
                forget(bandId);
            }
        }
        for (SavedDictionary saved : manifest.getDictionariesList()) {
            columns.dictionaries().restore(new Dictionaries.State(List.of(dictionaries.load(saved, memory)), Set.of()));
        }
        columns.dictionaries().restore(new Dictionaries.State(List.of(), Set.copyOf(manifest.getPlainColumnsList())));
        List<BandCheckpoint> bands = new ArrayList<>();
        for (SavedBand band : manifest.getBandsList()) {
            if (!savedBands.containsKey(band.getId())) {
                continue;
            }
            List<Part> parts = new ArrayList<>();
            for (SavedBlock block : band.getBlocksList()) {
                parts.add(new Part(blocks.load(block.getNumber(), block.getInBase()), visibilityOf(block)));
            }
            BandState state = BandState.of(Messages.band(band.getHashes()), mapOf(band.getFloorsList()), parts);
            bands.add(new BandCheckpoint(band.getId(), state, mapOf(band.getFrontiersList())));
        }
        columns.dictionaries().freeUnused();
        return bands;
    }

    /** Deletes what came after the checkpoint that was loaded, or what an earlier kind of store has left. */
    void deleteOtherFiles() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(each -> !needed.contains(each)).toList()) {
                Files.delete(file);
            }
        }
    }

    private static Visibility visibilityOf(SavedBlock block) {
        Visibility visibility = Visibility.of(Longs.toArray(block.getKeptList()));
        for (int death = 0; death < block.getDeadRowsCount(); death++) {
            visibility = visibility.withDeath(block.getDeadRows(death), block.getDeathTimes(death));
        }
        return visibility;
    }

    /** Call it under a lease that covers the bands' blocks. If it fails, it may be tried again. */
    void save(List<BandCheckpoint> bands) throws IOException {
        Dictionaries.State coding = columns.dictionaries().state();
        try {
            blocks.sync(bands.stream()
                    .flatMap(band -> band.state.parts().stream())
                    .map(part -> part.stored)
                    .toList());
            StoreManifest.Builder manifest = StoreManifest.newBuilder()
                    .setFormatVersion(FORMAT_VERSION)
                    .setSchema(Messages.of(columns.latest()))
                    .addAllPlainColumns(coding.plainColumns());
            for (Dictionaries.Entry entry : coding.entries()) {
                manifest.addDictionaries(dictionaries.save(entry));
            }
            lastHeader = manifest.build();
            bands.forEach(band -> manifest.addBands(describe(band, KeyRange.ALL)));
            publish(manifest.build());
        } finally {
            blocks.deleteGarbage(needed);
            dictionaries.deleteGarbage(coding.entries(), needed);
        }
    }

    /** Some keys of the bands that have just been saved, under the same lease. A block with other keys too is taken whole. */
    StoreExport export(List<BandCheckpoint> bands, KeyRange keys) throws IOException {
        StoreManifest.Builder manifest = lastHeader.toBuilder();
        bands.forEach(band -> manifest.addBands(describe(band, keys)));
        Map<Path, Long> sizes = new LinkedHashMap<>();
        manifest.getDictionariesList()
                .forEach(saved -> sizes.put(dictionaries.file(saved.getNumber()), saved.getFileBytes()));
        for (SavedBand band : manifest.getBandsList()) {
            for (SavedBlock block : band.getBlocksList()) {
                sizes.put(blocks.file(block.getNumber()), Files.size(blocks.file(block.getNumber())));
            }
        }
        return new ExportedFiles(Packed.pack(manifest.build()), sizes);
    }

    private void publish(StoreManifest manifest) throws IOException {
        Set<Path> named = filesOf(manifest);
        if (!needed.containsAll(named)) {
            DurableFiles.sync(folder);
        }
        if (!needed.contains(folder.resolve(MANIFEST))) {
            DurableFiles.syncEntryOf(folder);
        }
        Path file = folder.resolve(MANIFEST);
        Path draft = Files.write(folder.resolve(MANIFEST + DurableFiles.DRAFT_SUFFIX), Packed.pack(manifest));
        needed.addAll(named);
        // If this fails, either manifest may be the one on the disk.
        savedBands.clear();
        DurableFiles.publish(draft, file);
        for (Path old : needed) {
            if (old.toString().endsWith(DROPPED_SUFFIX)) {
                Files.deleteIfExists(old);
            }
        }
        needed = named;
        noteBands(manifest);
    }

    private void noteBands(StoreManifest manifest) {
        manifest.getBandsList().forEach(band -> savedBands.put(band.getId(), blocksOf(band)));
    }

    /** Deletes the blocks of all other bands without a new manifest, for which a full disk has no room. */
    void keepOnly(Set<Long> bandIds) throws IOException {
        for (long bandId : List.copyOf(savedBands.keySet())) {
            if (!bandIds.contains(bandId)) {
                DurableFiles.syncEntryOf(Files.write(dropMark(bandId), new byte[0]));
                forget(bandId);
            }
        }
        blocks.deleteGarbage(needed);
    }

    private void forget(long bandId) {
        needed.removeAll(Objects.requireNonNull(savedBands.remove(bandId)));
        needed.add(dropMark(bandId));
    }

    private Path dropMark(long bandId) {
        return folder.resolve(bandId + DROPPED_SUFFIX);
    }

    private Set<Path> blocksOf(SavedBand band) {
        return band.getBlocksList().stream()
                .map(block -> blocks.file(block.getNumber()))
                .collect(toSet());
    }

    private Set<Path> filesOf(StoreManifest manifest) {
        Set<Path> files = new HashSet<>(manifest.getDictionariesList().stream()
                .map(saved -> dictionaries.file(saved.getNumber()))
                .collect(toSet()));
        manifest.getBandsList().forEach(band -> files.addAll(blocksOf(band)));
        files.add(folder.resolve(MANIFEST));
        return files;
    }

    private static SavedBand describe(BandCheckpoint band, KeyRange keys) {
        SavedBand.Builder saved = SavedBand.newBuilder()
                .setId(band.id)
                .setHashes(Messages.of(band.state.blocks().hashes()))
                .addAllFloors(listOf(band.state.floors(), keys))
                .addAllFrontiers(listOf(band.frontiers, keys));
        for (Part part : band.state.parts()) {
            long[] kept = part.visibility.kept();
            part.block().keepKeys(kept, keys);
            if (Bitmaps.count(kept) == 0) {
                continue;
            }
            SavedBlock.Builder block = saved.addBlocksBuilder()
                    .setNumber(part.stored.number)
                    .setInBase(part.stored.inBase)
                    .addAllKept(Longs.asList(kept));
            for (int death = 0; death < part.visibility.deathCount(); death++) {
                if (Bitmaps.get(kept, part.visibility.deadRow(death))) {
                    block.addDeadRows(part.visibility.deadRow(death)).addDeathTimes(part.visibility.deathTime(death));
                }
            }
        }
        return saved.build();
    }

    private static List<KeysAt> listOf(KeyRangeMap<Long> timestamps, KeyRange keys) {
        return timestamps.within(keys).stream()
                .map(part -> KeysAt.newBuilder()
                        .setKeys(Messages.of(part.range()))
                        .setTimestamp(part.value())
                        .build())
                .toList();
    }

    private static KeyRangeMap<Long> mapOf(List<KeysAt> saved) {
        KeyRangeMap<Long> timestamps = new KeyRangeMap<>();
        saved.forEach(part -> timestamps.put(Messages.range(part.getKeys()), part.getTimestamp()));
        return timestamps;
    }
}
