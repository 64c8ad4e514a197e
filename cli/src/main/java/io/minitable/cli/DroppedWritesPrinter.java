package io.minitable.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.state.Mutations;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/**
 * Prints the writes that a log has dropped, in order. They were never applied there, so each is printed as it was asked for: an
 * {@code UPDATE} of one column has the key, that column's name in {@code _sets}, and NULL in all other columns.
 */
final class DroppedWritesPrinter {
    private DroppedWritesPrinter() {}

    static void print(TableSchema schema, InputStream commands, CSVPrinter out) throws IOException {
        printHeader(schema.columns(), out);
        for (TabletCommand command; (command = TabletCommand.parseDelimitedFrom(commands)) != null; ) {
            print(schema, command, out);
        }
    }

    /**
     * Prints one table's writes from a file of "table 0". There release 0.4 put every entry that began with the deletes of an expiry,
     * which name no table and are left out.
     */
    static void printMixed(Catalog catalog, @Nullable String wanted, InputStream commands, CSVPrinter out)
            throws IOException {
        ListMultimap<Long, TabletCommand> byTable = ArrayListMultimap.create();
        for (TabletCommand command; (command = TabletCommand.parseDelimitedFrom(commands)) != null; ) {
            for (WriteRequest write : command.getWritesList()) {
                if (write.getTableId() != 0) {
                    byTable.put(
                            write.getTableId(),
                            command.toBuilder().clearWrites().addWrites(write).build());
                }
            }
        }
        if (byTable.isEmpty()) {
            printHeader(List.of(), out);
            System.err.println("The file has only deletes of rows that had expired.");
            return;
        }
        TableDescriptor table = choose(byTable.keySet(), catalog, wanted);
        TableSchema schema = Messages.schema(table.getSchema()).withoutDropped();
        printHeader(schema.columns(), out);
        for (TabletCommand command : byTable.get(table.getId())) {
            print(schema, command, out);
        }
    }

    private static TableDescriptor choose(Set<Long> ids, Catalog catalog, @Nullable String wanted) {
        String names = ids.stream()
                .map(id -> catalog.liveOrKept(id).map(TableDescriptor::getName).orElse("the unknown table " + id))
                .collect(joining(", "));
        return ids.stream()
                .flatMap(id -> catalog.liveOrKept(id).stream())
                .filter(table ->
                        wanted == null ? ids.size() == 1 : table.getName().equals(wanted))
                .findFirst()
                .orElseThrow(() -> SqlState.INVALID_PARAMETER_VALUE.error(
                        "the file has writes to " + names,
                        "Name one with --table, and read the file in its place in the node's data folder."));
    }

    private static void printHeader(List<Column> columns, CSVPrinter out) throws IOException {
        out.printRecord(Stream.concat(
                Stream.of("_sent_ts", "_write", "_if_commit_ts", "_sets"),
                columns.stream().map(Column::name)));
    }

    private static void print(TableSchema schema, TabletCommand command, CSVPrinter out) throws IOException {
        for (WriteRequest write : command.getWritesList()) {
            for (Mutation mutation : write.getMutationsList()) {
                if (mutation.getRefusal() == Mutation.Refusal.NONE && mutation.getKind() != Mutation.Kind.CHECK) {
                    print(schema, command.getProposedTimestamp(), mutation, out);
                }
            }
        }
    }

    private static void print(TableSchema schema, long timestamp, Mutation mutation, CSVPrinter out)
            throws IOException {
        boolean isPartial = Mutations.removes(mutation) || Mutations.isPatch(mutation);
        List<Integer> given = schema.columnsIn(mutation.getValue());
        List<@Nullable Object> values =
                new ArrayList<>(GeneratedColumns.decode(schema, Key.from(mutation.getKey()), mutation.getValue()));
        IntStream.range(0, values.size())
                .filter(position -> isPartial
                        && !given.contains(position)
                        && !schema.keyColumns().contains(position))
                .forEach(position -> values.set(position, null));
        out.print(timestamp);
        out.print(
                switch (mutation.getKind()) {
                    case ERASE -> "delete";
                    case RESTORE -> "put";
                    default -> mutation.getKind().name().toLowerCase(Locale.ROOT);
                });
        boolean isConditional = mutation.getIfCommitTimestamp() != 0 && mutation.getKind() != Mutation.Kind.RESTORE;
        out.print(isConditional ? mutation.getIfCommitTimestamp() : null);
        out.print(
                Mutations.isPatch(mutation)
                        ? given.stream()
                                .map(position -> schema.columns().get(position).name())
                                .collect(joining(","))
                        : null);
        SalvageCommand.print(schema, values, out);
    }
}
