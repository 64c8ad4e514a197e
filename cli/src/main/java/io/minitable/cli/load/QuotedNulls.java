package io.minitable.cli.load;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Finds the words of {@code --null} that are text because they are quoted: R writes a missing value as NA, and Namibia
 * as "NA". A file that never has the word bare quotes its missing values too.
 *
 * <p>A parser tells bare from quoted for one word only, so each word has a parser that reads along.
 */
final class QuotedNulls implements Closeable {
    private final Closer parsers = Closer.create();
    private final Map<String, Iterator<CSVRecord>> readers = new HashMap<>();
    private final Map<String, CSVRecord> current = new HashMap<>();

    QuotedNulls(Path file, FileOptions options, Header header) throws IOException {
        for (String word : options.nulls) {
            if (!word.isEmpty() && isEverBare(word, file, options, header)) {
                readers.put(
                        word,
                        parsers.register(open(word, file, options, header)).iterator());
            }
        }
    }

    private static boolean isEverBare(String word, Path file, FileOptions options, Header header) throws IOException {
        try (CSVParser parser = open(word, file, options, header)) {
            return parser.stream().anyMatch(record -> record.toList().contains(null));
        } catch (UncheckedIOException reportedWithItsLineWhenTheRowsAreRead) {
            return false;
        }
    }

    private static CSVParser open(String word, Path file, FileOptions options, Header header) throws IOException {
        return header.format()
                .builder()
                .setNullString(word)
                .get()
                .parse(new TextFile(file, options, header.line()).delimited());
    }

    /** Moves on to the file's next record. */
    void advance() {
        readers.forEach((word, records) -> current.put(word, records.next()));
    }

    boolean isText(int field, String value) {
        CSVRecord record = current.get(value);
        return record != null && record.get(field) != null;
    }

    @Override
    public void close() throws IOException {
        parsers.close();
    }
}
