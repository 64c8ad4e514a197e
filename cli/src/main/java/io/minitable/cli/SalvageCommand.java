package io.minitable.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.control.agent.NodeMemory;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sample.store.ColumnShard;
import io.minitable.sample.store.ColumnStorage;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.state.ReplayedTablets;
import io.minitable.tablet.state.ReplayedTablets.End;
import io.minitable.tablet.state.ReplayedTablets.Log;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.rocks.DamagedStores;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.io.BufferedInputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code minitable salvage}. */
@Command(name = "salvage", description = "Print, as CSV, the rows, writes or changes that a node has set aside.")
final class SalvageCommand implements Callable<Integer> {
    private static final int FORMAT_VERSION = 1;

    /** As COPY and import read it: only NULL has no quotes. */
    private static final CSVFormat CSV = CSVFormat.POSTGRESQL_CSV
            .builder()
            .setQuoteMode(QuoteMode.ALL_NON_NULL)
            .get();

    @Parameters(paramLabel = "FILE", description = "A file or folder that minitable.kept_data lists.")
    private Path file = Path.of("");

    @Option(names = "--all", description = "Also the rows that the force kept, or that damage has left in doubt.")
    private boolean all;

    @Option(
            names = "--table",
            paramLabel = "NAME",
            description = "The table to print, if the file or store has several.")
    private @Nullable String table;

    @Option(names = "--tablet", paramLabel = "ID", description = "Only this tablet of that table.")
    private @Nullable Long tablet;

    @Override
    public Integer call() throws IOException {
        CSVPrinter out = CSV.print(new BufferedWriter(new OutputStreamWriter(System.out, UTF_8)));
        if (DamagedStores.isOne(file)) {
            printDamagedStore(out);
        } else if (Files.isDirectory(file)) {
            printSampleStore(out);
        } else if (ControllerEntriesPrinter.reads(file)) {
            ControllerEntriesPrinter.print(file, out);
        } else {
            printTabletRows(out);
        }
        out.flush();
        return 0;
    }

    private void printDamagedStore(CSVPrinter out) throws IOException {
        if (table == null) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(file + " holds many tables", "Name one with --table.");
        }
        try (DamagedStore store = DamagedStores.open(file)) {
            Catalog.Table found = tableIn(store, table);
            TableSchema schema = found.schema().withoutDropped();
            ReplayedTablets replayed = ReplayedTablets.of(store, found.id());
            List<End> ends = replayed.ends().stream()
                    .filter(end -> tablet == null || end.tabletId() == tablet)
                    .toList();
            if (tablet != null && ends.isEmpty()) {
                throw SqlState.UNDEFINED_OBJECT.error(
                        "no tablet " + tablet + " of table " + table + " can be found in " + file,
                        "Without --tablet, all of the table's rows that it has are printed.");
            }
            KeyRange keys = tablet == null ? KeyRange.ALL : ends.getFirst().keys();
            printHeaderWithTimestamp(schema, out);
            int holes = replayed.scan(keys, all, row -> printWithTimestamp(schema, row.toMessage(), out));
            out.flush();
            ends.forEach(end -> System.err.println(describe(end)));
            List<String> flaws = new ArrayList<>();
            if (store.isRebuilt()) {
                flaws.add(
                        "the list of its files is damaged, so all were read, and rows may be missing, outdated or deleted");
            }
            if (holes > 0) {
                flaws.add("the rows in " + holes + " damaged places are missing from the output");
            }
            if (replayed.doubts(keys) > 0) {
                flaws.add("the later writes of " + replayed.doubts(keys) + " keys depend on damaged rows, and "
                        + (all ? "may have come out otherwise" : "are printed only with --all"));
            }
            long heldKeys = ends.stream().mapToLong(End::heldKeys).sum();
            if (heldKeys > 0) {
                flaws.add(
                        heldKeys
                                + " keys were held for commits whose outcomes are not here, and are printed as they were before");
            }
            if (replayed.isStateDamaged() || ends.stream().anyMatch(end -> end.log() == Log.HAS_A_GAP)) {
                flaws.add("the latest writes cannot be applied, so rows may be missing, outdated or deleted");
            }
            if (!flaws.isEmpty()) {
                throw SqlState.DATA_CORRUPTED.error(
                        String.join("; ", flaws), "The damaged stores of other servers may have them.");
            }
        }
    }

    /** The name may have passed to another table since the store was set aside with the catalog of that time. */
    private Catalog.Table tableIn(DamagedStore store, String name) throws IOException {
        return Stream.of(catalogAt("../.."), catalogAt("."))
                .flatMap(catalog -> catalog.table(name).stream())
                .filter(named -> ReplayedTablets.holdsAnyOf(store, named.id()))
                .findFirst()
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error(
                        file + " has nothing of a table \"" + name + "\"",
                        "Give the name that the table has now, or had when the store was set aside."));
    }

    private static String describe(End end) {
        return "Tablet %d is printed as of %s, %s"
                .formatted(
                        end.tabletId(),
                        Micros.toInstant(end.timestamp()),
                        switch (end.log()) {
                            case APPLIED -> "the end of its log.";
                            case NONE_KEPT -> "when the store ends. No later entries are kept with it.";
                            case HAS_A_GAP -> "where its log has a gap.";
                        });
    }

    private static void printHeaderWithTimestamp(TableSchema schema, CSVPrinter out) throws IOException {
        out.print(TableSchema.COMMIT_TIMESTAMP);
        out.printRecord(schema.columns().stream().map(Column::name));
    }

    private static void printWithTimestamp(TableSchema schema, StoredRow row, CSVPrinter out) {
        try {
            out.print(row.getCommitTimestamp());
            print(schema, row, out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The last version of each row, with its commit timestamp, by which an operator picks the lost ones. */
    private void printSampleStore(CSVPrinter out) throws IOException {
        try (ColumnShard store = ColumnStorage.inspect(file)) {
            TableSchema schema = withoutUnsampled(store.schema());
            store.schema().columns().stream()
                    .filter(column -> column.unsampled() && !column.dropped())
                    .forEach(column -> System.err.printf(
                            "Column \"%s\" is unsampled, and is not printed. Leave _commit_ts in the file, so that import --replace spares it.%n",
                            column.name()));
            printHeaderWithTimestamp(schema, out);
            ShardRows.forEach(store, row -> printWithTimestamp(schema, row, out));
        }
    }

    /** Their NULLs would overwrite the source's values if the rows were written back. */
    private static TableSchema withoutUnsampled(TableSchema stored) {
        TableSchema schema = stored;
        for (int position : stored.liveColumns()) {
            Column column = stored.columns().get(position);
            schema = column.unsampled() ? schema.withColumn(position, column.asDropped(position)) : schema;
        }
        return schema.withoutDropped();
    }

    private void printTabletRows(CSVPrinter out) throws IOException {
        try (InputStream stored = Files.newInputStream(file);
                InputStream rows = new BufferedInputStream(unpacked(stored))) {
            AbandonedRowsHeader header = AbandonedRowsHeader.parseDelimitedFrom(rows);
            if (header == null || header.getFormatVersion() != FORMAT_VERSION) {
                throw unknownFormat();
            }
            if (header.getHoldsCommands() && header.getTableId() == 0) {
                DroppedWritesPrinter.printMixed(catalogAt("../../.."), table, rows, out);
                return;
            }
            TableSchema schema = Messages.schema(tableOf(header).getSchema()).withoutDropped();
            if (header.getHoldsCommands()) {
                DroppedWritesPrinter.print(schema, rows, out);
                return;
            }
            out.printRecord(schema.columns().stream().map(Column::name));
            for (StoredRow row = StoredRow.parseDelimitedFrom(rows);
                    row != null;
                    row = StoredRow.parseDelimitedFrom(rows)) {
                if (all || row.getCommitTimestamp() > header.getRequest().getInheritedUntil()) {
                    print(schema, row, out);
                }
            }
        }
    }

    private InputStream unpacked(InputStream stored) throws IOException {
        try {
            return new GZIPInputStream(stored);
        } catch (ZipException _) {
            throw unknownFormat();
        }
    }

    private MinitableException unknownFormat() {
        return SqlState.FEATURE_NOT_SUPPORTED.error(file + " does not hold rows in a format that this version reads");
    }

    private TableDescriptor tableOf(AbandonedRowsHeader header) throws IOException {
        if (header.getRequest().hasTable()) {
            return header.getRequest().getTable();
        }
        return catalogAt("../../..")
                .liveOrKept(header.getTableId())
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error(
                        "the columns of " + file + " are unknown",
                        "Unless its table was dropped, read the file in its place in the node's data folder."));
    }

    /** The catalog in the folder that is so far above the file. */
    private Catalog catalogAt(String upwards) throws IOException {
        return new Catalog(
                NodeMemory.in(file.toRealPath().resolve(upwards).normalize()).catalog());
    }

    private static void print(TableSchema schema, StoredRow row, CSVPrinter out) throws IOException {
        print(schema, GeneratedColumns.decode(schema, Key.from(row.getKey()), row.getValue()), out);
    }

    static void print(TableSchema schema, List<@Nullable Object> values, CSVPrinter out) throws IOException {
        for (int position = 0; position < values.size(); position++) {
            Object value = values.get(position);
            PgType type = PgType.of(schema.columns().get(position).type());
            out.print(value == null ? null : TextValues.format(type, value, ZoneOffset.UTC));
        }
        out.println();
    }
}
