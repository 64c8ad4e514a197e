package io.minitable.cli.demo;

import com.google.common.base.Stopwatch;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The demo's table: one query, unchanged, on the source and on each sample. */
final class Comparison {
    private static final String QUERY = "SELECT lang, count(*) FROM docs GROUP BY lang ORDER BY 2 DESC";
    private static final List<String> SAMPLE_SETTINGS = List.of("off", "10%", "1%", "0.1%", "auto");
    private static final int LANGUAGES_SHOWN = 6;

    private record Answer(String heading, Map<String, Long> counts, long millis, String age) {}

    private Comparison() {}

    static String of(Connection connection) throws SQLException {
        List<Answer> answers = new ArrayList<>();
        for (String setting : SAMPLE_SETTINGS) {
            answers.add(ask(connection, setting));
        }
        StringBuilder table = new StringBuilder("\n" + QUERY + "\n\n");
        table.append(line("lang", answers, Answer::heading));
        answers.getFirst().counts.keySet().stream()
                .limit(LANGUAGES_SHOWN)
                .forEach(lang -> table.append(
                        line(lang, answers, answer -> "%,d".formatted(answer.counts.getOrDefault(lang, 0L)))));
        table.append(line("query time", answers, answer -> answer.millis + " ms"));
        return table.append(line("age", answers, Answer::age)).toString();
    }

    private static Answer ask(Connection connection, String setting) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET minitable.sample = '" + setting + "'");
            Stopwatch stopwatch = Stopwatch.createStarted();
            Map<String, Long> counts = new LinkedHashMap<>();
            try (ResultSet rows = statement.executeQuery(QUERY)) {
                while (rows.next()) {
                    counts.put(rows.getString(1), rows.getLong(2));
                }
            }
            long millis = stopwatch.elapsed().toMillis();
            if (setting.equals("off")) {
                return new Answer("exact", counts, millis, "-");
            }
            String age = statement.getWarnings().toString().replaceFirst("(?s).*age_ms=(\\d+).*", "$1 ms");
            String rate = statement.getWarnings().toString().replaceFirst("(?s).*sample=(\\S+).*", "$1");
            return new Answer(setting.equals("auto") ? "auto: " + rate : rate + " sample", counts, millis, age);
        }
    }

    private static String line(String label, List<Answer> answers, Function<Answer, String> cell) {
        StringBuilder line = new StringBuilder("  %-10s".formatted(label));
        answers.forEach(answer -> line.append("%14s".formatted(cell.apply(answer))));
        return line.append('\n').toString();
    }
}
