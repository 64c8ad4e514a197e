package io.minitable.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** One file on its way into one table. */
final class Import {
    private static final int PIECE_CHARACTERS = 1 << 16;
    private static final Pattern COPY_PLACE = Pattern.compile("(?s)(.*) \\(COPY .*?, line (\\d+)(, column .*)?\\)");

    private final Path file;
    private final FileOptions options;
    private final FileFormat format;
    private final Target target;
    private final Target readable;
    private final boolean replaces;
    private final Map<Integer, Value> ofFolders;

    /** Fails if the names of the file and its folders already show that it cannot be imported. */
    Import(Target target, Path file, FileOptions options, boolean replaces) {
        this.file = file;
        this.options = options;
        this.format = options.format == null ? FileFormat.of(file) : options.format;
        this.target = target;
        this.readable = target.withCommitTimestamp();
        this.replaces = replaces;
        this.ofFolders = PartitionedRows.valuesIn(file, options, target);
    }

    /** Returns the number of rows written. Progress reaches 1 when the gateway has all the rows and starts to write. */
    long run(Connection connection, DoubleConsumer progress, Consumer<String> notes) throws IOException, SQLException {
        try (RowSource rows = open()) {
            rows.notes().forEach(notes);
            var spelling = new Spelling(options, target, rows::place);
            var first = rows.next();
            // Only a header gives all rows the same columns.
            if (replaces
                    && format == FileFormat.CSV
                    && first != null
                    && first.containsKey(target.columns().size())) {
                return new SalvagedRows(target, spelling, first.keySet()).write(connection, first, rows);
            }
            // Until the copy has ended, closing the connection abandons it.
            CopyIn copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + target.sqlName() + " (" + target.sqlColumns()
                            + ") FROM STDIN WITH (DEFAULT '\\D')");
            // The gateway skips one byte-order mark, which must not be the start of the first value.
            var piece = new StringBuilder("\uFEFF");
            for (var row = first; row != null; row = rows.next()) {
                append(piece, row, spelling);
                if (piece.length() > PIECE_CHARACTERS) {
                    send(copy, piece);
                    progress.accept(rows.progress());
                }
            }
            send(copy, piece);
            rows.closingNotes().forEach(notes);
            progress.accept(1);
            return copy.endCopy();
        } catch (PSQLException refusal) {
            throw inTermsOfTheFile(refusal);
        } catch (BatchUpdateException failed) {
            if (failed.getNextException() instanceof PSQLException refusal) {
                throw inTermsOfTheFile(refusal);
            }
            throw failed;
        }
    }

    private RowSource open() throws IOException {
        RowSource rows = format.open(file, options, readable);
        return ofFolders.isEmpty() ? rows : new PartitionedRows(rows, ofFolders, target);
    }

    private void append(StringBuilder piece, Map<Integer, Value> row, Spelling spelling) {
        for (int position = 0; position < target.columns().size(); position++) {
            Value given = row.get(position);
            if (position > 0) {
                piece.append('\t');
            }
            if (given == null) {
                piece.append("\\D");
            } else {
                piece.append(spelling.of(position, given).map(Import::escape).orElse("\\N"));
            }
        }
        piece.append('\n');
    }

    private static String escape(String value) {
        return value.replace("\\", "\\\\")
                .replace("\t", "\\t")
                .replace("\n", "\\n")
                .replace("\r", "\\r");
    }

    private void send(CopyIn copy, StringBuilder piece) throws SQLException {
        byte[] bytes = piece.toString().getBytes(UTF_8);
        copy.writeToCopy(bytes, 0, bytes.length);
        piece.setLength(0);
    }

    /** The gateway's advice on a duplicate key is for those who write SQL. */
    private static @Nullable String hintOf(SqlState state, ServerErrorMessage error) {
        return state.equals(SqlState.UNIQUE_VIOLATION) ? null : error.getHint();
    }

    /** The gateway counts the rows that it was sent. Reading the file again finds the line that one of them came from. */
    private MinitableException inTermsOfTheFile(PSQLException refusal) throws IOException {
        ServerErrorMessage error = refusal.getServerErrorMessage();
        if (error == null) {
            return SqlState.OUTCOME_UNKNOWN.error("the connection to the gateway was lost: " + refusal.getMessage());
        }
        var state = new SqlState(Objects.requireNonNull(error.getSQLState()));
        String message = String.valueOf(error.getMessage());
        Matcher place = COPY_PLACE.matcher(message);
        if (!place.matches()) {
            return new MinitableException(state, message, hintOf(state, error));
        }
        try (RowSource rows = open()) {
            for (long row = Long.parseLong(place.group(2)); row > 0; row--) {
                rows.next();
            }
            String hint = error.getHint() == null && state.code().matches("22P02|22007")
                    ? "Correct the value. If it means that there is none, name it with --null."
                    : hintOf(state, error);
            return new MinitableException(
                    state, rows.place() + Objects.requireNonNullElse(place.group(3), "") + ": " + place.group(1), hint);
        }
    }
}
