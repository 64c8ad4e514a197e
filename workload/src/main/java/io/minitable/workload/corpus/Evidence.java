package io.minitable.workload.corpus;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.minitable.client.Row;
import io.minitable.core.ArrayText;
import io.minitable.core.Rate;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What a run leaves for its check. With the rows that the source holds at the end, the replaced ones give each table at
 * any watermark. All values are text that PostgreSQL reads.
 */
public record Evidence(List<Answer> answers, List<Replaced> replaced) {
    private static final String SUFFIX = ".evidence.json.gz";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Its counts and sums are multiplied by the scale. */
    public record Answer(String panel, String sql, double scale, long watermark, List<List<@Nullable String>> rows) {}

    /** A version of a row that was current from one commit timestamp until just before another. */
    public record Replaced(String table, List<@Nullable String> values, long from, long until) {
        public static Replaced of(String table, Row row, long until) {
            List<@Nullable String> values = new ArrayList<>();
            row.values().forEach(value -> values.add(value == null ? null : text(value)));
            return new Replaced(table, values, row.commitTimestamp(), until);
        }
    }

    public static double scaleOf(Rate rate) {
        return 100 / rate.percent().doubleValue();
    }

    public static String text(Object value) {
        return switch (value) {
            case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
            case BigDecimal number -> number.toPlainString();
            case List<?> elements -> ArrayText.format(elements, Evidence::text);
            default -> value.toString();
        };
    }

    public static List<@Nullable String> cells(ResultSet row) throws SQLException {
        List<@Nullable String> cells = new ArrayList<>();
        for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
            cells.add(row.getString(column));
        }
        return cells;
    }

    /** A line of CSV, without its end, in which NULL differs from the empty text. */
    static String csv(List<@Nullable String> cells) {
        return cells.stream()
                .map(cell -> cell == null ? "" : '"' + cell.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining(","));
    }

    public void save(Path dir) throws IOException {
        try (var file = new GZIPOutputStream(Files.newOutputStream(Files.createTempFile(dir, "run-", SUFFIX)))) {
            JSON.writeValue(file, this);
        }
    }

    /** That of all the runs in and under the folder. */
    public static Evidence gather(Path dir) throws IOException {
        Evidence all = new Evidence(new ArrayList<>(), new ArrayList<>());
        try (Stream<Path> files = Files.walk(dir)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(SUFFIX)).toList()) {
                try (var text = new GZIPInputStream(Files.newInputStream(file))) {
                    Evidence run = JSON.readValue(text, Evidence.class);
                    all.answers.addAll(run.answers);
                    all.replaced.addAll(run.replaced);
                }
            }
        }
        return all;
    }
}
