package io.minitable.cli.load;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Stops where a value of several lines may be rows between two stray quotes. Some lines show that by themselves, and others only beside the rest of the file. */
final class StrayQuotes {
    private final String delimiter;
    private final boolean isPadded;
    private final RowShape shape;
    private final Supplier<String> place;
    private long longRows;
    private String firstLongRow = "";

    /** Whether some row so far would not fit the columns if quotes were ordinary characters. */
    private boolean needsQuotes;

    /** Whether a row of one line has a space after a delimiter, as prose has. */
    private boolean hasSpacedRow;

    /** Whether more lines of one value fit the columns than the two of an address or a greeting. */
    private boolean hasRunOfRows;

    StrayQuotes(CSVFormat format, RowShape shape, Supplier<String> place) {
        this.delimiter = format.getDelimiterString();
        this.isPadded = format.getIgnoreSurroundingSpaces();
        this.shape = shape;
        this.place = place;
    }

    static boolean hasLineBreak(String value) {
        return value.indexOf('\n') >= 0 || value.indexOf('\r') >= 0;
    }

    void check(List<? extends @Nullable String> row) {
        List<String> values =
                row.stream().map(value -> Objects.toString(value, "")).toList();
        needsQuotes =
                needsQuotes || values.stream().anyMatch(value -> value.contains(delimiter) && !hasLineBreak(value));
        if (values.stream().anyMatch(StrayQuotes::hasLineBreak)) {
            checkLines(values);
            firstLongRow = longRows++ == 0 ? place.get() : firstLongRow;
        } else {
            hasSpacedRow = hasSpacedRow || values.stream().skip(1).anyMatch(value -> value.startsWith(" "));
        }
    }

    private void checkLines(List<String> values) {
        // A delimiter in a value of one line was in quotes of its own, and parts nothing.
        String text = values.stream()
                .map(value -> hasLineBreak(value) ? value : value.replace(delimiter, ""))
                .collect(joining(delimiter));
        List<String> lines = text.lines().filter(line -> !line.isEmpty()).toList();
        if (lines.size() > 1 && looksLikeRows(lines)) {
            throw refusalAt(place.get());
        }
        needsQuotes |= lines.size() < 2
                || !lines.stream().map(Splitter.on(delimiter)::splitToList).allMatch(shape::canBeStored);
        hasRunOfRows |= lines.stream().filter(this::hasInnerDelimiter).count() > 2;
    }

    /** After the last row, stops a file that is as valid and as likely without its quotes. */
    void checkWhole() {
        if (longRows > 0 && !needsQuotes && (hasSpacedRow || hasRunOfRows)) {
            throw refusalAt(firstLongRow);
        }
    }

    private static RuntimeException refusalAt(String line) {
        return RowSource.badFile(
                line,
                "a quotation mark here joins lines that each look like a row",
                "If they are rows, pass --no-quotes. If they are one value, pass --quotes.");
    }

    /** Two stray quotes can give the very bytes of a quoted address, so the user is told of each file that has one. */
    Optional<String> note() {
        return Optional.of("rows that span several lines: " + longRows + ", the first at " + firstLongRow
                        + ". If those lines are rows of their own, import again with --no-quotes.")
                .filter(_ -> longRows > 0);
    }

    /** Lists, addresses and code end their lines with a comma. */
    private boolean hasInnerDelimiter(String line) {
        return CharMatcher.anyOf(delimiter + " ").trimTrailingFrom(line).contains(delimiter);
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
                : atAll.splitToList(line).size() >= shape.names().size();
        Predicate<String> mayBeRow = isRow.or(line -> shape.fits(atAll.splitToList(line)));
        List<String> between = lines.subList(1, lines.size() - 1);
        List<String> rowsBetween =
                between.stream().filter(isRow.and(this::hasInnerDelimiter)).toList();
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
