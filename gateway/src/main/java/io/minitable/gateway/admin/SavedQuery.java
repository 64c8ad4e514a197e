package io.minitable.gateway.admin;

import com.google.common.collect.Iterables;
import io.minitable.control.ControlClient;
import io.minitable.core.Collation;
import io.minitable.core.Column;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.ResultColumns;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.NewRows;
import io.minitable.protocol.BlockChange;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** CREATE TABLE AS. The table is made once the query has given all its rows, and gets its name only together with them. */
final class SavedQuery {
    private final StatementContext context;
    private final Statement.CreateTableAs create;
    private final BoundQuery query;
    private final List<Collation> collations;

    private SavedQuery(StatementContext context, Statement.CreateTableAs create, Binder.ToSave bound) {
        this.context = context;
        this.create = create;
        this.query = bound.query();
        this.collations = bound.collations();
    }

    static Plan plan(Statement.CreateTableAs create, Parameters parameters, StatementContext context) {
        Binder.ToSave bound = Binder.bindToSave(create.query(), context.namespace(), parameters);
        return new Plan(
                bound.query().parameterTypes(), null, () -> Result.done(new SavedQuery(context, create, bound).run()));
    }

    private String run() {
        String name = context.tableToCreate(create.table());
        var rights = new Rights(context);
        rights.requireMayCreate(name);
        context.session().requireMayWrite(rights.used(), "CREATE TABLE AS");
        context.session().transaction().requireIsolationKept("CREATE TABLE AS", () -> false);
        if (context.confirmedCatalog().hasRelation(name)) {
            BlockCommands.refuseOrSkip(context, create.table().name(), create.ifNotExists());
            return "CREATE TABLE AS";
        }
        List<SavedColumn> columns = columns();
        TableSchema waiting = schemaOf(columns, SavedColumn::waiting);
        try (NewRows read = rowsOf(waiting)) {
            if (create.withData()) {
                context.awaitEarlierWrites();
                try (Rows rows = context.toSave(query)) {
                    for (@Nullable Object[] row = rows.next(); row != null; row = rows.next()) {
                        read.add(read.encode(converted(columns, Arrays.asList(row), SavedColumn::toWait)));
                    }
                }
            }
            if (columns.stream().noneMatch(SavedColumn::waitsAsText)) {
                return save(name, waiting, read);
            }
            TableSchema stored = schemaOf(columns, SavedColumn::stored);
            try (NewRows fitted = rowsOf(stored)) {
                read.takeBack(row -> fitted.add(fitted.encode(converted(columns, row, SavedColumn::toStore))));
                return save(name, stored, fitted);
            }
        }
    }

    private NewRows rowsOf(TableSchema schema) {
        return new NewRows(context, new Table.Stored(create.table().name(), 0, schema));
    }

    private String save(String name, TableSchema schema, NewRows rows) {
        if (!context.isInBlock() && context.session().transaction().commitsAtomically() && rows.count() > 0) {
            commitWithTable(name, schema, rows);
            return "SELECT " + rows.count();
        }
        long toldId = new Definitions(context).create(name, schema, Map.of(), false);
        long id = toldId != 0 ? toldId : context.held().idByName(context.confirmedCatalog(), name, schema);
        return create.withData()
                ? "SELECT " + rows.writeTo(new Table.Stored(create.table().name(), id, schema))
                : "CREATE TABLE AS";
    }

    private void commitWithTable(String name, TableSchema schema, NewRows rows) {
        context.markUnrepeatable();
        try (var hidden = new HiddenTables(context)) {
            context.session().temporaries().add(name, () -> {
                HiddenTables.Hidden table = hidden.create(ControlClient.creation(name, schema, List.of(), List.of()));
                DefinitionsCommit.decide(
                        context,
                        BlockChange.newBuilder()
                                .addSteps(DefinitionsCommit.naming(table, name))
                                .build(),
                        home -> rows.commitTo(new Table.Stored(name, table.id(), schema), home));
            });
        }
    }

    private List<SavedColumn> columns() {
        List<Table.Field> fields =
                ResultColumns.of(query.relation(), context.services().cluster().catalog());
        if (create.columns().size() > fields.size()) {
            throw Errors.syntax("too many column names were specified");
        }
        List<SavedColumn> columns = new ArrayList<>();
        for (Table.Field field : fields) {
            columns.add(new SavedColumn(
                    Iterables.get(create.columns(), columns.size(), field.name()),
                    field,
                    collations.get(columns.size())));
        }
        return columns;
    }

    private static TableSchema schemaOf(List<SavedColumn> columns, Function<SavedColumn, Column> form) {
        return TableSchema.of(Trees.append(columns.stream().map(form).toList(), Column.ROW_ID), Column.ROW_ID.name());
    }

    /** With a place for the hidden key. */
    private static List<@Nullable Object> converted(
            List<SavedColumn> columns,
            List<@Nullable Object> row,
            BiFunction<SavedColumn, @Nullable Object, @Nullable Object> form) {
        @Nullable Object[] values = new Object[columns.size() + 1];
        for (int i = 0; i < columns.size(); i++) {
            values[i] = form.apply(columns.get(i), row.get(i));
        }
        return Arrays.asList(values);
    }
}
