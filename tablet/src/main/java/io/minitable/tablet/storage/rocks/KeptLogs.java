package io.minitable.tablet.storage.rocks;

import io.minitable.core.DurableFiles;
import io.minitable.core.MinitableException;
import io.minitable.protocol.GroupEntry;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The entries that lie beside the files of a damaged store, in {@code logs/TABLET/FIRST-INDEX.gz}. */
record KeptLogs(Path folder) {
    private static final String SUFFIX = ".gz";

    void add(long tabletId, List<GroupEntry> entries) {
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

    Stream<List<GroupEntry>> read(long tabletId) {
        if (Files.notExists(logOf(tabletId))) {
            return Stream.empty();
        }
        try (Stream<Path> files = Files.list(logOf(tabletId))) {
            return files.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList().stream()
                    .map(KeptLogs::entriesIn);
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
}
