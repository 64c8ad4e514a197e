package io.minitable.gateway.catalog;

import com.google.common.collect.Streams;
import io.minitable.control.state.Ownership;
import io.minitable.core.Collation;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.TableSchema;
import io.minitable.gateway.admin.TableOptions;
import io.minitable.gateway.login.Users;
import io.minitable.gateway.statement.Schema;
import io.minitable.gateway.statement.TableOids;
import io.minitable.gateway.statement.TemporaryTables;
import io.minitable.protocol.Owner;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.parse.Keywords;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user's table or view, or a system table, as the catalogs list it.
 *
 * @param key the positions of the primary key's columns; none for a view, a system table or a table that was made without one
 * @param options each as {@code name=value}
 * @param viewSql the query of a user's view
 */
record Listed(
        long oid,
        Schema schema,
        String name,
        List<Attribute> attributes,
        List<Integer> key,
        List<String> options,
        @Nullable String viewSql,
        String owner) {
    private static final long FIRST_SYSTEM_OID = 12_000;

    /**
     * One column.
     *
     * @param number its position, from 1
     * @param defaultSql its default as an expression, or what generates it
     */
    record Attribute(
            short number,
            String name,
            PgType type,
            @Nullable ColumnType stored,
            boolean notNull,
            @Nullable String defaultSql,
            boolean isGenerated,
            Collation collation) {
        int modifier() {
            return stored == null ? -1 : PgType.modifier(stored);
        }
    }

    static List<Listed> all(Catalog catalog, TemporaryTables.OfSession temporaries) {
        List<Listed> all = new ArrayList<>();
        SystemTables.ALL.forEach(table -> all.add(of(FIRST_SYSTEM_OID + all.size(), table)));
        for (Catalog.Table table : catalog.tables()) {
            if (TemporaryName.is(table.name())) {
                temporaries.nameOf(table.name()).ifPresent(name -> all.add(of(table, Schema.PG_TEMP, name, catalog)));
            } else {
                all.add(of(table, Schema.PUBLIC, table.name(), catalog));
            }
        }
        for (ViewDescriptor view : catalog.views().all()) {
            if (TemporaryName.is(view.getName())) {
                temporaries.nameOf(view.getName()).ifPresent(name -> all.add(of(view, Schema.PG_TEMP, name, catalog)));
            } else if (!view.hasFunction()) {
                all.add(of(view, Schema.PUBLIC, view.getName(), catalog));
            }
        }
        return all;
    }

    private static Listed of(long oid, SystemTable table) {
        List<Attribute> attributes = new ArrayList<>();
        for (Table.Field field : table.columns()) {
            attributes.add(new Attribute(
                    (short) (attributes.size() + 1),
                    field.name(),
                    field.type().kind(),
                    null,
                    false,
                    null,
                    false,
                    Collation.DEFAULT));
        }
        return new Listed(
                oid,
                Schema.named(table.name().schema()).orElseThrow(),
                table.name().name(),
                attributes,
                List.of(),
                List.of(),
                null,
                Users.BUILT_IN);
    }

    /** What an admin made, or a user who has been dropped, is shown as the built-in admin's. */
    static String nameOf(Owner owner, Catalog catalog) {
        return Users.find(catalog, owner.getName())
                .map(Ownership::ownerFor)
                .filter(owner::equals)
                .map(Owner::getName)
                .orElse(Users.BUILT_IN);
    }

    private static Listed of(Catalog.Table table, Schema schema, String name, Catalog catalog) {
        List<Attribute> attributes = new ArrayList<>();
        List<Integer> visible = table.schema().visibleColumns();
        for (int position : visible) {
            Column column = table.schema().columns().get(position);
            attributes.add(new Attribute(
                    (short) (position + 1),
                    column.name(),
                    PgType.of(column.type()),
                    column.type(),
                    column.notNull(),
                    column.generation() == null ? Defaults.sqlOf(column) : sqlOf(column.generation(), table.schema()),
                    column.isGenerated(),
                    column.collation()));
        }
        return new Listed(
                TableOids.of(table),
                schema,
                name,
                attributes,
                table.schema().hasHiddenKey()
                        ? List.of()
                        : table.schema().keyColumns().stream()
                                .map(visible::indexOf)
                                .toList(),
                TableOptions.of(table.schema()).entrySet().stream()
                        .map(option -> option.getKey() + "=" + option.getValue())
                        .toList(),
                null,
                nameOf(table.descriptor().getOwner(), catalog));
    }

    /** With the names that the key's columns have now. */
    private static String sqlOf(Generation generation, TableSchema schema) {
        Map<String, String> renamed = new HashMap<>();
        Streams.forEachPair(generation.keyNames().stream(), schema.keyNames().stream(), (was, now) -> {
            if (!was.equals(now)) {
                renamed.put(was, quote(now));
            }
        });
        return Parser.replaceNames(generation.sql(), renamed);
    }

    private static Listed of(ViewDescriptor view, Schema schema, String name, Catalog catalog) {
        List<Attribute> attributes = new ArrayList<>();
        for (ViewDescriptor.Column column : view.getColumnsList()) {
            attributes.add(new Attribute(
                    (short) (attributes.size() + 1),
                    column.getName(),
                    PgType.ofOid(column.getTypeOid()).orElseThrow(),
                    null,
                    false,
                    null,
                    false,
                    Collation.DEFAULT));
        }
        String renames = view.getSourcesList().stream()
                .flatMap(source -> renames(source, catalog))
                .distinct()
                .map(rename -> "-- " + rename.replaceAll("\\R", " ") + "\n")
                .collect(Collectors.joining());
        return new Listed(
                TableOids.of(view),
                schema,
                name,
                attributes,
                List.of(),
                List.of(),
                renames + view.getSql() + ";",
                nameOf(view.getOwner(), catalog));
    }

    /** A view's text stays as it was written, so its reader is told which of its names have changed. */
    private static Stream<String> renames(ViewDescriptor.Source source, Catalog catalog) {
        Map<String, String> now = new LinkedHashMap<>();
        now.put(
                source.getWrittenName().replaceFirst("^(public|pg_temp)[.]", ""),
                TemporaryName.parse(source.getName()).map(TemporaryName::name).orElse(source.getName()));
        catalog.table(source.getName())
                .ifPresent(table -> source.getReadColumnsList()
                        .forEach(position -> now.put(
                                source.getName() + "." + source.getColumns(position),
                                source.getName() + "."
                                        + table.schema().columns().get(position).name())));
        return now.entrySet().stream()
                .filter(name -> !name.getKey().equals(name.getValue()))
                .map(name -> name.getKey() + " is now called " + name.getValue());
    }

    static String quote(String identifier) {
        return Keywords.quotedIfNeeded(identifier);
    }

    boolean isStored() {
        return (schema == Schema.PUBLIC || schema == Schema.PG_TEMP) && viewSql == null;
    }

    boolean hasKey() {
        return !key.isEmpty();
    }

    long indexOid() {
        return oid + 1;
    }

    long constraintOid() {
        return oid + 2;
    }

    /** That of both the index and the constraint. */
    String keyName() {
        return name + "_pkey";
    }

    List<Attribute> keyAttributes() {
        return key.stream().map(attributes::get).toList();
    }

    List<Short> keyNumbers() {
        return keyAttributes().stream().map(Attribute::number).toList();
    }

    String keyDefinition() {
        return "PRIMARY KEY " + keyList();
    }

    String indexDefinition() {
        return "CREATE UNIQUE INDEX " + quote(keyName()) + " ON public." + quote(name) + " USING btree " + keyList();
    }

    private String keyList() {
        return keyAttributes().stream().map(column -> quote(column.name())).collect(Collectors.joining(", ", "(", ")"));
    }
}
