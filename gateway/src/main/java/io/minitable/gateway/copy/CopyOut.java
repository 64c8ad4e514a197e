package io.minitable.gateway.copy;

import static java.util.Objects.requireNonNull;

import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Queries;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.RowSender;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.wire.Formats;
import io.minitable.gateway.wire.Output;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.FromItem;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.TextValues;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** COPY TO STDOUT. A table is read as a query would read it, so the session's sample applies. */
public final class CopyOut {
    private static final byte[] BINARY_TRAILER = {-1, -1};

    private final CopyOptions options;
    private final List<Table.Field> columns;
    private final StatementContext context;
    private final Output output;
    private final ZoneId zone;

    private CopyOut(CopyOptions options, List<Table.Field> columns, StatementContext context) {
        this.context = context;
        this.options = options;
        this.columns = columns;
        this.output = context.session().connection().output();
        this.zone = context.session().settings().zone();
    }

    public static Plan plan(Statement.Copy copy, Parameters parameters, StatementContext context) {
        CopyOptions options = CopyOptions.of(copy.options());
        Plan query = Queries.plan(copy.query() == null ? wholeTable(copy, context) : copy.query(), parameters, context);
        return new Plan(query.parameterTypes(), null, () -> {
            CopyOut out = new CopyOut(options, requireNonNull(query.columns()), context);
            try (Rows rows = query.action().get().rows()) {
                context.markUnrepeatable();
                return Result.done("COPY "
                        + (options.format() == CopyOptions.Format.BINARY ? out.sendBinary(rows) : out.sendText(rows)));
            }
        });
    }

    /** Generated columns are left out unless they are named, so that COPY FROM takes the rows back. */
    private static Query wholeTable(Statement.Copy copy, StatementContext context) {
        List<String> names = copy.columns();
        if (names.isEmpty()
                && context.namespace().table(requireNonNull(copy.table())).orElse(null) instanceof Table.Stored stored
                && !stored.schema().generatedColumns().isEmpty()) {
            names = CopyIn.usualColumns(stored.schema());
        }
        List<Query.Item> items = names.isEmpty()
                ? List.of(new Query.Item(new Expression.Star(null), null))
                : names.stream()
                        .map(name -> new Query.Item(Expression.ColumnName.of(name), null))
                        .toList();
        return Query.select(items, List.of(new FromItem.TableName(requireNonNull(copy.table()), null)), null);
    }

    private long sendBinary(Rows rows) {
        output.copyStart(false, true, columns.size());
        // Drivers that read a row at a time expect the header in the first row's message.
        byte[] header = HexFormat.of().parseHex(BinaryReader.HEADER);
        AtomicBoolean hasHeader = new AtomicBoolean();
        long count = send(
                rows,
                row -> Formats.BINARY.encode(columns, row, zone),
                values -> output.binaryCopyRow(hasHeader.getAndSet(true) ? new byte[0] : header, values));
        output.copyData(count == 0 ? HexFormat.of().parseHex(BinaryReader.HEADER + "ffff") : BINARY_TRAILER);
        output.signal(Output.Signal.COPY_DONE);
        return count;
    }

    private List<@Nullable String> texts(@Nullable Object[] row) {
        List<@Nullable String> fields = new ArrayList<>(columns.size());
        for (int i = 0; i < columns.size(); i++) {
            Object value = row[i];
            fields.add(
                    value == null
                            ? null
                            : TextValues.format(columns.get(i).type().kind(), value, zone));
        }
        return fields;
    }

    private long sendText(Rows rows) {
        List<String> names = columns.stream().map(Table.Field::name).toList();
        DelimitedWriter writer = new DelimitedWriter(options, names);
        output.copyStart(false, false, columns.size());
        if (options.header() != CopyOptions.Header.ABSENT) {
            output.copyData(writer.header(names));
        }
        long count = send(rows, row -> writer.row(texts(row)), output::copyData);
        output.signal(Output.Signal.COPY_DONE);
        return count;
    }

    private <R> long send(Rows rows, Function<@Nullable Object[], R> encoder, Consumer<R> writer) {
        try (RowSender<R> sender =
                new RowSender<>(context.services(), output, context.cancellation(), encoder, writer)) {
            long count = 0;
            for (@Nullable Object[] row = rows.next(); row != null; row = rows.next(), count++) {
                sender.add(row);
            }
            sender.finish();
            return count;
        }
    }
}
