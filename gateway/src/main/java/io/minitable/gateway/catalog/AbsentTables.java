package io.minitable.gateway.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Name;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;

/** The system tables that are always empty. */
final class AbsentTables {
    static final List<SystemTable> TABLES = load();

    private AbsentTables() {}

    private static List<SystemTable> load() {
        Properties columns = new Properties();
        try (Reader text = Resources.asCharSource(
                        Resources.getResource(AbsentTables.class, "absent-tables.properties"), UTF_8)
                .openStream()) {
            columns.load(text);
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
        return columns.stringPropertyNames().stream()
                .sorted()
                .map(table -> empty(Parser.parseName(table), columns.getProperty(table)))
                .toList();
    }

    private static SystemTable empty(Name name, String columns) {
        return SystemTable.of(Objects.requireNonNull(name.schema()), name.name(), columns, view -> List.of());
    }
}
