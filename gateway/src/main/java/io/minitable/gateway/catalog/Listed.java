package io.minitable.gateway.catalog;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.gateway.statement.TableOids;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.parse.Keywords;
import io.minitable.sql.tree.Table;
import io.minitable.sql.value.PgType;
import io.minitable.sql.value.TextValues;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A user's table or a system table, as the catalogs list it.
 *
 * @param key the positions of the primary key's columns; none for a system table
 */
record Listed(long oid, Schema schema, String name, List<Attribute> attributes, List<Integer> key) {
    private static final long FIRST_SYSTEM_OID = 12_000;

    /**
     * One column.
     *
     * @param number its position, from 1
     * @param defaultSql its default as an expression
     */
    record Attribute(
            short number,
            String name,
            PgType type,
            @Nullable ColumnType stored,
            boolean notNull,
            @Nullable String defaultSql) {
        int modifier() {
            return stored == null ? -1 : PgType.modifier(stored);
        }
    }

    static List<Listed> all(Catalog catalog) {
        List<Listed> all = new ArrayList<>();
        SystemTables.ALL.forEach(table -> all.add(of(FIRST_SYSTEM_OID + all.size(), table)));
        catalog.tables().forEach(table -> all.add(of(table)));
        return all;
    }

    private static Listed of(long oid, SystemTable table) {
        List<Attribute> attributes = new ArrayList<>();
        for (Table.Field field : table.columns()) {
            attributes.add(new Attribute(
                    (short) (attributes.size() + 1), field.name(), field.type().kind(), null, false, null));
        }
        return new Listed(
                oid,
                Schema.named(table.name().schema()).orElseThrow(),
                table.name().name(),
                attributes,
                List.of());
    }

    private static Listed of(Catalog.Table table) {
        List<Attribute> attributes = new ArrayList<>();
        for (Column column : table.schema().columns()) {
            attributes.add(new Attribute(
                    (short) (attributes.size() + 1),
                    column.name(),
                    PgType.of(column.type()),
                    column.type(),
                    column.notNull(),
                    defaultSql(column)));
        }
        return new Listed(
                TableOids.of(table),
                Schema.PUBLIC,
                table.name(),
                attributes,
                table.schema().keyColumns());
    }

    private static @Nullable String defaultSql(Column column) {
        Object value = column.defaultValue();
        if (value == null || value instanceof Boolean) {
            return Objects.toString(value, null);
        }
        PgType type = PgType.of(column.type());
        String text = TextValues.format(type, value, ZoneOffset.UTC);
        return value instanceof Number && text.matches("[0-9.]+")
                ? text
                : "'" + text.replace("'", "''") + "'::" + type.sqlName();
    }

    static String quote(String identifier) {
        return identifier.matches("[a-z_][a-z0-9_]*") && !Keywords.isReserved(identifier)
                ? identifier
                : '"' + identifier.replace("\"", "\"\"") + '"';
    }

    boolean isStored() {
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
