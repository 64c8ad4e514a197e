package io.minitable.workload.corpus;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import io.minitable.workload.corpus.Evidence.Answer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A database that can give a sample's answer again, at its watermark, without reading a sample. */
public interface Judge {
    /** Sums of floating-point numbers depend on their order, and PostgreSQL adds those of type real in that type. */
    double TOLERANCE = 1e-6;

    Pattern ARRAY_OF_NUMBERS = Pattern.compile("\\{[-+.,e\\d]+}");

    /** Empty if no exact query gives this answer. */
    Optional<String> queryFor(Answer answer);

    Connection connect() throws SQLException;

    /** The statements that take a session to the answer's watermark. */
    String settingsFor(Answer answer);

    /** How the answer differs from the rows of {@link #queryFor its query}, if it does. */
    default Optional<String> fault(Answer answer, String query, Duration limit) throws SQLException {
        List<List<@Nullable String>> exact = new ArrayList<>();
        List<String> labels = new ArrayList<>();
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "SET TIME ZONE 'UTC'; SET statement_timeout = " + limit.toMillis() + "; " + settingsFor(answer));
            // A prepared statement would take the JSON operator ? for a parameter.
            ResultSet rows = statement.executeQuery(query);
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                labels.add(rows.getMetaData().getColumnLabel(column));
            }
            while (rows.next()) {
                exact.add(Evidence.cells(rows));
            }
        }
        Ties ties = Ties.of(answer.sql(), labels);
        List<List<@Nullable String>> expected = ties.settled(exact);
        List<List<@Nullable String>> actual = ties.settled(answer.rows());
        if (expected.size() != actual.size()) {
            return Optional.of(actual.size() + " rows, instead of " + expected.size());
        }
        return IntStream.range(0, actual.size())
                .filter(row -> IntStream.range(0, actual.get(row).size())
                        .anyMatch(column -> !same(
                                actual.get(row).get(column), expected.get(row).get(column))))
                .mapToObj(row -> actual.get(row) + ", instead of " + expected.get(row))
                .findFirst();
    }

    /** Whole numbers must be equal to the last digit. The elements of an array of numbers are compared as cells are. */
    static boolean same(@Nullable String actual, @Nullable String expected) {
        if (actual == null || expected == null || actual.equals(expected)) {
            return Objects.equals(actual, expected);
        }
        if (ARRAY_OF_NUMBERS.matcher(actual).matches()
                && ARRAY_OF_NUMBERS.matcher(expected).matches()) {
            List<String> ourElements = elements(actual);
            List<String> theirElements = elements(expected);
            return ourElements.size() == theirElements.size()
                    && Streams.zip(ourElements.stream(), theirElements.stream(), Judge::same)
                            .allMatch(equal -> equal);
        }
        Double ours = Doubles.tryParse(actual);
        Double theirs = Doubles.tryParse(expected);
        return ours != null
                && theirs != null
                && (actual + expected).contains(".")
                && Math.abs(ours - theirs) <= TOLERANCE * Math.abs(theirs);
    }

    private static List<String> elements(String array) {
        return Splitter.on(',').splitToList(array.substring(1, array.length() - 1));
    }
}
