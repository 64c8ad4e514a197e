package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.value.PgType;
import io.minitable.sql.value.TextValues;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** CREATE, ALTER, DROP and TRUNCATE. */
public final class Definitions {
    private static final String TABLET_SPLITS = "tablet_splits";
    private static final String SHARD_SPLITS = "shard_splits";

    private final StatementContext context;
    private final ControlClient controllers;

    private Definitions(StatementContext context) {
        this.context = context;
        this.controllers = context.services().controllers().commands();
    }

    public static Plan plan(Statement.Definition definition, StatementContext context) {
        Definitions tables = new Definitions(context);
        Roles roles = new Roles(context);
        return switch (definition) {
            case Statement.CreateTable create -> tables.command("CREATE TABLE", () -> tables.create(create));
            case Statement.DropTable drop -> tables.command("DROP TABLE", () -> tables.drop(drop));
            case Statement.Truncate truncate -> tables.command("TRUNCATE TABLE", () -> tables.truncate(truncate));
            case Statement.AddColumn add -> tables.command("ALTER TABLE", () -> tables.addColumn(add));
            case Statement.CreateRole create -> tables.command("CREATE ROLE", () -> roles.create(create));
            case Statement.AlterRole alter -> Plan.command("ALTER ROLE", () -> roles.alter(alter));
            case Statement.DropRole drop -> tables.command("DROP ROLE", () -> roles.drop(drop));
            case Statement.GrantRole grant ->
                tables.command(grant.revoke() ? "REVOKE ROLE" : "GRANT ROLE", () -> roles.grant(grant));
        };
    }

    private Plan command(String tag, Runnable action) {
        return Plan.command(tag, () -> {
            context.session().requireMayChange(Privilege.ADMIN, tag);
            action.run();
        });
    }

    private void create(Statement.CreateTable create) {
        String name = StatementContext.userTable(create.table());
        TableSchema schema = TableSchema.of(
                create.columns().stream().map(this::column).toList(),
                create.primaryKey().toArray(String[]::new));
        Map<String, List<Key>> splits = new HashMap<>();
        create.options().forEach(option -> splits.put(option.name(), splitKeys(option, schema)));
        context.awaitChange(
                controllers.createTable(
                        name,
                        schema,
                        splits.getOrDefault(TABLET_SPLITS, List.of()),
                        splits.getOrDefault(SHARD_SPLITS, List.of())),
                SqlState.DUPLICATE_TABLE,
                create.ifNotExists());
    }

    /** The option's value is an array of values of the key's first column. */
    private List<Key> splitKeys(Statement.TableOption option, TableSchema schema) {
        if (!List.of(TABLET_SPLITS, SHARD_SPLITS).contains(option.name())) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "unrecognized parameter \"" + option.name() + "\"",
                    "A table takes " + TABLET_SPLITS + " and " + SHARD_SPLITS + ".");
        }
        PgType type = PgType.of(schema.keyTypes().getFirst()).array();
        List<?> values = (List<?>) TextValues.parse(
                type, option.value(), context.session().settings().zone());
        return values.stream()
                .map(value -> schema.keyPrefix(Collections.singletonList(value)))
                .toList();
    }

    private void drop(Statement.DropTable drop) {
        for (String name : names(drop.tables(), !drop.ifExists())) {
            context.awaitChange(controllers.dropTable(name), SqlState.UNDEFINED_TABLE, drop.ifExists());
        }
    }

    private void truncate(Statement.Truncate truncate) {
        names(truncate.tables(), true).forEach(name -> context.awaitChange(controllers.truncateTable(name)));
    }

    /** A mistake in the last name must not be found after the first table is gone. */
    private List<String> names(List<Name> tables, boolean mustExist) {
        List<String> names =
                tables.stream().map(StatementContext::userTable).distinct().toList();
        if (mustExist && names.size() > 1) {
            names.forEach(context.newestCatalog()::requireTable);
        }
        return names;
    }

    private void addColumn(Statement.AddColumn add) {
        String table = StatementContext.userTable(add.table());
        Column column = column(add.column());
        if (column.notNull() && column.defaultValue() == null) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a new NOT NULL column needs a DEFAULT, for the rows that exist");
        }
        if (add.ifTableExists() && context.confirmedCatalog().table(table).isEmpty()) {
            context.session().notice("relation \"" + table + "\" does not exist, skipping");
            return;
        }
        context.awaitChange(controllers.addColumn(table, column), SqlState.DUPLICATE_COLUMN, add.ifNotExists());
    }

    private Column column(Statement.ColumnDefinition definition) {
        ColumnType type = Binder.columnType(definition.type());
        Expression fallback = definition.defaultValue();
        if (fallback == null) {
            return new Column(definition.name(), type, definition.notNull(), null);
        }
        if (!isConstant(fallback)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "the DEFAULT of column \"" + definition.name() + "\" must be a constant",
                    "Give a value such as now() in each INSERT.");
        }
        BoundQuery value = context.bindValues(List.of(fallback), List.of(PgType.of(type)), Parameters.NONE);
        return new Column(
                definition.name(),
                type,
                definition.notNull(),
                context.values(value).getFirst());
    }

    /** Judged as written, since binding turns {@code now()} into a constant too. */
    private static boolean isConstant(Expression expression) {
        return switch (expression) {
            case Expression.Literal _ -> true;
            case Expression.Cast cast -> isConstant(cast.value());
            case Expression.Operator operator -> operator.operands().stream().allMatch(Definitions::isConstant);
            default -> false;
        };
    }
}
