package io.minitable.gateway.admin;

import io.minitable.core.Column;
import io.minitable.core.Generation;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.bind.WrittenDefault;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.syntax.TypeNames;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Works out the columns that CREATE TABLE and ALTER TABLE ask for. */
final class ColumnChanges {
    private final StatementContext context;

    /** A drop of the ttl_column. Drops come first, so the rest of the statement may yet change the rule. Until then it only frees the name. */
    private @Nullable PendingDrop pendingDrop;

    private record PendingDrop(Statement.DropColumn drop, int position) {}

    ColumnChanges(StatementContext context) {
        this.context = context;
    }

    /** A column of a new table. */
    Column column(Statement.ColumnDefinition definition, List<String> keyNames) {
        Column column = new Column(
                        definition.name(), Binder.columnType(storedType(definition)), definition.notNull(), null)
                .withCollation(Binder.collationOf(definition));
        if (definition.generatedSql() != null) {
            return column.generatedAs(new Generation(
                    definition.generatedSql(),
                    keyNames,
                    context.services().cluster().version()));
        }
        String sql = definition.defaultSql();
        if (sql == null) {
            return column;
        }
        Column written = withDefault(column, sql);
        return WrittenDefault.isConstant(column, sql) ? column.withDefaultValue(defaultNow(written)) : written;
    }

    /** A loader that runs in buffered blocks picks its types itself. Elsewhere the refusal of {@code json} leaves the choice to the user. */
    private TypeName storedType(Statement.ColumnDefinition definition) {
        if (!context.isInBlock() || TypeNames.resolve(definition.type()).kind() != PgType.JSON) {
            return definition.type();
        }
        context.session()
                .warn(
                        new SqlState("01000"),
                        "column \"" + definition.name()
                                + "\" gets the type jsonb, which keeps no spaces, repeated keys or order of keys");
        return new TypeName(PgType.JSONB.catalogName(), List.of(), false);
    }

    /** A statement ends with {@link #finish}. */
    TableSchema apply(TableSchema schema, Statement.Alteration alteration) {
        return switch (alteration) {
            case Statement.AddColumn add ->
                add.ifNotExists() && schema.hasColumn(add.column().name())
                        ? skip(schema, add.column().name(), "already exists")
                        : added(schema, column(add.column(), schema.keyNames()));
            case Statement.DropColumn drop ->
                drop.ifExists() && !schema.hasColumn(drop.column())
                        ? skip(schema, drop.column(), "does not exist")
                        : drop(schema, drop);
            case Statement.AddPrimaryKey _ ->
                throw Errors.unsupported("ADD PRIMARY KEY beside other actions", "Give it an ALTER TABLE of its own.");
            case Statement.SetOptions set -> TableOptions.set(schema, set.options());
            case Statement.ResetOptions reset -> TableOptions.reset(schema, reset.names());
            case Statement.RenameColumn rename -> {
                if (schema.hasColumn(rename.column()) && schema.hasColumn(rename.newName())) {
                    throw SqlState.DUPLICATE_COLUMN.error("column \"" + rename.newName() + "\" already exists");
                }
                yield changed(schema, rename.column(), column -> column.withName(rename.newName()));
            }
            case Statement.SetDefault set -> changed(schema, set.column(), column -> withDefault(column, set.sql()));
            case Statement.DropDefault(String name) -> changed(schema, name, column -> withDefault(column, "NULL"));
            case Statement.DropNotNull(String name) -> {
                if (schema.keyColumns().contains(schema.positionOf(name))) {
                    throw SqlState.INVALID_TABLE_DEFINITION.error("column \"" + name + "\" is in a primary key");
                }
                yield changed(schema, name, column -> column.withNotNull(false));
            }
        };
    }

    private TableSchema skip(TableSchema schema, String column, String reason) {
        context.session().notice("column \"" + column + "\" " + reason + ", skipping");
        return schema;
    }

    private static TableSchema changed(TableSchema schema, String name, UnaryOperator<Column> change) {
        int position = schema.positionOf(name);
        if (schema.columns().get(position).hidden()) {
            throw Errors.unsupported("altering the hidden column \"" + name + "\"");
        }
        return schema.withColumn(position, change.apply(schema.columns().get(position)));
    }

    private TableSchema drop(TableSchema schema, Statement.DropColumn drop) {
        int position = schema.positionOf(drop.column());
        if (schema.keyColumns().contains(position)) {
            throw Errors.unsupported(
                    "dropping the primary key column \"" + drop.column() + "\"",
                    "Rows are placed and sampled by their key.");
        }
        if (!expiresBy(schema, position)) {
            return dropped(schema, position);
        }
        pendingDrop = new PendingDrop(drop, position);
        return changed(
                schema,
                drop.column(),
                column -> column.withName(column.asDropped(position).name()));
    }

    TableSchema finish(TableSchema schema) {
        return pendingDrop instanceof PendingDrop(Statement.DropColumn drop, int position)
                ? dropped(expiresBy(schema, position) ? withoutExpiry(schema, drop) : schema, position)
                : schema;
    }

    private static boolean expiresBy(TableSchema schema, int position) {
        return schema.expiry().filter(rule -> rule.column() == position).isPresent();
    }

    private TableSchema withoutExpiry(TableSchema schema, Statement.DropColumn drop) {
        if (!drop.cascade()) {
            throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                    "cannot drop column \"" + drop.column() + "\" because it is the table's ttl_column",
                    "SET another ttl_column or RESET (ttl) first, or use CASCADE to end the expiry too.");
        }
        context.session().notice("drop cascades to the table's ttl: its rows no longer expire");
        return schema.withExpiry(null);
    }

    private static TableSchema dropped(TableSchema schema, int position) {
        return schema.withColumn(position, schema.columns().get(position).asDropped(position));
    }

    /** The rows that exist take the value that the default has now. */
    private TableSchema added(TableSchema schema, Column column) {
        if (column.isGenerated()) {
            GeneratedColumns.requireComputable(
                    schema.withColumn(column),
                    schema.columns().size(),
                    context.namespace().clusterVersion());
            return schema.withColumn(column);
        }
        if (Defaults.isVolatile(column, context.namespace())) {
            throw Errors.unsupported(
                    "a new column whose DEFAULT differs from row to row",
                    "Add it without one, then SET DEFAULT, and fill the old rows with UPDATE.");
        }
        Object value = defaultNow(column);
        if (column.notNull() && value == null) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a new NOT NULL column needs a DEFAULT, for the rows that exist");
        }
        return schema.withColumn(column.withDefaultValue(value));
    }

    /** A constant is computed here, once. */
    private Column withDefault(Column column, String sql) {
        if (column.isGenerated()) {
            throw Errors.syntax("column \"" + column.name() + "\" is a generated column, and has no default");
        }
        var _ = Defaults.isVolatile(column.withDefaultSql(sql), context.namespace());
        Column written = column.withDefaultSql(WrittenDefault.pinned(column, sql, context.namespace()));
        return WrittenDefault.isConstant(column, sql)
                ? column.withDefaultSql(Defaults.literal(column, defaultNow(written)))
                : written;
    }

    private @Nullable Object defaultNow(Column column) {
        Object value =
                context.values(Defaults.query(column, context.namespace(), 1)).getFirst();
        return value == null ? null : column.coerce(value);
    }
}
