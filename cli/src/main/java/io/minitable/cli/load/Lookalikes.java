package io.minitable.cli.load;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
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
    private final boolean isOfSpark;
    private final boolean isDump;

    Lookalikes(Path file, FileOptions options, CSVFormat format, RowShape shape, Supplier<String> place) {
        this.isOfSpark = !options.backslashEscapes
                && SPARK_PART.matcher(String.valueOf(file.getFileName())).lookingAt();
        this.options = options;
        this.delimiter = format.getDelimiterString();
        this.columns = shape.names().size();
        this.names = shape.names().stream().map(Lookalikes::plain).collect(toUnmodifiableSet());
        this.place = place;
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
        if (isOfSpark && value.contains("\\\\") && (value.contains(delimiter) || StrayQuotes.hasLineBreak(value))) {
            throw RowSource.badFile(
                    place.get(),
                    "it has two backslashes in quotes, which is how Spark writes one",
                    "If they mean one, pass --backslash-escapes. If both are text, pass --plain-backslashes.");
        }
        if (isDump && DUMPED_ESCAPE.matcher(value).find()) {
            throw RowSource.badFile(
                    place.get(),
                    "it has a backslash that is an escape in a database dump",
                    "Load a dump with psql's \\copy. If the backslash is text, pass --plain-backslashes.");
        }
    }
}
