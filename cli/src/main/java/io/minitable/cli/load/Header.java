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
 */
record Header(long line, CSVFormat format, List<String> names) {
    private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
    private static final int MAX_TITLE_LINES = 20;
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");

    static Header find(Path file, FileOptions options, Target target, String usualDelimiter) throws IOException {
        List<String> delimiters = options.delimiter != null
                ? List.of(options.delimiter.replace("\\t", "\t"))
                : Stream.concat(Stream.of(usualDelimiter), DELIMITERS.stream())
                        .distinct()
                        .toList();
        if (!options.columns.isEmpty()) {
            return new Header(options.skipLines, format(options, delimiters.getFirst()), options.columns);
        }
        Header best = new Header(0, CSVFormat.DEFAULT, List.of());
        try (var text = new TextFile(file, options, options.skipLines)) {
            List<String> lines =
                    text.reader().lines().limit(MAX_TITLE_LINES + 1).toList();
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
            List<List<String>> above = new ArrayList<>();
            for (int i = 0; options.skipLines + i + 1 < best.line; i++) {
                above.add(values(lines.get(i), best.format));
            }
            Titles.require(above, options.skipLines + 1L, new RowShape(best.names, options, target));
        }
        if (best.knownNames(target) == 0) {
            throw RowSource.badFile(
                    "line " + (options.skipLines + 1),
                    "there is no header that names columns of " + target.sqlName(),
                    "For a file without one, list its columns, as in --columns " + String.join(",", target.columns())
                            + ".");
        }
        return best;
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
        return new Header(line, format, values(text, format));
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
        return knownNames(target) >= Math.min(2, target.columns().size());
    }
}
