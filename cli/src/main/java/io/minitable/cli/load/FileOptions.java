package io.minitable.cli.load;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a file is written, where it cannot say so itself. */
final class FileOptions {
    @Option(names = "--format", description = "${COMPLETION-CANDIDATES}. By default the file's extension says.")
    @Nullable
    FileFormat format;

    @Option(names = "--encoding", paramLabel = "NAME", description = "Such as windows-1252 or UTF-16. Default UTF-8.")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(
            names = "--delimiter",
            paramLabel = "TEXT",
            description = "By default the comma, semicolon, tab or bar in the header.")
    @Nullable
    String delimiter;

    @Option(names = "--no-quotes", description = "Quotation marks are ordinary characters.")
    boolean noQuotes;

    @Option(names = "--quotes", description = "Quotation marks enclose values, even lines that look like rows.")
    boolean quotes;

    @Option(names = "--plain-backslashes", description = "Backslashes are ordinary characters, even in \\N.")
    boolean plainBackslashes;

    @Option(
            names = "--backslash-escapes",
            description = "Inside quotes, \\\" is a quote and \\\\ a backslash, as Spark writes them.")
    boolean backslashEscapes;

    @Option(
            names = "--columns",
            split = ",",
            paramLabel = "NAME",
            description = "The file has no header, and these are its columns.")
    List<String> columns = List.of();

    @Option(names = "--skip-lines", paramLabel = "N", description = "Ignore the first N lines.")
    int skipLines;

    @Option(names = "--skip-unknown-columns", description = "Ignore the file's columns that the table lacks.")
    boolean skipUnknownColumns;

    @Option(names = "--keep-total-row", description = "A last row that starts with Total is data.")
    boolean keepTotalRow;

    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "A value that stands for NULL, such as NA. May be repeated.")
    List<String> nulls = List.of();

    @Option(names = "--decimal-comma", description = "Numbers are written as 1.234,5.")
    boolean decimalComma;

    @Option(names = "--grouped-digits", description = "Numbers are written as 1,234.5.")
    boolean groupedDigits;

    @Option(names = "--date-order", description = "${COMPLETION-CANDIDATES}, for dates such as 01/02/2024.")
    @Nullable
    DateOrder dateOrder;

    enum DateOrder {
        DMY,
        MDY
    }
}
