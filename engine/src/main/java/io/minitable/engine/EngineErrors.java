package io.minitable.engine;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.SystemError;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives DuckDB's errors the SQLSTATEs that PostgreSQL uses for them.
 *
 * <p>DuckDB has no codes, only text, which often quotes a user's value. So only what comes before the value is read: the
 * kind of error, and the first words of its message.
 *
 * <p>SQL can raise any SQLSTATE of class 22, 21, 0A or 54 itself, with {@code error('22023: the message')}.
 */
final class EngineErrors {
    private static final Pattern KIND_AND_MESSAGE = Pattern.compile("([A-Za-z ]+?) Error: (.*)");
    private static final Pattern RAISED = Pattern.compile("Invalid Input Error: ((?:22|21|0A|54)[0-9A-Z]{3}): (.*)");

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

    /** An error whose first line matches; its message is replaced if PostgreSQL has a well-known one. */
    private record Rule(
            Pattern pattern, SqlState state, @Nullable String message) {}

    // The kinds that hold a value without quotes come before the rules that search a whole line.
    private static final List<Rule> RULES = List.of(
            rule("Invalid Input Error: Division by zero", "22012", "division by zero"),
            rule(
                    "Invalid Input Error: More than one row returned",
                    "21000",
                    "more than one row returned by a subquery used as an expression"),
            rule("Conversion Error: invalid (date|time|timestamp) field format", "22007"),
            rule("(Conversion|Out of Range) Error: (?i:date|time|timestamp)\\b.* out of range", "22008"),
            rule("Syntax Error: Like pattern", "22025"),
            rule("Binder Error: PERCENTILEs can only", "22003"),
            rule("Conversion Error: Could not convert string", "22P02"),
            rule(
                    "Conversion Error: .*(out of range|[Oo]verflow|Could not cast value|Casting value|Failed to cast decimal)",
                    "22003"),
            rule("Conversion Error", "22P02"),
            rule("Out of Range Error: cannot take logarithm", "2201E"),
            rule("[A-Za-z ]+ Error: (cannot take square root|zero raised to a negative)", "2201F"),
            rule("Invalid Input Error: A(SIN|COS) is undefined", "22003"),
            rule(
                    "Out of Range Error: Overflow in (\\w+ of DECIMAL\\(38|HUGEINT|\\w+ of INT128)",
                    "22003",
                    "a numeric needs more than 38 digits: round its operands, or cast them to float8"),
            rule("Out of Range Error", "22003"),
            rule(
                    "Invalid Input Error: (missing |invalid (escape|character class|perl|rep)|no argument for|bad rep)",
                    "2201B"),
            // What is left of a shortage when the driver has dropped its message.
            rule(
                    "([A-Za-z ]+ Error: )?Invalid result set$|TransactionContext Error: Current transaction is aborted",
                    "53200",
                    "out of memory"),
            rule("([A-Za-z ]+ Error: )?std::bad_alloc", "53200", "out of memory"),
            rule("Invalid Input Error: Cannot change configuration", "42501"),
            rule("Invalid Input Error", "22023"),
            rule("Out of Memory Error: .*max_temp_directory_size", "53100"),
            rule("INTERRUPT Error", "57014"),
            rule("Permission Error", "42501"),
            rule("Parser Error: Max expression depth", "54001"),
            rule("Not implemented Error", "0A000"),
            rule("Binder Error: No function matches", "42883"),
            rule("Binder Error|Parser Error|Syntax Error|Catalog Error", "0A000"),
            rule("Out of Memory Error|.*(could not allocate|failed to (allocate|pin|offload))", "53200"),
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
                return new MinitableException(
                        rule.state(), rule.message() == null ? message : rule.message(), hint(rule.state()), failure);
            }
        }
        return new MinitableException(SqlState.INTERNAL_ERROR, line, null, failure);
    }

    private static @Nullable String hint(SqlState state) {
        return state.equals(SqlState.OUT_OF_MEMORY) ? "Filter more rows out, or read a smaller sample." : null;
    }
}
