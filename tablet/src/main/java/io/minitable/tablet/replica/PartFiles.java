package io.minitable.tablet.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.DurableFiles;
import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.DoubtedPart;
import io.minitable.tablet.api.StoredRow;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * The unlisted files of parts that were dropped in doubt. A file takes several syncs, so small parts share a <em>bundle</em>: a zip archive
 * that has, for each, the note and then the file that it would have had alone. Names are given without the suffix of unlisted files. All
 * methods block.
 */
record PartFiles(AsideFolder aside) {
    static final String BUNDLE_SUFFIX = ".zip";
    static final String FATE = "dropped them, though the home of their commit may have lost its decision to commit";

    record SmallPart(String name, AbandonedRowsHeader header, Supplier<List<StoredRow>> rows) {}

    static String unlisted(String name) {
        return name + DurableFiles.UNLISTED_SUFFIX;
    }

    void write(String name, AbandonedRowsHeader header, KeptRows.Source rows) throws IOException {
        aside.keep(unlisted(name), out -> KeptRows.write(header, FATE, out, rows));
    }

    void writeBundle(String name, List<SmallPart> parts) throws IOException {
        aside.keep(unlisted(name), out -> {
            try (var zip = new ZipOutputStream(new BufferedOutputStream(out))) {
                for (SmallPart part : parts) {
                    var content = new ByteArrayOutputStream();
                    Iterator<StoredRow> rows = part.rows.get().iterator();
                    String note = KeptRows.writeQuietly(
                            part.header,
                            FATE,
                            content,
                            () -> rows.hasNext() ? rows.next().toMessage() : null);
                    add(zip, part.name + ".txt", note.getBytes(UTF_8));
                    add(zip, part.name, content.toByteArray());
                }
            }
            return "the rows of %d parts of commits, whose tablets %s; `minitable salvage FILE` prints each file in this archive"
                    .formatted(parts.size(), FATE);
        });
    }

    private static void add(ZipOutputStream zip, String name, byte[] content) throws IOException {
        var entry = new ZipEntry(name);
        // With the present time, a seed of the simulator would give other bytes in each run.
        entry.setTimeLocal(LocalDate.of(2000, 1, 1).atStartOfDay());
        zip.putNextEntry(entry);
        zip.write(content);
    }

    /** The parts of a file or a bundle, by the names of their own files. */
    Map<String, DoubtedPart> read(String name) throws IOException {
        Map<String, DoubtedPart> parts = new TreeMap<>();
        if (name.endsWith(BUNDLE_SUFFIX)) {
            forEachPart(name, (member, _, content) -> parts.put(member, partOf(new ByteArrayInputStream(content))));
        } else {
            try (InputStream stored = aside.read(unlisted(name))) {
                parts.put(name, partOf(stored));
            }
        }
        return parts;
    }

    private static DoubtedPart partOf(InputStream file) throws IOException {
        try (InputStream in = new GZIPInputStream(file)) {
            return Objects.requireNonNull(AbandonedRowsHeader.parseDelimitedFrom(in))
                    .getPart();
        }
    }

    /** Gives each part of a bundle its own unlisted file, so that it can be listed without the others. */
    void unpack(String bundle) throws IOException {
        forEachPart(
                bundle,
                (member, note, content) -> aside.keep(unlisted(member), out -> {
                    out.write(content);
                    return note;
                }));
        aside.discard(unlisted(bundle));
    }

    void list(String name) throws IOException {
        aside.rename(unlisted(name), name);
    }

    private interface Visitor {
        void visit(String name, String note, byte[] content) throws IOException;
    }

    private void forEachPart(String bundle, Visitor visitor) throws IOException {
        try (var zip = new ZipInputStream(new BufferedInputStream(aside.read(unlisted(bundle))))) {
            int count = 0;
            for (; zip.getNextEntry() != null; count++) {
                String note = new String(zip.readAllBytes(), UTF_8);
                ZipEntry file = zip.getNextEntry();
                if (file == null) {
                    throw new ZipException("a note has no file");
                }
                visitor.visit(file.getName(), note, zip.readAllBytes());
            }
            if (count == 0) {
                throw new ZipException("it has no part");
            }
        }
    }
}
