package io.minitable.cli.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV or TSV file. Rows with nothing in them are skipped, as the gaps of a spreadsheet. */
final class DelimitedRows implements RowSource {
    private static final Pattern TOTALS = Pattern.compile("(?is)\\s*((grand |sub)?totals?|sum)([:\\s].*)?");

    private final boolean keepTotalRow;
    private final boolean skipUnknownColumns;
    private final boolean isPartition;
    private final TextFile text;
    private final Header header;
    private final List<Integer> positions;
    private final int namedFields;
    private final Lookalikes lookalikes;
    private final StrayQuotes strayQuotes;
    private final boolean trustsQuotes;
    private final QuotedNulls quotedNulls;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private long line;
    private long skippedRows;
    private @Nullable String totalsPlace;

    private DelimitedRows(Path file, FileOptions options, Header header, Target target, List<Integer> positions)
            throws IOException {
        this.keepTotalRow = options.keepTotalRow;
        this.skipUnknownColumns = options.skipUnknownColumns;
        this.isPartition = !PartitionedRows.valuesIn(file, options, target).isEmpty();
        this.header = header;
        this.positions = positions;
        this.text = new TextFile(file, options, header.line());
        this.parser = header.format().parse(text.delimited());
        this.records = parser.iterator();
        this.quotedNulls = new QuotedNulls(file, options, header);
        RowShape shape = new RowShape(header.names(), options, target);
        this.namedFields = shape.names().size();
        this.lookalikes = new Lookalikes(file, options, header.format(), shape, this::place);
        this.strayQuotes = new StrayQuotes(header.format(), shape, this::place);
        this.trustsQuotes = options.quotes;
    }

    static DelimitedRows open(Path file, FileOptions options, Target target, String usualDelimiter) throws IOException {
        Header header = Header.find(file, options, target, usualDelimiter);
        String place = options.columns.isEmpty() ? "line " + header.line() : "--columns";
        return new DelimitedRows(file, options, header, target, target.positionsOf(header.names(), options, place));
    }

    @Override
    public @Nullable Map<Integer, Value> next() throws IOException {
        for (CSVRecord record = nextRecord(); record != null; record = nextRecord()) {
            quotedNulls.advance();
            Optional<String> first =
                    record.stream().filter(value -> !isBlank(value)).findFirst();
            if (first.isPresent() || isData(record)) {
                totalsPlace =
                        !keepTotalRow && first.filter(TOTALS.asMatchPredicate()).isPresent() ? place() : null;
                return row(record);
            } else if (record.size() > 1 || record.get(0) != null) {
                skippedRows++;
            }
        }
        strayQuotes.checkWhole();
        if (totalsPlace != null) {
            throw RowSource.badFile(
                    totalsPlace,
                    "the last row looks like totals",
                    "Remove it, or pass --keep-total-row if it is data.");
        }
        return null;
    }

    /** Takes a record of blanks. Only quotes give empty text, and a folder's value makes a row of NULLs say something. */
    private boolean isData(CSVRecord record) {
        return record.size() >= namedFields && (record.toList().contains("") || (isPartition && record.size() > 1));
    }

    private @Nullable CSVRecord nextRecord() throws IOException {
        line = header.line() + parser.getCurrentLineNumber() + 1;
        try {
            return records.hasNext() ? records.next() : null;
        } catch (UncheckedIOException failure) {
            if (!(failure.getCause() instanceof CSVException)) {
                throw failure.getCause();
            }
            throw RowSource.badFile(
                    place(),
                    "a quoted value is not closed, or text follows its closing quote",
                    "If the file writes a quote as \\\", as Spark does, pass --backslash-escapes. If it does not quote values, pass --no-quotes.");
        }
    }

    private Map<Integer, Value> row(CSVRecord record) {
        if (record.size() < namedFields || !isBlankFrom(record, positions.size())) {
            throw RowSource.badFile(
                    place(),
                    "it has " + record.size() + " values, but there are " + namedFields + " columns",
                    "A value that holds the delimiter or a line break needs quotes. Remove totals and notes.");
        }
        lookalikes.check(record.toList());
        if (!trustsQuotes) {
            strayQuotes.check(record.toList());
        }
        Map<Integer, Value> row = new HashMap<>();
        for (int field = 0; field < Math.min(record.size(), positions.size()); field++) {
            String value = record.get(field);
            if (value != null && !TextFile.isText(value)) {
                throw text.notText(place());
            }
            if (positions.get(field) != Target.UNKNOWN) {
                boolean isQuoted = value != null && quotedNulls.isText(field, value);
                row.put(positions.get(field), new Value(value, isQuoted ? Value.Kind.QUOTED : Value.Kind.TEXT));
            } else if (!isBlank(value) && header.names().get(field).isBlank()) {
                skipUnnamed(field);
            }
        }
        return row;
    }

    /** Data frames save their row labels in a first column with no name. A value past the last name is a stray. */
    private void skipUnnamed(int field) {
        boolean isColumn = field < namedFields;
        if (!isColumn || !skipUnknownColumns) {
            throw RowSource.badFile(
                    place(),
                    "value " + (field + 1) + " has no name in the header",
                    isColumn
                            ? "Name its column, or leave it out with --skip-unknown-columns."
                            : "Name its column. A value that holds the delimiter needs quotes.");
        }
    }

    private static boolean isBlankFrom(CSVRecord record, int firstField) {
        for (int field = firstField; field < record.size(); field++) {
            if (!isBlank(record.get(field))) {
                return false;
            }
        }
        return true;
    }

    /** Ctrl-Z ends some files from Windows. */
    private static boolean isBlank(@Nullable String value) {
        return value == null || value.isBlank() || value.equals("\u001A");
    }

    @Override
    public String place() {
        return "line " + line;
    }

    @Override
    public double progress() {
        return text.progress();
    }

    @Override
    public List<String> notes() {
        return header.notes();
    }

    @Override
    public List<String> closingNotes() {
        return Stream.concat(
                        Stream.of("blank rows are skipped: " + skippedRows).filter(_ -> skippedRows > 0),
                        strayQuotes.note().stream())
                .toList();
    }

    @Override
    public void close() throws IOException {
        try (quotedNulls) {
            parser.close();
        }
    }
}
