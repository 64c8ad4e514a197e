package io.minitable.cli;

import io.minitable.control.state.EntryReader;
import io.minitable.protocol.GroupEntry;
import io.minitable.replication.heap.HeapStore;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.csv.CSVPrinter;

/** Prints what the entries that a controller's log has dropped would have changed, in order. */
final class ControllerEntriesPrinter {
    private ControllerEntriesPrinter() {}

    static boolean reads(Path file) {
        return String.valueOf(file.getFileName()).startsWith(HeapStore.ENTRIES_PREFIX);
    }

    static void print(Path file, CSVPrinter out) throws IOException {
        var reader = new EntryReader();
        try (InputStream entries = new BufferedInputStream(Files.newInputStream(file))) {
            out.printRecord("entry", "part", "value");
            for (GroupEntry entry; (entry = GroupEntry.parseDelimitedFrom(entries)) != null; ) {
                for (EntryReader.Change change : reader.read(entry.getCommand())) {
                    out.printRecord(entry.getIndex(), change.part(), change.value());
                }
            }
        }
    }
}
