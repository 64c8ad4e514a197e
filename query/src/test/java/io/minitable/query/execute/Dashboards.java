package io.minitable.query.execute;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterators;
import io.minitable.core.Column;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A folder of the benchmark's dashboards, on small tables in memory. */
record Dashboards(Path folder) {
    private static final int ROWS_A_DIMENSION_ROW = 400;
    static final List<String> DIMENSIONS =
            List.of("domains", "merchants", "titles", "drivers", "cities", "accounts", "endpoints");
    private static final Duration WINDOW = Duration.ofDays(30);

    static Dashboards named(String name) {
        return new Dashboards(Path.of("..", "bench", name));
    }

    LocalTables load(Path directory, int largeRows) throws IOException {
        var tables = new LocalTables(directory);
        Map<String, String> generators = statements("generate.sql", "INSERT INTO (\\w+)\\s*(?:\\([\\w\\s,]+\\))?(.*?)");
        statements("schema.sql", "CREATE TABLE (\\w+)(.*?)").forEach((name, definition) -> {
            var table = (Statement.CreateTable)
                    Parser.parse("CREATE TABLE " + name + definition).getFirst();
            List<Column> columns = table.columns().stream()
                    .map(column -> Column.of(column.name(), Binder.columnType(column.type())))
                    .toList();
            int rows = DIMENSIONS.contains(name) ? largeRows / ROWS_A_DIMENSION_ROW : largeRows;
            String query = "SELECT %s FROM (%s\n) AS generated (%s)"
                    .formatted(
                            columns.stream()
                                    .map(column -> "CAST(%s AS %s)".formatted(column.name(), column.type()))
                                    .collect(Collectors.joining(", ")),
                            fill(generators.get(name), hole -> hole.equals("first") ? "1" : String.valueOf(rows)),
                            columns.stream().map(Column::name).collect(Collectors.joining(", ")));
            tables.create(
                    name,
                    TableSchema.of(columns, table.primaryKey().toArray(String[]::new)),
                    !DIMENSIONS.contains(name),
                    tables.unsplit(query).stream());
        });
        return tables;
    }

    /** The panels by name, each with the first value of every filter. */
    Map<String, String> panels() throws IOException {
        return panels(Duration.ZERO);
    }

    /** The same, when the clock is so far past the last row. */
    Map<String, String> panels(Duration elapsed) throws IOException {
        return panels(elapsed, 0);
    }

    /** The same with the value of this number for each filter, or else its last. */
    Map<String, String> panels(Duration elapsed, int choice) throws IOException {
        JsonNode holes =
                new ObjectMapper().readTree(folder.resolve("holes.json").toFile());
        OffsetDateTime end =
                OffsetDateTime.parse(holes.required("end").asText()).plus(elapsed);
        Map<String, String> panels = statements("panels.sql", "-- (\\w+ \\d+ \\w+)\\R(.*?)");
        panels.replaceAll((title, sql) -> {
            String format = holes.required("formats")
                    .required(title.substring(title.lastIndexOf(' ') + 1))
                    .asText()
                    .replace("%", "%1$t")
                    .replace("{ms}", "%1$tL");
            return fill(sql, hole -> switch (hole) {
                case "now" -> String.format(Locale.ROOT, format, end);
                case "from" -> String.format(Locale.ROOT, format, end.minus(WINDOW));
                case "previous" -> String.format(Locale.ROOT, format, end.minus(WINDOW.multipliedBy(2)));
                case "step" -> "86400";
                case "grain" -> "day";
                default ->
                    Iterators.getLast(Iterators.limit(
                            holes.requiredAt("/filters/" + hole + "/values").fieldNames(), choice + 1));
            });
        });
        return panels;
    }

    private Map<String, String> statements(String file, String nameAndText) throws IOException {
        Map<String, String> statements = new LinkedHashMap<>();
        Pattern.compile("(?ms)^" + nameAndText + ";$")
                .matcher(Files.readString(folder.resolve(file)))
                .results()
                .forEach(found -> statements.put(found.group(1), found.group(2)));
        return statements;
    }

    private static String fill(String text, UnaryOperator<String> values) {
        return Pattern.compile("\\{\\{(\\w+)}}")
                .matcher(text)
                .replaceAll(hole -> Matcher.quoteReplacement(values.apply(hole.group(1))));
    }
}
