package io.minitable.tablet.storage.rocks;

import io.minitable.core.DurableFiles;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stores in which a checksum has failed. Any may hold the last copy of some rows, so only an operator deletes them. */
public final class DamagedStores {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedStores.class);
    private static final String SUFFIX = ".corrupt";
    private static final Path CUT_MARK = Path.of("cut-manifest");
    private static final StoreOptions READING = new StoreOptions(1 << 20, 4 << 20);

    private DamagedStores() {}

    static void setAside(Path directory) {
        Path aside = nextPlace(directory);
        try {
            Files.move(directory, aside);
            DurableFiles.syncEntryOf(aside);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOG.error("Moved the store to {}; delete it once every tablet is ready", aside);
    }

    /** Keeps the files of a store whose manifest is shorter than its mark says. Links take no room while the store has them too. */
    static void linkAside(Path directory, Path mark) {
        Path aside = nextPlace(directory);
        try (Stream<Path> files = Files.list(directory)) {
            DurableFiles.createFolders(aside);
            for (Path file : files.filter(file -> !Files.isDirectory(file)).toList()) {
                Files.createLink(aside.resolve(file.equals(mark) ? CUT_MARK : file.getFileName()), file);
            }
            DurableFiles.sync(aside);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOG.error("Kept the store's files in {}; delete it once every tablet is ready", aside);
    }

    private static Path nextPlace(Path directory) {
        Path aside = directory.resolveSibling(directory.getFileName() + SUFFIX);
        for (int number = 2; Files.exists(aside); number++) {
            aside = directory.resolveSibling(directory.getFileName() + SUFFIX + "-" + number);
        }
        return aside;
    }

    public static boolean isOne(Path folder) {
        return Files.exists(folder.resolve("CURRENT"));
    }

    /** For an operator, who gets all its files if its manifest is cut short or useless. Opening changes nothing in the folder. */
    public static DamagedStore open(Path folder) {
        if (Files.notExists(folder.resolve(CUT_MARK))) {
            try {
                DamagedFolder listed = openAsListed(folder);
                if (!listed.hasOutdatedManifest()) {
                    return listed;
                }
                listed.close();
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.CORRUPT) {
                    throw e;
                }
            }
        }
        RebuiltManifest rebuilt = RebuiltManifest.of(folder);
        try {
            // Only a writer adds the spaces that have no file.
            database(rebuilt.folder(), false).close();
            return new DamagedFolder(folder, database(rebuilt.folder(), true), rebuilt);
        } catch (StoreException e) {
            rebuilt.close();
            throw e;
        }
    }

    private static DamagedFolder openAsListed(Path folder) {
        return new DamagedFolder(folder, database(folder, true), null);
    }

    private static RocksDatabase database(Path folder, boolean onlyReads) {
        return new RocksDatabase(folder, READING, onlyReads, new UnreadableFiles(UnreadableFiles.PATIENCE, () -> true));
    }

    static List<DamagedStore> openBeside(Path directory) {
        List<DamagedStore> opened = new ArrayList<>();
        for (Path folder : besides(directory)) {
            try {
                opened.add(openAsListed(folder));
            } catch (StoreException e) {
                LOG.warn("{} cannot be opened: {}", folder, e.getMessage());
                opened.add(new UnopenedFolder(folder));
            }
        }
        return opened;
    }

    private static List<Path> besides(Path directory) {
        try (Stream<Path> siblings = Files.list(directory.toAbsolutePath().resolveSibling("."))) {
            return siblings.filter(
                            path -> String.valueOf(path.getFileName()).startsWith(directory.getFileName() + SUFFIX))
                    .sorted(Comparator.<Path>comparingLong(
                                    path -> path.resolve("CURRENT").toFile().lastModified())
                            .reversed())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
