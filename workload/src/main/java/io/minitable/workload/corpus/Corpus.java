package io.minitable.workload.corpus;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import io.minitable.core.Column;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The four files of a folder of dashboards. */
public record Corpus(List<Table> tables, List<Panel> panels, JsonNode holes) {
    private static final Pattern HOLE = Pattern.compile("\\{\\{(\\w+)}}");
    private static final Pattern PANEL = Pattern.compile("(?ms)^-- (\\w+) (\\d+) (\\w+)\\R(.*?);$");
    private static final Pattern DEFINITION = Pattern.compile("(?ims)^CREATE TABLE (\\w+)(.*?);$");
    private static final Pattern GENERATOR = Pattern.compile("(?ims)^INSERT INTO (\\w+)(.*?);$");
    private static final Pattern COLUMN_LIST = Pattern.compile("\\A\\s*\\(([\\w\\s,]+)\\)");
    private static final int ROWS_A_DIMENSION_ROW = 400;

    public record Panel(String name, int weight, String style, String sql) {
        long mentions(String name) {
            return Splitter.onPattern("\\W+")
                    .splitToStream(sql)
                    .filter(name::equalsIgnoreCase)
                    .count();
        }

        boolean reads(String table) {
            return Pattern.compile("(?i)\\b(from|join)\\s+(\"?public\"?\\.)?\"?" + table + "\\b")
                    .matcher(sql)
                    .find();
        }

        List<String> holes() {
            return HOLE.matcher(sql).results().map(hole -> hole.group(1)).toList();
        }
    }

    /**
     * A table, and how to fill it.
     *
     * @param columns its definition after the name
     * @param generator its {@code INSERT} after the name
     * @param dimension whether panels read it only beside other tables
     */
    public record Table(String name, String columns, String generator, boolean dimension) {
        /** Its size, when that of the large tables is given. */
        public long rows(long largeRows) {
            return dimension ? Math.max(1, largeRows / ROWS_A_DIMENSION_ROW) : largeRows;
        }

        public String create(String as) {
            return "CREATE TABLE " + as + columns;
        }

        /** Adds the rows of these numbers, which count from 1. */
        String insert(String into, long first, long last, long largeRows) {
            return "INSERT INTO " + into + numbered(generator, first, last, largeRows);
        }

        /** Selects the {@link #filledColumns} of those rows. */
        String query(long first, long last, long largeRows) {
            return numbered(COLUMN_LIST.matcher(generator).replaceFirst(""), first, last, largeRows);
        }

        List<Column> filledColumns(TableSchema schema) {
            Matcher list = COLUMN_LIST.matcher(generator);
            return !list.find()
                    ? schema.columns()
                    : Splitter.on(',')
                            .trimResults()
                            .splitToStream(list.group(1))
                            .map(name -> schema.columns().get(schema.positionOf(name)))
                            .toList();
        }

        private String numbered(String sql, long first, long last, long largeRows) {
            Map<String, Long> numbers = Map.of("first", first, "last", last, "rows", rows(largeRows));
            return fill(sql, hole -> String.valueOf(numbers.get(hole)));
        }
    }

    public static Corpus read(Path folder) throws IOException {
        List<Panel> panels = find(PANEL, folder.resolve("panels.sql")).stream()
                .map(panel ->
                        new Panel(panel.group(1), Integer.parseInt(panel.group(2)), panel.group(3), panel.group(4)))
                .toList();
        Map<String, String> generators = find(GENERATOR, folder.resolve("generate.sql")).stream()
                .collect(Collectors.toMap(insert -> insert.group(1), insert -> insert.group(2)));
        List<MatchResult> definitions = find(DEFINITION, folder.resolve("schema.sql"));
        List<List<String>> readTogether = panels.stream()
                .map(panel -> definitions.stream()
                        .map(definition -> definition.group(1))
                        .filter(panel::reads)
                        .toList())
                .toList();
        List<Table> tables = definitions.stream()
                .map(definition -> {
                    String name = definition.group(1);
                    String generator = generators.get(name);
                    if (generator == null) {
                        throw SqlState.CONFIGURATION_ERROR.error("generate.sql has no INSERT INTO " + name);
                    }
                    return new Table(name, definition.group(2), generator, !readTogether.contains(List.of(name)));
                })
                .toList();
        return new Corpus(
                tables,
                panels,
                new ObjectMapper().readTree(folder.resolve("holes.json").toFile()));
    }

    private static List<MatchResult> find(Pattern statement, Path file) throws IOException {
        List<MatchResult> found =
                statement.matcher(Files.readString(file)).results().toList();
        if (found.isEmpty()) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    file + " has no statement", "docs/internals/workload.md describes the folder.");
        }
        return found;
    }

    static String fill(String text, Function<String, String> values) {
        return HOLE.matcher(text).replaceAll(hole -> Matcher.quoteReplacement(values.apply(hole.group(1))));
    }

    /** The tables that have samples, and change. */
    public List<Table> largeTables() {
        return tables.stream().filter(table -> !table.dimension).toList();
    }

    /** The latest time in the generated rows, at which the analysts' clock starts. */
    public Instant end() {
        return OffsetDateTime.parse(holes.required("end").asText()).toInstant();
    }
}
