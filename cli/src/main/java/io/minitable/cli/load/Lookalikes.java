package io.minitable.cli.load;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Stops at a row of a delimited file that is well formed, and yet probably not what the file means. */
final class Lookalikes {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final String DUMPED_NULL = "\\N";
    private static final Pattern DUMPED_ESCAPE = Pattern.compile("\\\\[\\\\bfnrtv]");
    private static final Pattern SPARK_PART = Pattern.compile("part-\\d{5}");

    private final FileOptions options;
    private final String delimiter;
    private final int columns;
    private final Set<String> names;
    private final Supplier<String> place;
    private final RowShape shape;
    private final boolean isOfSpark;
    private final boolean isPadded;
    private final boolean isDump;
    private long longRows;
    private String firstLongRow = "";

    Lookalikes(Path file, FileOptions options, CSVFormat format, RowShape shape, Supplier<String> place) {
        this.isOfSpark = SPARK_PART.matcher(String.valueOf(file.getFileName())).lookingAt();
        this.options = options;
        this.delimiter = format.getDelimiterString();
        this.columns = shape.names().size();
        this.names = shape.names().stream().map(Lookalikes::plain).collect(toUnmodifiableSet());
        this.place = place;
        this.shape = shape;
        this.isPadded = format.getIgnoreSurroundingSpaces();
        this.isDump = delimiter.equals("\t") && options.nulls.contains(DUMPED_NULL);
    }

    /** The row has at least a value for each name. */
    void check(List<? extends @Nullable String> row) {
        String first = Objects.requireNonNullElse(row.getFirst(), "");
        if ((columns > 1 || options.columns.isEmpty()) && names.contains(plain(first)) && isHeader(row)) {
            throw RowSource.badFile(
                    place.get(),
                    "it repeats the header",
                    columns > 1
                            ? "Remove the line."
                            : "Remove the line. If it is a value, name the column with --columns, and pass over any"
                                    + " header with --skip-lines.");
        }
        if (first.startsWith(BYTE_ORDER_MARK)) {
            throw RowSource.badFile(
                    place.get(),
                    "it starts with a byte-order mark, as where two files were joined",
                    "Import the files one by one.");
        }
        for (String value : row) {
            if (value != null && !options.plainBackslashes && value.indexOf('\\') >= 0) {
                checkBackslashes(value);
            }
        }
        if (!options.quotes && row.stream().anyMatch(value -> value != null && hasLineBreak(value))) {
            checkLineBreaks(row);
            firstLongRow = longRows++ == 0 ? place.get() : firstLongRow;
        }
    }

    /** Two stray quotes can give the very bytes of a quoted letter, so the user is told of each file that has one. */
    Optional<String> doubt() {
        return Optional.of("rows that span several lines: " + longRows + ", the first at " + firstLongRow
                        + ". If those lines are rows of their own, import again with --no-quotes.")
                .filter(_ -> longRows > 0);
    }

    private boolean isHeader(List<? extends @Nullable String> row) {
        return row.stream()
                .limit(columns)
                .map(value -> plain(Objects.requireNonNullElse(value, "")))
                .collect(toUnmodifiableSet())
                .equals(names);
    }

    /** Quotes after a byte-order mark are still in the value. */
    private static String plain(String name) {
        String unmarked = name.startsWith(BYTE_ORDER_MARK) ? name.substring(1).replace("\"", "") : name;
        return unmarked.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
    }

    private void checkBackslashes(String value) {
        if (value.equals(DUMPED_NULL) && !options.nulls.contains(DUMPED_NULL)) {
            throw RowSource.badFile(
                    place.get(),
                    "it has \\N, which is how a database dump writes NULL",
                    "If it means NULL, pass --null '\\N'. If it is text, pass --plain-backslashes.");
        }
        if (isOfSpark && value.contains("\\\\") && (value.contains(delimiter) || hasLineBreak(value))) {
            throw RowSource.badFile(
                    place.get(),
                    "it has two backslashes in quotes, which is how Spark writes one",
                    "Write the file with the option escape set to \", or as Parquet. If both are text, pass --plain-backslashes.");
        }
        if (isDump && DUMPED_ESCAPE.matcher(value).find()) {
            throw RowSource.badFile(
                    place.get(),
                    "it has a backslash that is an escape in a database dump",
                    "Load a dump with psql's \\copy. If the backslash is text, pass --plain-backslashes.");
        }
    }

    private static boolean hasLineBreak(String value) {
        return value.indexOf('\n') >= 0 || value.indexOf('\r') >= 0;
    }

    private void checkLineBreaks(List<? extends @Nullable String> row) {
        // A delimiter in a value of one line was in quotes of its own, and parts nothing.
        String text = row.stream()
                .map(value -> Objects.toString(value, ""))
                .map(value -> hasLineBreak(value) ? value : value.replace(delimiter, ""))
                .collect(joining(delimiter));
        List<String> lines = text.lines().filter(line -> !line.isEmpty()).toList();
        if (lines.size() > 1 && looksLikeRows(lines)) {
            throw RowSource.badFile(
                    place.get(),
                    "a quotation mark here joins lines that each look like a row",
                    "If they are rows, pass --no-quotes. If they are one value, pass --quotes.");
        }
    }

    /**
     * Either the lines with the quotes fit the columns, or most of those between them do. Text often holds commas and semicolons,
     * with a space after each, so it also takes numbers in their places, or later lines that are parted without such a space.
     */
    private boolean looksLikeRows(List<String> lines) {
        Splitter atAll = Splitter.on(delimiter);
        boolean isCommon = delimiter.equals(",") || delimiter.equals(";");
        Splitter atTight = isPadded ? atAll : Splitter.onPattern(delimiter + "(?! )");
        Predicate<String> isRow = line -> isCommon
                ? shape.fits(atTight.splitToList(line))
                : atAll.splitToList(line).size() >= columns;
        Predicate<String> mayBeRow = isRow.or(line -> shape.fits(atAll.splitToList(line)));
        List<String> between = lines.subList(1, lines.size() - 1);
        // Lists, addresses and code end their lines with a comma.
        List<String> rowsBetween = between.stream()
                .filter(isRow.and(line -> CharMatcher.anyOf(delimiter + " ")
                        .trimTrailingFrom(line)
                        .contains(delimiter)))
                .toList();
        if (2 * rowsBetween.size() > between.size()
                && (rowsBetween.size() > 1 || shape.hasItsNumbers(atAll.splitToList(rowsBetween.getFirst())))) {
            return true;
        }
        List<String> ends = List.of(lines.getFirst(), lines.getLast());
        long laterRows = lines.stream().skip(1).filter(isRow).count();
        return ends.stream().allMatch(mayBeRow)
                && (2 * laterRows >= lines.size() - 1
                        || (laterRows > 0 && lines.stream().allMatch(mayBeRow))
                        || ends.stream().map(atAll::splitToList).allMatch(shape::hasItsNumbers));
    }
}
