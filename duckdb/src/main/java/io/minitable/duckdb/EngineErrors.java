package io.minitable.duckdb;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.SystemError;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives DuckDB's errors the SQLSTATEs that PostgreSQL uses for them, and messages that do not speak of SQL which the user never wrote.
 *
 * <p>DuckDB has no codes, only text, which often quotes a user's value. So only what comes before the value is read: the
 * kind of error, and the first words of its message.
 *
 * <p>SQL can raise any SQLSTATE of class 22, 21, 0A, 42 or 54 itself, with {@code error('22023: the message')}.
 */
final class EngineErrors {
    private static final Pattern KIND_AND_MESSAGE = Pattern.compile("([A-Za-z ]+?) Error: (.*)");
    private static final Pattern RAISED = Pattern.compile("Invalid Input Error: ((?:22|21|0A|42|54)[0-9A-Z]{3}): (.*)");

    /** A double becomes a decimal by way of its digits. */
    private static final Pattern HUGE_DOUBLE =
            Pattern.compile("Conversion Error: Could not convert string \"-?\\d+(\\.\\d+)?(e\\+\\d+)?\" to DECIMAL");

    /** What the driver puts in front of a failure while streaming. */
    private static final Pattern WRAPPER = Pattern.compile(
            "^(?:(?:Invalid Input Error: )?Attempting to execute an unsuccessful or closed pending query result\\s*Error: )+");

    private static final Pattern FROM_FIRST_QUOTE = Pattern.compile("(?s)(?<![A-Za-z])['\"].*");

    /** These end with the system's words, after the name of a file of ours, and quote no value. */
    private static final Pattern OF_STORAGE =
            Pattern.compile("(IO|FATAL|TransactionContext|Out of Memory|Serialization|Data Corruption) Error: ");

    private static final int MAX_MESSAGE_CHARACTERS = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(EngineErrors.class);

    private static final String UNSUPPORTED = "this combination of clauses and functions is not supported";
    private static final Pattern QUOTED_VALUE = Pattern.compile("(['\"])(.{0,100}?)\\1");
    private static final Pattern TYPE = Pattern.compile("\\b(?:[A-Z]{4,}\\d*|INT\\d+)\\b");

    private static final Map<String, String> TYPE_NAMES = Map.of(
            "INT16",
            "smallint",
            "INT32",
            "integer",
            "INT64",
            "bigint",
            "DECIMAL",
            "numeric",
            "FLOAT",
            "real",
            "DOUBLE",
            "double precision",
            "DATE",
            "date",
            "TIMESTAMP",
            "timestamp",
            "INTERVAL",
            "interval");

    /**
     * An error whose first line matches. Its message may have a place for the type and for the value that the line names. One without a
     * message is about a file, and keeps the system's words.
     */
    private record Rule(
            Pattern pattern, SqlState state, @Nullable String message) {}

    // The kinds that hold a value without quotes come before the rules that search a whole line.
    private static final List<Rule> RULES = List.of(
            rule("Invalid Input Error: Division by zero", "22012", "division by zero"),
            rule(
                    "Invalid Input Error: More than one row returned",
                    "21000",
                    "more than one row returned by a subquery used as an expression"),
            rule(
                    "Conversion Error: invalid (date|time|timestamp) field format",
                    "22007",
                    "invalid input syntax for a date or a time{value}"),
            rule(
                    "(Conversion|Out of Range) Error: (?i:date|time|timestamp)\\b.* out of range",
                    "22008",
                    "date/time field value out of range{value}"),
            rule("Syntax Error: Like pattern", "22025", "LIKE pattern must not end with escape character"),
            rule("Binder Error: PERCENTILEs can only", "22003", "percentile value is not between 0 and 1"),
            rule("Conversion Error: Could not convert string", "22P02", "invalid input syntax for {type}{value}"),
            rule(
                    "Conversion Error: .*(out of range|[Oo]verflow|Could not cast value|Casting value|Failed to cast decimal)",
                    "22003",
                    "{type} out of range"),
            rule("Conversion Error", "22P02", "a value cannot be converted to the wanted type"),
            rule(
                    "Out of Range Error: cannot take logarithm",
                    "2201E",
                    "cannot take logarithm of zero or a negative number"),
            rule(
                    "[A-Za-z ]+ Error: (cannot take square root|zero raised to a negative)",
                    "2201F",
                    "a negative number has no square root, and zero no negative power"),
            rule("Invalid Input Error: A(SIN|COS) is undefined", "22003", "input is out of range"),
            rule(
                    "Out of Range Error: Overflow in (\\w+ of DECIMAL\\(38|HUGEINT|\\w+ of INT128)",
                    "22003",
                    "a numeric needs more than 38 digits: round its operands, or cast them to float8"),
            rule("Out of Range Error", "22003", "{type} out of range"),
            rule(
                    "Invalid Input Error: (missing |invalid (escape|character class|perl|rep)|no argument for|bad rep)",
                    "2201B",
                    "invalid regular expression"),
            // What is left of a shortage when the driver has dropped its message.
            rule(
                    "([A-Za-z ]+ Error: )?Invalid result set$|TransactionContext Error: Current transaction is aborted",
                    "53200",
                    "out of memory"),
            rule("([A-Za-z ]+ Error: )?std::bad_alloc", "53200", "out of memory"),
            rule("Invalid Input Error: Cannot change configuration", "42501", "permission denied"),
            rule("Invalid Input Error", "22023", "a function is given an argument that it cannot take"),
            rule(
                    "Out of Memory Error: .*max_temp_directory_size",
                    "53100",
                    "the query needs too much room for temporary files"),
            rule("INTERRUPT Error", "57014", "canceling statement"),
            rule("Permission Error", "42501", "permission denied"),
            rule("Parser Error: Max expression depth", "54001", "the statement is nested too deeply"),
            rule("Not implemented Error", "0A000", UNSUPPORTED),
            rule(
                    "Binder Error: No function matches",
                    "42883",
                    "a function does not exist for these types of arguments"),
            rule("Binder Error|Parser Error|Syntax Error|Catalog Error", "0A000", UNSUPPORTED),
            rule(
                    "Out of Memory Error|.*(could not allocate|failed to (allocate|pin|offload))",
                    "53200",
                    "out of memory"),
            rule(
                    SystemError.FULL_DISK.wordings().stream()
                            .map(words -> ".*" + Pattern.quote(words))
                            .collect(Collectors.joining("|")),
                    "53100"),
            rule(".*([Cc]orrupt|checksum|not a valid DuckDB)", "XX001"),
            rule("IO Error", "58030"));

    private EngineErrors() {}

    private static Rule rule(String pattern, String code) {
        return rule(pattern, code, null);
    }

    private static Rule rule(String pattern, String code, @Nullable String message) {
        return new Rule(Pattern.compile(pattern), new SqlState(code), message);
    }

    static MinitableException translate(SQLException failure) {
        String text = WRAPPER.matcher(String.valueOf(failure.getMessage())).replaceFirst("");
        // The other lines quote SQL that the user did not write.
        String line = text.lines().findFirst().orElse("");
        line = line.substring(0, Math.min(line.length(), MAX_MESSAGE_CHARACTERS));
        Matcher parts = KIND_AND_MESSAGE.matcher(line);
        String message = parts.matches() ? parts.group(2) : line;
        Matcher raised = RAISED.matcher(line);
        if (raised.matches()) {
            return new MinitableException(new SqlState(raised.group(1)), raised.group(2), null, failure);
        }
        if (HUGE_DOUBLE.matcher(line).lookingAt()) {
            return new MinitableException(SqlState.NUMERIC_OUT_OF_RANGE, "numeric field overflow", null, failure);
        }
        String ownWords = OF_STORAGE.matcher(line).lookingAt()
                ? line
                : FROM_FIRST_QUOTE.matcher(line).replaceFirst("");
        for (Rule rule : RULES) {
            if (rule.pattern().matcher(ownWords).lookingAt()) {
                if (line.matches("(Binder|Parser|Catalog|Not implemented) Error.*")) {
                    LOG.info("The engine refused a query: {}", line);
                }
                return new MinitableException(
                        rule.state(),
                        rule.message() == null ? message : filled(rule.message(), message),
                        hint(rule.state()),
                        failure);
            }
        }
        LOG.error("The engine failed: {}", line);
        return new MinitableException(
                SqlState.INTERNAL_ERROR,
                "the query engine met an internal error",
                "The server's log has the cause.",
                failure);
    }

    /** The type that a value is cast to comes last. */
    private static String filled(String message, String original) {
        String type = TYPE.matcher(original)
                .results()
                .map(MatchResult::group)
                .flatMap(name -> Stream.ofNullable(TYPE_NAMES.get(name)))
                .reduce("value", (_, last) -> last);
        Matcher value = QUOTED_VALUE.matcher(original);
        return message.replace("{type}", type).replace("{value}", value.find() ? ": \"" + value.group(2) + '"' : "");
    }

    private static @Nullable String hint(SqlState state) {
        return state.equals(SqlState.OUT_OF_MEMORY) ? "Filter more rows out, or read a smaller sample." : null;
    }
}
