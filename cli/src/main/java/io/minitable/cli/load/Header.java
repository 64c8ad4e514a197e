package io.minitable.cli.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;

/**
 * The line of a delimited file that names its columns. The table's own column names show which line and which delimiter
 * it is, so titles above it need no option.
 *
 * @param line from 1; the number of lines before the rows
 * @param notes one for each title that is skipped
 */
record Header(long line, CSVFormat format, List<String> names, List<String> notes) {
    private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
    private static final int MAX_TITLE_LINES = 20;
    private static final int COMPARED_ROWS = 200;
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");

    static Header find(Path file, FileOptions options, Target target, String usualDelimiter) throws IOException {
        List<String> delimiters = options.delimiter != null
                ? List.of(options.delimiter.replace("\\t", "\t"))
                : Stream.concat(Stream.of(usualDelimiter), DELIMITERS.stream())
                        .distinct()
                        .toList();
        if (!options.columns.isEmpty()) {
            return new Header(options.skipLines, formatOfRows(file, options, delimiters), options.columns, List.of());
        }
        Header best = new Header(0, CSVFormat.DEFAULT, List.of(), List.of());
        try (var text = new TextFile(file, options, options.skipLines)) {
            List<String> lines =
                    text.delimited().lines().limit(MAX_TITLE_LINES + 1).toList();
            for (int i = 0; i < lines.size() && !best.isConvincing(target); i++) {
                long line = options.skipLines + i + 1L;
                if (!TextFile.isText(lines.get(i))) {
                    throw text.notText("line " + line);
                }
                for (String delimiter : delimiters) {
                    Header candidate = parse(line, lines.get(i), format(options, delimiter));
                    best = candidate.knownNames(target) > best.knownNames(target) ? candidate : best;
                }
            }
            if (best.line > options.skipLines + 1) {
                best = best.belowTitles(lines, text, options, target);
            }
        }
        if (best.knownNames(target) == 0) {
            throw RowSource.badFile(
                    "line " + (options.skipLines + 1),
                    "there is no header that names columns of " + target.sqlName(),
                    "For a file without one, list its columns, as in --columns "
                            + String.join(",", target.writableColumns()) + ".");
        }
        return best;
    }

    /** Without a header, the delimiter is the one that gives the first rows a value for each column. */
    private static CSVFormat formatOfRows(Path file, FileOptions options, List<String> delimiters) throws IOException {
        List<String> fitting = new ArrayList<>();
        for (String delimiter : options.columns.size() > 1 ? delimiters : List.<String>of()) {
            if (fitsFirstRows(file, options, format(options, delimiter))) {
                fitting.add(delimiter);
            }
        }
        if (fitting.size() > 1) {
            throw RowSource.badFile(
                    "line " + (options.skipLines + 1),
                    "the delimiter could be '" + String.join("' or '", fitting) + "'",
                    "Name it with --delimiter.");
        }
        return format(options, (fitting.isEmpty() ? delimiters : fitting).getFirst());
    }

    private static boolean fitsFirstRows(Path file, FileOptions options, CSVFormat format) throws IOException {
        try (var text = new TextFile(file, options, options.skipLines)) {
            return format.builder().setIgnoreEmptyLines(true).get().parse(text.delimited()).stream()
                    .limit(COMPARED_ROWS)
                    .map(CSVRecord::size)
                    .distinct()
                    .toList()
                    .equals(List.of(options.columns.size()));
        } catch (UncheckedIOException notThisFormat) {
            return false;
        }
    }

    /** The file's first lines have been read, and the text goes on after them. */
    private Header belowTitles(List<String> first, TextFile text, FileOptions options, Target target)
            throws IOException {
        List<List<String>> lines = new ArrayList<>();
        for (String each : Stream.concat(
                        first.stream(), text.delimited().lines().limit(COMPARED_ROWS))
                .toList()) {
            lines.add(values(each, format));
        }
        int above = (int) (line - options.skipLines - 1);
        var titles = new Titles(new RowShape(names, options, target), lines.subList(above + 1, lines.size()));
        return new Header(line, format, names, titles.skip(lines.subList(0, above), options.skipLines + 1L));
    }

    private static CSVFormat format(FileOptions options, String delimiter) {
        CSVFormat.Builder format =
                CSVFormat.RFC4180.builder().setDelimiter(delimiter).setNullString("");
        // This quote mode tells "" (empty text) from nothing (NULL), as COPY does.
        return (options.noQuotes ? format.setQuote(null) : format.setQuoteMode(QuoteMode.ALL_NON_NULL)).get();
    }

    private static Header parse(long line, String text, CSVFormat plain) throws IOException {
        // Spaces around the header's delimiters are layout, and so they are in the rows.
        String delimiter = plain.getDelimiterString();
        String bare = plain.isQuoteCharacterSet() ? QUOTED.matcher(text).replaceAll("_") : text;
        boolean padded = bare.contains(delimiter + " ") || bare.contains(" " + delimiter);
        CSVFormat format = plain.builder()
                .setIgnoreSurroundingSpaces(padded && !delimiter.isBlank())
                .get();
        return new Header(line, format, values(text, format), List.of());
    }

    private static List<String> values(String text, CSVFormat format) throws IOException {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            return parser.stream()
                    .flatMap(CSVRecord::stream)
                    .map(value -> value == null ? "" : value)
                    .toList();
        } catch (UncheckedIOException notThisFormat) {
            return List.of();
        }
    }

    private long knownNames(Target target) {
        return names.stream()
                .filter(name -> target.positionOf(name) != Target.UNKNOWN)
                .count();
    }

    /** One name might be a title; two are a header. */
    private boolean isConvincing(Target target) {
        return knownNames(target) >= Math.min(2, target.writableColumns().size());
    }
}
