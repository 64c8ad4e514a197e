package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.ArrayText;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Schema;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.TemporaryTables;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.CreateView;
import io.minitable.protocol.DropViews;
import io.minitable.protocol.Rename;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.cluster.Views;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.bind.ViewBinder;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Statement;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER, DROP and TRUNCATE. */
public final class Definitions {
    private static final String TABLET_SPLITS = "tablet_splits";
    private static final String SHARD_SPLITS = "shard_splits";

    private final StatementContext context;
    private final Rights rights;
    private final ControlClient controllers;

    Definitions(StatementContext context) {
        this.context = context;
        this.rights = new Rights(context);
        this.controllers = rights.controllers();
    }

    public static Plan plan(Statement.Definition definition, Parameters parameters, StatementContext context) {
        Definitions tables = new Definitions(context);
        Roles roles = new Roles(context);
        return switch (definition) {
            case Statement.CreateTable create -> tables.holdable("CREATE TABLE", () -> tables.create(create));
            case Statement.CreateTableAs create -> SavedQuery.plan(create, parameters, context);
            case Statement.DropTable drop -> tables.locking("DROP TABLE", drop.tables(), () -> tables.drop(drop));
            case Statement.Truncate truncate ->
                tables.locking("TRUNCATE TABLE", truncate.tables(), () -> tables.truncate(truncate));
            case Statement.AlterTable alter -> {
                Runnable action = () -> context.tableInCatalog(alter.table(), alter.ifExists())
                        .ifPresent(name -> tables.alter(alter, name));
                yield tables.locking("ALTER TABLE", List.of(alter.table()), action);
            }
            case Statement.Rename rename ->
                tables.locking(
                        rename.viewOnly() ? "ALTER VIEW" : "ALTER TABLE",
                        List.of(rename.relation()),
                        () -> context.tableInCatalog(rename.relation(), rename.ifExists())
                                .ifPresent(name -> tables.rename(rename, name)));
            case Statement.CreateView create -> tables.holdable("CREATE VIEW", () -> tables.createView(create));
            case Statement.DropView drop -> tables.holdable("DROP VIEW", () -> tables.dropViews(drop));
            case Statement.CreateFunction create ->
                tables.command("CREATE FUNCTION", () -> new Functions(context).create(create));
            case Statement.DropFunction drop ->
                tables.command("DROP FUNCTION", () -> new Functions(context).drop(drop));
            case Statement.CreateRole create -> tables.ofAdmin("CREATE ROLE", () -> roles.create(create));
            case Statement.AlterRole alter -> Plan.command("ALTER ROLE", () -> roles.alter(alter));
            case Statement.SetRoleSetting set -> tables.ofAdmin("ALTER ROLE", () -> roles.set(set));
            case Statement.AlterSystem alter ->
                tables.ofAdmin("ALTER SYSTEM", () -> SystemSettings.alter(alter, context));
            case Statement.DropRole drop -> tables.ofAdmin("DROP ROLE", () -> roles.drop(drop));
            case Statement.GrantRole grant ->
                tables.ofAdmin(grant.revoke() ? "REVOKE ROLE" : "GRANT ROLE", () -> roles.grant(grant));
            case Statement.GrantCreate grant ->
                tables.ofAdmin(grant.revoke() ? "REVOKE" : "GRANT", () -> roles.grant(grant));
        };
    }

    private Plan ofAdmin(String tag, Runnable action) {
        return command(tag, Privilege.ADMIN, action);
    }

    private Plan command(String tag, Runnable action) {
        return command(tag, rights.used(), action);
    }

    private Plan command(String tag, Privilege needed, Runnable action) {
        return Plan.command(tag, () -> {
            context.session().requireMayChange(needed, tag);
            action.run();
        });
    }

    private Plan locking(String tag, List<Name> relations, Runnable action) {
        return holdable(tag, () -> TableLocks.runLocked(context, relations, action));
    }

    private Plan holdable(String tag, Runnable action) {
        return Plan.command(tag, () -> {
            context.session().requireMayWrite(rights.used(), tag);
            action.run();
        });
    }

    private void create(Statement.CreateTable create) {
        String name = context.tableToCreate(create.table());
        rights.requireMayCreate(name);
        if (create.options().stream().anyMatch(Definitions::isSplits)) {
            context.session().require(Privilege.ADMIN, "a table with splits");
        }
        TableSchema schema = TableOptions.set(
                schemaOf(create),
                create.options().stream().filter(option -> !isSplits(option)).toList());
        Map<String, List<Key>> splits = new HashMap<>();
        create.options().stream()
                .filter(Definitions::isSplits)
                .forEach(option -> splits.put(option.name(), splitKeys(option, schema)));
        long _ = create(name, schema, splits, create.ifNotExists());
    }

    /** Returns the new table's id, or 0 if it is only held, or was skipped. */
    long create(String name, TableSchema schema, Map<String, List<Key>> splits, boolean ifNotExists) {
        CreateTable creation = ControlClient.creation(
                name,
                schema,
                splits.getOrDefault(TABLET_SPLITS, List.of()),
                splits.getOrDefault(SHARD_SPLITS, List.of()));
        var id = new AtomicLong();
        if (context.isInBlock()) {
            new BlockCommands(context).create(creation, ifNotExists);
        } else {
            context.session()
                    .temporaries()
                    .add(
                            name,
                            () -> context.awaitChange(
                                    controllers.tellingIds(id::set).createTable(creation),
                                    SqlState.DUPLICATE_TABLE,
                                    ifNotExists));
        }
        return id.get();
    }

    private TableSchema schemaOf(Statement.CreateTable create) {
        List<String> key = create.primaryKey().isEmpty() ? List.of(Column.ROW_ID.name()) : create.primaryKey();
        List<Column> columns = create.columns().stream()
                .map(column -> new ColumnChanges(context).column(column, key))
                .toList();
        TableSchema schema = TableSchema.of(
                create.primaryKey().isEmpty() ? Trees.append(columns, Column.ROW_ID) : columns,
                key.toArray(String[]::new));
        schema.generatedColumns()
                .forEach(position -> GeneratedColumns.requireComputable(
                        schema, position, context.namespace().clusterVersion()));
        return schema;
    }

    private static boolean isSplits(Statement.TableOption option) {
        return List.of(TABLET_SPLITS, SHARD_SPLITS).contains(option.name());
    }

    /** The option's value is an array of values of the key's first column. */
    private List<Key> splitKeys(Statement.TableOption option, TableSchema schema) {
        List<PgType> types = schema.keyTypes().stream().map(PgType::of).toList();
        ZoneId zone = context.session().settings().zone();
        List<Key> keys = new ArrayList<>();
        for (List<@Nullable String> texts : ArrayText.parseLists(option.value())) {
            List<@Nullable Object> values = new ArrayList<>(texts);
            for (int column = 0; column < Math.min(texts.size(), types.size()); column++) {
                String text = texts.get(column);
                values.set(column, text == null ? null : TextValues.parse(types.get(column), text, zone));
            }
            keys.add(schema.keyPrefix(values));
        }
        return keys;
    }

    private void drop(Statement.DropTable drop) {
        List<String> named = tables(drop.tables(), !drop.ifExists());
        List<String> names = drop.cascade() ? withHistoriesFirst(named) : named;
        FormerViews.recordLiterals(context, names);
        Catalog before = context.isInBlock()
                ? context.confirmedCatalog()
                : drop.cascade() || names.size() > 1 ? context.newestCatalog() : Catalog.EMPTY;
        if (!drop.cascade()) {
            names.forEach(
                    name -> Views.requireUnread("table " + name, before.views().readersOf(name)));
        } else if (names.size() > 1 || context.isInBlock()) {
            before.views().withReaders(names).forEach(rights::requireOwned);
        }
        if (context.isInBlock()) {
            names.forEach(name -> new BlockCommands(context).drop(name, drop.ifExists(), drop.cascade()));
        } else if (erasesTogether(names)) {
            new Erasures(context, names).drop(drop.ifExists(), drop.cascade());
        } else {
            for (String name : names) {
                context.awaitChange(
                        drop.cascade() ? controllers.dropTableAndViews(name) : controllers.dropTable(name),
                        SqlState.UNDEFINED_TABLE,
                        drop.ifExists());
                context.session().temporaries().remove(name);
            }
        }
        names.stream()
                .filter(name -> !named.contains(name))
                .forEach(name -> context.session().notice("drop cascades to history " + name));
        noteCascade(before.views().withReaders(names), names);
    }

    private List<String> withHistoriesFirst(List<String> names) {
        Catalog catalog = context.newestCatalog();
        Stream<String> histories = names.stream()
                .flatMap(name -> catalog.historyOf(name).stream())
                .map(history -> rights.requireOwned(history.name()));
        return Stream.concat(histories, names.stream()).distinct().toList();
    }

    private void truncate(Statement.Truncate truncate) {
        List<String> names = tables(truncate.tables(), true);
        if (context.isInBlock() || context.session().transaction().holdsNextTruncation()) {
            names.forEach(name -> new BlockCommands(context).truncate(name));
        } else if (erasesTogether(names)) {
            new Erasures(context, names).truncate();
        } else {
            names.forEach(name -> context.awaitChange(controllers.truncateTable(name)));
        }
    }

    private boolean erasesTogether(List<String> names) {
        return names.size() > 1 && context.session().transaction().commitsAtomically();
    }

    private List<String> names(List<Name> relations, boolean mustExist) {
        return relations.stream()
                .flatMap(relation -> context.tableInCatalog(relation, !mustExist).stream())
                .map(rights::requireOwned)
                .distinct()
                .toList();
    }

    /** A mistake in the last name must not be found after the first table is gone. */
    private List<String> tables(List<Name> tables, boolean mustExist) {
        List<String> names = names(tables, mustExist);
        if (names.size() > 1) {
            Catalog catalog = context.newestCatalog();
            names.stream()
                    .filter(name -> mustExist || catalog.hasRelation(name))
                    .forEach(catalog::requireTable);
        }
        return names;
    }

    /** The actions take effect together. If the table changes meanwhile, the statement starts over. */
    private void alter(Statement.AlterTable alter, String inCatalog) {
        String name = rights.requireOwned(inCatalog);
        Catalog catalog = context.confirmedCatalog();
        if (alter.ifExists() && skipsMissing(catalog, name)) {
            return;
        }
        Catalog.Table table = catalog.requireTable(name).requireNoHistory();
        TableSchema schema = table.schema();
        context.repeatOnlyIn(later -> later.table(name).stream()
                .allMatch(named ->
                        named.descriptor().getOrdinal() == table.descriptor().getOrdinal()));
        if (alter.alterations().size() == 1
                && alter.alterations().getFirst() instanceof Statement.AddPrimaryKey(List<String> key)) {
            new AddedKey(context, table, key).add();
            return;
        }

        var changes = new ColumnChanges(context);
        List<Integer> cascading = new ArrayList<>();
        List<String> readers = new ArrayList<>();
        for (Statement.Alteration alteration : alter.alterations()) {
            if (alteration instanceof Statement.DropColumn drop && drop.cascade() && schema.hasColumn(drop.column())) {
                cascading.add(schema.positionOf(drop.column()));
                readers.addAll(catalog.views().readersOf(name, cascading.getLast()));
            }
            schema = changes.apply(schema, alteration);
        }
        if (context.isInBlock()) {
            catalog.views().withReaders(readers).forEach(rights::requireOwned);
            new BlockCommands(context).alter(table, changes.finish(schema), cascading);
        } else {
            new OldKeys(context, table, changes.finish(schema))
                    .checkAndAlter(controllers, context.held().locks(), cascading);
        }
        noteCascade(catalog.views().withReaders(readers), List.of());
    }

    private void rename(Statement.Rename rename, String inCatalog) {
        String name = rights.requireOwned(inCatalog);
        FormerViews.recordLiterals(context, List.of(name));
        Catalog catalog = context.confirmedCatalog();
        if (rename.viewOnly() && catalog.table(name).isPresent()) {
            throw SqlState.WRONG_OBJECT_TYPE.error("\"" + name + "\" is not a view");
        } else if (!rename.ifExists() || !skipsMissing(catalog, name)) {
            String newName = context.tableToCreate(
                    new Name(TemporaryName.is(name) ? Name.TEMPORARY : Schema.PUBLIC.sqlName(), rename.newName()));
            CatalogChange.Builder change = CatalogChange.newBuilder()
                    .setRename(Rename.newBuilder().setName(name).setNewName(newName));
            if (context.isInBlock()) {
                rights.requireMayCreate(newName);
                make(change);
            } else {
                context.session().temporaries().add(newName, () -> make(change));
                context.session().temporaries().remove(name);
            }
        }
    }

    private void createView(Statement.CreateView create) {
        Name written = context.session().searchPath().toCreate(create.view());
        String name = context.tableToCreate(written);
        rights.requireMayCreate(name);

        ViewDescriptor.Builder view =
                ViewBinder.bind(create, context.namespace()).toBuilder().setName(name);
        for (ViewDescriptor.Source.Builder source : view.getSourcesBuilderList()) {
            temporaryMeantBy(source).ifPresent(temporary -> {
                if (!TemporaryName.is(name)) {
                    throw Errors.unsupported(
                            "a lasting view over the temporary relation \"" + source.getName() + "\"",
                            "Use CREATE TEMP VIEW.");
                }
                source.setName(temporary);
            });
        }
        if (create.replace() && context.isInBlock()) {
            var _ = rights.requireOwned(name);
        }
        makeNamed(
                name,
                CatalogChange.newBuilder()
                        .setCreateView(CreateView.newBuilder().setView(view).setReplace(create.replace())));
    }

    /** What the catalog calls a view's source, if that is temporary. */
    private Optional<String> temporaryMeantBy(ViewDescriptor.SourceOrBuilder source) {
        if (source.getWrittenName().equals(Name.TEMPORARY + "." + source.getName())) {
            return context.findInCatalog(new Name(Name.TEMPORARY, source.getName()));
        } else if (TemporaryName.is(source.getName())) {
            return Optional.of(source.getName());
        }
        return source.getWrittenName().equals(source.getName())
                ? context.findInCatalog(Name.of(source.getName())).filter(TemporaryName::is)
                : Optional.empty();
    }

    /** As {@link #make}, for a change that gives a name to a relation. */
    private void makeNamed(String name, CatalogChange.Builder change) {
        if (context.isInBlock()) {
            make(change);
        } else {
            context.session().temporaries().add(name, () -> make(change));
        }
    }

    private void dropViews(Statement.DropView drop) {
        Catalog catalog = context.confirmedCatalog();
        List<String> names = names(drop.views(), !drop.ifExists()).stream()
                .filter(name -> !drop.ifExists() || !skipsMissing(catalog, name))
                .toList();
        FormerViews.recordLiterals(context, names);
        make(CatalogChange.newBuilder()
                .setDropViews(DropViews.newBuilder().addAllNames(names).setCascade(drop.cascade())));
        noteCascade(catalog.views().withReaders(names), names);
    }

    /** Has the controllers make the change, or holds it until the block's commit. */
    private void make(CatalogChange.Builder change) {
        if (context.isInBlock()) {
            new BlockCommands(context).hold(change);
        } else {
            context.awaitChange(controllers.change(change));
        }
    }

    private boolean skipsMissing(Catalog catalog, String name) {
        boolean missing = !catalog.hasRelation(name);
        if (missing) {
            context.session().notice("relation \"" + name + "\" does not exist, skipping");
        }
        return missing;
    }

    private void noteCascade(Set<String> dropped, List<String> named) {
        TemporaryTables.OfSession temporaries = context.session().temporaries();
        for (String relation : dropped) {
            if (!named.contains(relation)) {
                context.session()
                        .notice("drop cascades to view "
                                + temporaries.nameOf(relation).orElse(relation));
            }
            if (!context.isInBlock() && temporaries.nameOf(relation).isPresent()) {
                temporaries.remove(relation);
            }
        }
    }
}
