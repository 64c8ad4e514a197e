package io.minitable.tablet.storage.rocks;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.minitable.core.DurableFiles;
import io.minitable.core.MinitableException;
import io.minitable.protocol.GroupEntry;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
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

/** A damaged RocksDB, which is only read. Kept entries lie beside its files, in {@code logs/TABLET/FIRST-INDEX.gz}. */
record DamagedFolder(
        Path folder, RocksDatabase database, @Nullable RebuiltManifest rebuilt) implements DamagedStore {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedFolder.class);
    private static final String SUFFIX = ".gz";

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
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try {
            try (OutputStream out = new GZIPOutputStream(content)) {
                for (GroupEntry entry : entries) {
                    entry.writeDelimitedTo(out);
                }
            }
            // A folder that the operator has deleted must not come back.
            if (DamagedStores.isOne(folder)) {
                String name = "%019d%s".formatted(entries.getFirst().getIndex(), SUFFIX);
                DurableFiles.replace(DurableFiles.createFolders(logOf(tabletId)).resolve(name), content.toByteArray());
            }
        } catch (IOException e) {
            throw MinitableException.ofDisk("writing " + logOf(tabletId), e);
        }
    }

    @Override
    public Stream<List<GroupEntry>> keptEntries(long tabletId) {
        if (Files.notExists(logOf(tabletId))) {
            return Stream.empty();
        }
        try (Stream<Path> files = Files.list(logOf(tabletId))) {
            return files.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList().stream()
                    .map(DamagedFolder::entriesIn);
        } catch (IOException e) {
            throw MinitableException.ofDisk("listing " + logOf(tabletId), e);
        }
    }

    private static List<GroupEntry> entriesIn(Path file) {
        try (InputStream stored = Files.newInputStream(file);
                InputStream in = new BufferedInputStream(new GZIPInputStream(stored))) {
            List<GroupEntry> entries = new ArrayList<>();
            for (GroupEntry entry = GroupEntry.parseDelimitedFrom(in);
                    entry != null;
                    entry = GroupEntry.parseDelimitedFrom(in)) {
                entries.add(entry);
            }
            return entries;
        } catch (IOException e) {
            throw MinitableException.ofDisk("reading " + file, e);
        }
    }

    private Path logOf(long tabletId) {
        return folder.resolve("logs").resolve(Long.toString(tabletId));
    }

    @Override
    public void close() {
        database.close();
        if (rebuilt != null) {
            rebuilt.close();
        }
    }
}
