package io.minitable.gateway.admin;

import com.google.common.collect.Iterables;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.ResultColumns;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.NewRows;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.tree.Table;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** CREATE TABLE AS. The table is made once the query has given all its rows, so a query that fails leaves none. */
final class SavedQuery {
    /** PostgreSQL gives most quotients and averages 16 or 20 decimals. */
    private static final int QUOTIENT_SCALE = 20;

    private final StatementContext context;
    private final Statement.CreateTableAs create;
    private final BoundQuery query;

    private SavedQuery(StatementContext context, Statement.CreateTableAs create, BoundQuery query) {
        this.context = context;
        this.create = create;
        this.query = query;
    }

    static Plan plan(Statement.CreateTableAs create, Parameters parameters, StatementContext context) {
        BoundQuery query = Binder.bindToExplain(create.query(), context.namespace(), parameters);
        return new Plan(query.parameterTypes(), null, () -> Result.done(new SavedQuery(context, create, query).run()));
    }

    private String run() {
        String name = context.tableToCreate(create.table());
        var rights = new Rights(context);
        rights.requireMayCreate(name);
        context.session().requireMayWrite(rights.used(), "CREATE TABLE AS");
        context.session().transaction().requireIsolationKept("CREATE TABLE AS", () -> false);
        if (BlockCommands.isInUse(context.confirmedCatalog(), name)) {
            BlockCommands.refuseOrSkip(context, create.table().name(), create.ifNotExists());
            return "CREATE TABLE AS";
        }
        TableSchema schema = schema();
        try (NewRows saved =
                new NewRows(context, new Table.Stored(create.table().name(), 0, schema))) {
            if (create.withData()) {
                context.awaitEarlierWrites();
                try (Rows rows = context.toSave(query)) {
                    for (@Nullable Object[] row = rows.next(); row != null; row = rows.next()) {
                        saved.add(saved.encode(Arrays.asList(Arrays.copyOf(row, row.length + 1))));
                    }
                }
            }
            new Definitions(context).create(name, schema, Map.of(), false);
            long id = context.confirmedCatalog().requireTable(name).id();
            return create.withData()
                    ? "SELECT " + saved.writeTo(new Table.Stored(create.table().name(), id, schema))
                    : "CREATE TABLE AS";
        }
    }

    private TableSchema schema() {
        List<Table.Field> fields =
                ResultColumns.of(query.relation(), context.services().cluster().catalog());
        if (create.columns().size() > fields.size()) {
            throw Errors.syntax("too many column names were specified");
        }
        List<Column> columns = new ArrayList<>();
        for (Table.Field field : fields) {
            String name = Iterables.get(create.columns(), columns.size(), field.name());
            columns.add(Column.of(
                    name,
                    typeOf(
                            field.type(),
                            field.origin() == null ? -1 : field.origin().typeModifier())));
        }
        return TableSchema.of(Trees.append(columns, Column.ROW_ID), Column.ROW_ID.name());
    }

    /** A column that repeats a stored one keeps its length or precision, which the modifier has. */
    private static ColumnType typeOf(SqlType type, int modifier) {
        int size = modifier - Integer.BYTES;
        return type.kind().isArray()
                ? typeOf(type.element(), modifier).array()
                : switch (type.kind()) {
                    case NUMERIC ->
                        ColumnType.numeric(
                                modifier < 0 ? SqlType.MAX_DIGITS : type.precision(),
                                type.isFloatingNumeric() ? QUOTIENT_SCALE : type.scale());
                    case VARCHAR -> ColumnType.varchar(Math.max(size, 0));
                    case BPCHAR -> size > 0 ? new ColumnType(ColumnType.Kind.CHAR, size, 0) : ColumnType.TEXT;
                    case NAME, CHAR -> ColumnType.TEXT;
                    case JSON -> ColumnType.of(ColumnType.Kind.JSONB);
                    default -> Binder.columnType(new TypeName(type.kind().catalogName(), List.of(), false));
                };
    }
}
