package io.minitable.tablet.storage.rocks;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.minitable.protocol.GroupEntry;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A damaged RocksDB, which is only read. */
record DamagedFolder(
        Path folder, RocksDatabase database, @Nullable RebuiltManifest rebuilt) implements DamagedStore {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedFolder.class);

    @Override
    public boolean isRebuilt() {
        return rebuilt != null;
    }

    /** Whether it names files that are gone, and not others that are there. So it is when the record of a compaction is cut off. */
    boolean hasOutdatedManifest() {
        Set<String> named = database.call(RocksDB::getLiveFilesMetaData).stream()
                .map(file -> String.valueOf(Path.of(file.fileName()).getFileName()))
                .collect(toSet());
        Set<String> present = Set.of(requireNonNull(folder.toFile().list((_, name) -> name.endsWith(".sst"))));
        return !present.containsAll(named) && !named.containsAll(present);
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        if (rebuilt == null) {
            return database.call(rocks -> rocks.get(database.family(space), key));
        }
        // A get stops at the first file that has the key, and the files' order is lost. A cursor compares their
        // versions.
        try (StoreCursor versions = cursor(new Span(space, key, Arrays.copyOf(key, key.length + 1)))) {
            return versions.valid() ? versions.value() : null;
        }
    }

    @Override
    public StoreCursor cursor(Span span) {
        return RocksCursor.open(database, null, span);
    }

    @Override
    public void listKeys(Span span, Consumer<byte[]> reader) {
        database.call(rocks -> rocks.getColumnFamilyMetaData(database.family(span.space()))).levels().stream()
                .flatMap(level -> level.files().stream())
                .filter(file -> Arrays.compareUnsigned(file.smallestKey(), span.end()) < 0
                        && Arrays.compareUnsigned(span.start(), file.largestKey()) <= 0)
                .forEach(file -> listKeys(file, span, reader));
    }

    private void listKeys(SstFileMetaData file, Span span, Consumer<byte[]> reader) {
        try (Options defaults = new Options();
                ReadOptions reading = new ReadOptions();
                SstFileReader table = new SstFileReader(defaults)) {
            table.open(folder + file.fileName());
            try (SstFileReaderIterator keys = table.newIterator(reading)) {
                for (keys.seek(span.start()); keys.isValid() && span.contains(span.space(), keys.key()); keys.next()) {
                    reader.accept(keys.key());
                }
            }
        } catch (RocksDBException damage) {
            LOG.debug("{} cannot be opened", file.fileName(), damage);
        }
    }

    @Override
    public void keepEntries(long tabletId, List<GroupEntry> entries) {
        new KeptLogs(folder).add(tabletId, entries);
    }

    @Override
    public Stream<List<GroupEntry>> keptEntries(long tabletId) {
        return new KeptLogs(folder).read(tabletId);
    }

    @Override
    public void close() {
        database.close();
        if (rebuilt != null) {
            rebuilt.close();
        }
    }
}
