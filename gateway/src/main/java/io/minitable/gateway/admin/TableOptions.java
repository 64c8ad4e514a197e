package io.minitable.gateway.admin;

import io.minitable.core.Column;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.sql.parse.Keywords;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What {@code WITH (...)} and {@code ALTER TABLE ... SET (...)} say of a table: its expiry, and its unsampled columns. */
public final class TableOptions {

    private static final String UNSAMPLED = "unsampled";

    /** PostgreSQL's programs set it. Rows here lie in no pages, so it changes nothing. */
    private static final String FILL_FACTOR = "fillfactor";

    private TableOptions() {}

    /** The table's options by name, as {@code WITH} would take them. */
    public static Map<String, String> of(TableSchema schema) {
        Map<String, String> options = ExpiryOptions.of(schema);
        String unsampled = schema.columns().stream()
                .filter(column -> column.unsampled() && !column.dropped())
                .map(column -> Keywords.quotedIfNeeded(column.name()))
                .collect(Collectors.joining(", "));
        if (!unsampled.isEmpty()) {
            options.put(UNSAMPLED, unsampled);
        }
        return options;
    }

    /** Options that are not given keep their values. */
    static TableSchema set(TableSchema schema, List<Statement.TableOption> given) {
        Map<String, String> options = new LinkedHashMap<>();
        for (Statement.TableOption option : given) {
            if (options.put(known(option.name()), option.value()) != null) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(
                        "parameter \"" + option.name() + "\" specified more than once");
            }
        }

        String unsampled = options.get(UNSAMPLED);
        options.keySet().retainAll(ExpiryOptions.NAMES);
        return ExpiryOptions.set(
                unsampled == null
                        ? schema
                        : withUnsampled(schema, unsampled.isBlank() ? List.of() : Parser.parseColumnNames(unsampled)),
                options);
    }

    static TableSchema reset(TableSchema schema, List<String> names) {
        names.forEach(TableOptions::known);
        return ExpiryOptions.reset(names.contains(UNSAMPLED) ? withUnsampled(schema, List.of()) : schema, names);
    }

    private static String known(String name) {
        if (!ExpiryOptions.NAMES.contains(name) && !name.equals(UNSAMPLED) && !name.equals(FILL_FACTOR)) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "unrecognized parameter \"" + name + "\"",
                    "A table takes unsampled, ttl_column, ttl and ttl_every, and when it is created also tablet_splits and shard_splits.");
        }
        return name;
    }

    /** A dropped column stays as it was, so that no shard is built anew for it. */
    private static TableSchema withUnsampled(TableSchema schema, List<String> names) {
        List<Integer> positions = names.stream().map(schema::positionOf).toList();
        List<Column> columns = new ArrayList<>(schema.columns());
        for (int position : schema.liveColumns()) {
            columns.set(position, columns.get(position).withUnsampled(positions.contains(position)));
        }
        return new TableSchema(columns, schema.keyColumns(), schema.expiry().orElse(null));
    }
}
