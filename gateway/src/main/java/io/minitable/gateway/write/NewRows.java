package io.minitable.gateway.write;

import io.minitable.client.Write;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.Transaction;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.cluster.CommitHome;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rows that INSERT or COPY adds to a table. All are checked before the first is sent. */
public final class NewRows implements AutoCloseable {

    private final StatementContext context;
    private final Table.Stored table;
    private final Spool spool;
    private final SeenKeys keys;
    private final Mutation.Kind kind;
    private boolean repeatsKey;
    private boolean isSpent;
    private long count;

    public NewRows(StatementContext context, Table.Stored table) {
        this.context = context;
        this.table = table;
        this.kind = plainKind(context.session(), table);
        this.keys = new SeenKeys(
                context.services().memory(), context.session().quota().spool());
        this.spool = Spool.of(context);
    }

    /** Checks the values of all the table's columns. Any thread may call it. */
    public Write encode(List<@Nullable Object> row) {
        return of(kind, table.schema(), row).write();
    }

    public void add(Write encoded) {
        Change change = Change.of(encoded);
        if (!keys.add(change.key())) {
            if (change.write().kind() == Mutation.Kind.INSERT) {
                throw duplicate(context, table, change.key());
            }
            repeatsKey = true;
        }
        spool.add(change);
        count++;
    }

    /** Gives the rows back, in place of writing them. */
    public void takeBack(Consumer<List<@Nullable Object>> sink) {
        isSpent = true;
        for (List<Change> batch = spool.takeBatch(); !batch.isEmpty(); batch = spool.takeBatch()) {
            context.cancellation().check();
            batch.forEach(change -> sink.accept(
                    table.schema().decode(change.key(), change.write().value())));
        }
    }

    /** Writes the rows in any order, but for those of one key, of which the last stays. Returns their number. */
    public long write() {
        return writeTo(table);
    }

    /** The same, to a table with the same columns that was made meanwhile. */
    public long writeTo(Table.Stored made) {
        if (!repeatsKey) {
            spool.interleave();
        }
        var delivery = new Delivery(context, made, null, false);
        try {
            write(delivery);
            return delivery.rowCount();
        } finally {
            isSpent = delivery.rowCount() > 0;
        }
    }

    /** The same, as one commit that the home decides. The table must be empty, and the keys distinct. */
    public void commitTo(Table.Stored made, CommitHome home) {
        keys.close();
        spool.interleave();
        try (var commit = new LoneCommit(context)) {
            long _ = commit.run(
                    context.source(made),
                    spool::reader,
                    missed -> {
                        throw duplicate(context, table, missed.key());
                    },
                    home);
        }
    }

    /** Whether a write that has failed has left all the rows here, and none in a table. */
    public boolean canBeWrittenAgain() {
        Transaction transaction = context.session().transaction();
        return transaction.commitsAtomically() && !transaction.hasWritten() && !isSpent;
    }

    public long count() {
        return count;
    }

    void write(Delivery delivery) {
        keys.close();
        delivery.write(spool, refusing(context, table), repeatsKey);
    }

    /** The revision of a plain INSERT, to which a change that misses is a duplicate. */
    static Sender.Revision refusing(StatementContext context, Table.Stored table) {
        return (missed, _) -> {
            throw duplicate(context, table, missed.getFirst().key());
        };
    }

    /** How the session writes a row of a COPY, or of an INSERT that has no ON CONFLICT. */
    static Mutation.Kind plainKind(SessionState session, Table.Stored table) {
        if (!session.settings().get(KnownSettings.DUPLICATE_KEYS).equals(KnownSettings.REPLACE)) {
            return Mutation.Kind.INSERT;
        }
        if (table.schema().hasHiddenKey() && session.transaction().isFirstWarningOf(table.id())) {
            session.warn(
                    new SqlState("01000"),
                    "\"" + table.name() + "\" has no primary key, so " + KnownSettings.DUPLICATE_KEYS
                            + " replaces nothing there, and rows that are sent again are stored again");
        }
        return Mutation.Kind.PUT;
    }

    static Change insertion(TableSchema schema, List<@Nullable Object> row) {
        return of(Mutation.Kind.INSERT, schema, row);
    }

    /** A row that lacks its hidden key is given one. No other row has that, so it is written without a read. */
    static Change of(Mutation.Kind kind, TableSchema schema, List<@Nullable Object> row) {
        if (schema.hasHiddenKey() && row.get(schema.keyColumns().getFirst()) == null) {
            row.set(schema.keyColumns().getFirst(), UUID.randomUUID());
            return of(Mutation.Kind.PUT, schema, row);
        }
        Key key = schema.keyOf(row);
        GeneratedColumns.of(schema).require(key);
        return Change.of(kind, key, schema.encode(row), 0);
    }

    static MinitableException duplicate(StatementContext context, Table.Stored table, Key key) {
        return SqlState.UNIQUE_VIOLATION.error(
                "duplicate key value violates unique constraint \"%s_pkey\": %s"
                        .formatted(table.name(), describe(context, table.schema(), key)),
                "To overwrite such rows, use ON CONFLICT DO UPDATE, or SET minitable.duplicate_keys = 'replace'.");
    }

    /** Such as {@code (site, path)=(a, /b)}. */
    static String describe(StatementContext context, TableSchema schema, Key key) {
        List<Object> values = key.values(schema.keyTypes());
        StringJoiner names = new StringJoiner(", ");
        StringJoiner texts = new StringJoiner(", ");
        for (int i = 0; i < values.size(); i++) {
            Column column = schema.columns().get(schema.keyColumns().get(i));
            names.add(column.name());
            texts.add(TextValues.format(
                    PgType.of(column.type()),
                    values.get(i),
                    context.session().settings().zone()));
        }
        return "(" + names + ")=(" + texts + ")";
    }

    @Override
    public void close() {
        keys.close();
        spool.close();
    }
}
