package io.minitable.cli;

import static java.util.stream.Collectors.joining;

import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.state.Mutations;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/**
 * Prints the writes that a log has dropped, in order. They were never applied there, so each is printed as it was asked for: an
 * {@code UPDATE} of one column has the key, that column's name in {@code _sets}, and NULL in all other columns.
 */
final class DroppedWritesPrinter {
    private DroppedWritesPrinter() {}

    static void print(TableSchema schema, InputStream commands, CSVPrinter out) throws IOException {
        for (String name : List.of("_sent_ts", "_write", "_if_commit_ts", "_sets")) {
            out.print(name);
        }
        out.printRecord(schema.columns().stream().map(Column::name));
        for (TabletCommand command; (command = TabletCommand.parseDelimitedFrom(commands)) != null; ) {
            for (WriteRequest write : command.getWritesList()) {
                for (Mutation mutation : write.getMutationsList()) {
                    if (mutation.getRefusal() == Mutation.Refusal.NONE && mutation.getKind() != Mutation.Kind.CHECK) {
                        print(schema, command.getProposedTimestamp(), mutation, out);
                    }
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
