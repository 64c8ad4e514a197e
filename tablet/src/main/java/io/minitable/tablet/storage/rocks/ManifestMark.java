package io.minitable.tablet.storage.rocks;

import io.minitable.core.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much of a store's manifest is known to have been synced. RocksDB takes one that was cut short for a torn write: it opens an
 * earlier state, and deletes the later files, which may be the last copy of their rows.
 */
final class ManifestMark {
    private static final Logger LOG = LoggerFactory.getLogger(ManifestMark.class);

    /** The file is not synced, so after a crash it may hold anything, which then says nothing. */
    private static final Pattern CONTENT = Pattern.compile("(MANIFEST-\\d+) (\\d{1,18})\n");

    private final Path directory;
    private final Path file;

    ManifestMark(Path directory) {
        this.directory = directory;
        this.file = directory.resolve("synced-manifest");
    }

    /** A failure, as on a full disk, only leaves the mark behind. */
    synchronized void advance() {
        try {
            String name = read(directory.resolve("CURRENT")).strip();
            long size = Files.size(directory.resolve(name));
            // A compaction may just have added to it.
            DurableFiles.sync(directory.resolve(name));
            Files.writeString(file, name + " " + size + "\n");
        } catch (IOException e) {
            LOG.warn("{} cannot be written: {}", file, e.toString());
        }
    }

    /** For before the store is opened. It may still be, since the logs often hold all that it has lost. */
    void keepFilesIfCut() {
        try {
            Matcher mark = CONTENT.matcher(read(file));
            if (mark.matches() && Files.size(directory.resolve(mark.group(1))) < Long.parseLong(mark.group(2))) {
                LOG.error("{} in {} has been cut short", mark.group(1), directory);
                DamagedStores.linkAside(directory, file);
                Files.delete(file);
            }
        } catch (NoSuchFileException _) {
            // There is no mark yet, or RocksDB has begun another manifest since.
        } catch (IOException e) {
            LOG.warn("{} cannot be compared with the manifest: {}", file, e.toString());
        }
    }

    private static String read(Path path) throws IOException {
        return Files.readString(path, StandardCharsets.ISO_8859_1);
    }
}
