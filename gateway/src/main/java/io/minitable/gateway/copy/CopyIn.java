package io.minitable.gateway.copy;

import static java.util.Objects.requireNonNull;

import io.minitable.client.Write;
import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.MinitableException;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.statement.InParallel;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.wire.Fields;
import io.minitable.gateway.wire.Formats;
import io.minitable.gateway.wire.Frame;
import io.minitable.gateway.wire.Output;
import io.minitable.gateway.write.NewRows;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import io.minitable.types.value.Utf8;
import java.time.Clock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** COPY FROM STDIN. */
public final class CopyIn {
    private static final String SHAPE_HINT =
            "COPY takes one value for each column on every line, so look for a blank line"
                    + " or another DELIMITER. 'minitable import' reads files as spreadsheets save them.";
    private static final int NO_FIELD = -1;

    /** The row starts out as its defaults. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Line(
            long number,
            List<byte @Nullable []> fields,
            BitSet defaulted,
            @Nullable Object[] row) {}

    private record Encoded(long line, Write write) {}

    private final StatementContext context;
    private final CopyOptions options;
    private final Name name;
    private final Table.Stored table;
    private final List<String> names;
    private final List<Integer> positions;
    private final CellSet namedCells;
    private final List<PgType> types;
    private final RowDefaults defaults;
    private final LineMemory lines;

    /** How much a row can grow by the padding of its {@code char} columns. */
    private final long paddingBytes;

    private CopyIn(Statement.Copy copy, StatementContext context) {
        context.session().requireMayWrite(Privilege.ANALYST, "COPY FROM");
        context.session().transaction().requireIsolationKept("COPY", () -> false);
        this.context = context;
        this.options = CopyOptions.of(copy.options());
        this.name = requireNonNull(copy.table());
        Catalog.Table current = writableTable();
        TableSchema schema = current.schema();
        List<Column> columns = schema.columns();
        this.table = new Table.Stored(name.name(), current.id(), schema);
        this.names = copy.columns().isEmpty() ? usualColumns(schema) : copy.columns();
        this.positions = names.stream().map(schema::positionOf).toList();
        this.namedCells = schema.cellsOf(positions::contains);
        this.types = positions.stream()
                .map(position -> PgType.of(columns.get(position).type()))
                .toList();
        this.lines = new LineMemory(context.services().memory(), context.cancellation());
        this.paddingBytes = Math.min(
                RowValue.MAX_BYTES,
                columns.stream()
                        .map(Column::type)
                        .filter(type -> type.kind() == ColumnType.Kind.CHAR)
                        .mapToLong(ColumnType::precision)
                        .sum());
        this.defaults = new RowDefaults(
                context,
                columns,
                schema.visibleColumns().stream()
                        .filter(position ->
                                !positions.contains(position) || copy.options().containsKey("default"))
                        .toList());
        for (int position : positions) {
            if (columns.get(position).isGenerated()) {
                throw new SqlState("42P10")
                        .error(
                                "column \"" + columns.get(position).name() + "\" is a generated column",
                                "Leave it out of the COPY.");
            }
        }
        if (Set.copyOf(names).size() < names.size()) {
            throw SqlState.DUPLICATE_COLUMN.error("a column is specified more than once");
        }
    }

    /** Those of a COPY that names none. */
    static List<String> usualColumns(TableSchema schema) {
        return schema.visibleColumns().stream()
                .map(schema.columns()::get)
                .filter(column -> !column.isGenerated())
                .map(Column::name)
                .toList();
    }

    public static Plan plan(Statement.Copy copy, StatementContext context) {
        return new Plan(List.of(), null, () -> Result.done("COPY " + new CopyIn(copy, context).run()));
    }

    private long run() {
        context.awaitEarlierWrites();

        boolean binary = options.format() == CopyOptions.Format.BINARY;
        ByteSource bytes = new ByteSource(this::nextPiece);
        RowReader reader = binary ? new BinaryReader(bytes) : new DelimitedReader(bytes, options, names);
        context.markUnrepeatable();
        Output output = context.session().connection().output();
        output.copyStart(true, binary, names.size());
        output.flush();
        try (NewRows rows = new NewRows(context, table)) {
            readAll(reader, binary ? Formats.BINARY : Formats.TEXT, rows);
            return write(rows);
        }
    }

    /** If another table with the same columns and key has taken the name meanwhile, as by a TRUNCATE, the COPY counts as made after that. */
    private long write(NewRows rows) {
        for (Table.Stored target = table; ; ) {
            try {
                TableSchema now =
                        context.definitionOf(target.id(), target.name()).schema();
                return target.id() == table.id() && hasLostOnlyDefaults(now)
                        ? writeWithDefaultsOf(now, rows)
                        : rows.writeTo(target);
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.UNDEFINED_TABLE) || !rows.canBeWrittenAgain()) {
                    throw failure;
                }
                Catalog.Table successor = writableTable();
                if (successor.id() == target.id()
                        || !Messages.of(successor.schema()).equals(Messages.of(table.schema()))) {
                    throw failure;
                }
                target = new Table.Stored(table.name(), successor.id(), successor.schema());
            }
        }
    }

    /** The one that has the name by the newest catalog. */
    private Catalog.Table writableTable() {
        Catalog newest = context.newestCatalog();
        context.held().requireSameTables(context.services().cluster().catalog());
        Catalog.Table current =
                newest.requireTable(context.tableInCatalog(name)).requireNoHistory();
        if (!context.session().owns(current)) {
            context.session().requireMayWrite(Privilege.WRITER, "COPY FROM");
        }
        return current;
    }

    /** Whether a column that gave the rows its default has been dropped, and none that the COPY names. */
    private boolean hasLostOnlyDefaults(TableSchema now) {
        TableSchema before = table.schema();
        CellSet defaulted = before.cellsOf(position -> {
            Column column = before.columns().get(position);
            return column.defaultSql() != null || column.defaultValue() != null;
        });
        return now.hasDroppedAnyOf(defaulted) && !now.hasDroppedAnyOf(namedCells);
    }

    /** Another column may have taken a dropped one's place, so the COPY counts as made after the alteration. */
    private long writeWithDefaultsOf(TableSchema now, NewRows read) {
        Services services = context.services();
        var later = new StatementContext(
                services,
                context.session(),
                new SessionNamespace(
                        services, context.session(), services.cluster().catalog(), context.cancellation()),
                context.cancellation());
        List<Integer> kept =
                Stream.concat(positions.stream(), now.keyColumns().stream()).toList();
        var newDefaults = new RowDefaults(
                later,
                now.columns(),
                now.visibleColumns().stream()
                        .filter(position -> !kept.contains(position))
                        .toList());
        try (NewRows rows = new NewRows(context, new Table.Stored(table.name(), table.id(), now))) {
            read.takeBack(old -> {
                @Nullable Object[] row = newDefaults.next();
                kept.forEach(position -> row[position] = old.get(position));
                rows.add(rows.encode(Arrays.asList(row)).naming(namedCells));
            });
            return rows.write();
        }
    }

    private void readAll(RowReader reader, Formats formats, NewRows rows) {
        Clock clock = context.session().clock();
        try (lines;
                InParallel<Line, Encoded> converter = new InParallel<>(
                        context.services().memory(),
                        line -> encode(line, formats, clock, rows),
                        row -> add(row, rows))) {
            for (Line line = read(reader, converter, true); line != null; line = read(reader, converter, false)) {
                lines.endLine();
                converter.add(
                        line,
                        InParallel.sizeBytes(line.fields().toArray())
                                + InParallel.sizeBytes(line.row())
                                + paddingBytes);
            }
            converter.finish();
        }
    }

    private @Nullable Line read(RowReader reader, InParallel<Line, Encoded> earlier, boolean isFirst) {
        try {
            if (isFirst) {
                skipHeader(reader);
            }
            List<byte @Nullable []> fields = reader.next();
            return fields == null ? null : new Line(reader.line(), fields, reader.defaulted(), defaults.next());
        } catch (MinitableException bad) {
            // The first fault in the input is the one to report.
            earlier.finish();
            throw placed(bad, reader.line(), NO_FIELD);
        }
    }

    private Encoded encode(Line line, Formats formats, Clock clock, NewRows rows) {
        int field = NO_FIELD;
        try {
            requireAllFields(line.fields().size());
            @Nullable Object[] row = line.row();
            for (field = 0; field < names.size(); field++) {
                int position = positions.get(field);
                Object value = line.defaulted().get(field)
                        ? row[position]
                        : formats.decode(field, types.get(field), line.fields().get(field), clock);
                // Checked here to name the field. A padded value is not kept, since a row may have very many.
                var _ = table.schema().columns().get(position).coerce(value);
                row[position] = value;
            }
            field = NO_FIELD;
            return new Encoded(line.number(), rows.encode(Arrays.asList(row)).naming(namedCells));
        } catch (MinitableException bad) {
            throw placed(bad, line.number(), field);
        }
    }

    private void add(Encoded row, NewRows rows) {
        try {
            rows.add(row.write());
        } catch (MinitableException bad) {
            throw placed(bad, row.line(), NO_FIELD);
        }
    }

    private MinitableException placed(MinitableException bad, long line, int field) {
        String place =
                "COPY " + table.name() + ", line " + line + (field == NO_FIELD ? "" : ", column " + names.get(field));
        return new MinitableException(bad.state(), bad.getMessage() + " (" + place + ")", bad.hint(), bad);
    }

    private void skipHeader(RowReader reader) {
        List<byte @Nullable []> header = options.header() == CopyOptions.Header.ABSENT ? null : reader.next();
        if (header != null && options.header() == CopyOptions.Header.MUST_MATCH) {
            List<String> found = header.stream()
                    .map(field -> field == null ? "" : Utf8.decode(field))
                    .toList();
            if (!found.equals(names)) {
                throw CopyOptions.BAD_FORMAT.error("the header does not name the columns " + String.join(", ", names));
            }
        }
    }

    private void requireAllFields(int count) {
        if (count < names.size()) {
            throw CopyOptions.BAD_FORMAT.error("missing data for column \"" + names.get(count) + "\"", SHAPE_HINT);
        }
        if (count > names.size()) {
            throw CopyOptions.BAD_FORMAT.error("extra data after last expected column", SHAPE_HINT);
        }
    }

    private byte @Nullable [] nextPiece() {
        context.cancellation().check();
        Frame frame = context.session().connection().next();
        return switch (frame.type()) {
            case Frame.COPY_DATA -> {
                lines.add(frame.body().length);
                yield frame.body();
            }
            case Frame.COPY_DONE -> null;
            case Frame.FLUSH, Frame.SYNC -> new byte[0];
            case Frame.COPY_FAIL ->
                throw SqlState.QUERY_CANCELED.error("COPY from stdin failed: " + new Fields(frame).string());
            default ->
                throw SqlState.PROTOCOL_VIOLATION.error(
                        "unexpected message type " + frame.type() + " during COPY from stdin");
        };
    }
}
