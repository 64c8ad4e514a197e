package io.minitable.cli.load;

import io.minitable.core.MinitableException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/** The text of a file, which may be gzipped, in the encoding that its byte-order mark or the user names. */
final class TextFile implements Closeable {
    /**
     * Stands in for bytes that are not text, and cannot be stored itself. A decoder that threw would do so while reading
     * ahead, when the line is not yet known.
     */
    private static final String NOT_TEXT = "\0";

    private final BoundedInputStream counted;
    private final long sizeBytes;
    private final Charset encoding;
    private final BufferedReader reader;
    private final BufferedReader delimited;

    TextFile(Path file, FileOptions options, long skipLines) throws IOException {
        sizeBytes = Files.size(file);
        counted = BoundedInputStream.builder().setPath(file).get();
        InputStream plain = isGzipped(file) ? unzipped(new BufferedInputStream(counted)) : counted;
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(plain)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        encoding = marked.hasBOM() ? Charset.forName(marked.getBOMCharsetName()) : options.encoding;
        var decoder = encoding.newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(NOT_TEXT);
        reader = new BufferedReader(new InputStreamReader(marked, decoder), 1 << 16);
        delimited = options.backslashEscapes ? new BufferedReader(new BackslashEscapes(reader)) : reader;
        long skipped = 0;
        while (skipped < skipLines && reader.readLine() != null) {
            skipped++;
        }
    }

    /** Java's own decoder takes a file that is cut in the header of a later part for a whole one. */
    private static InputStream unzipped(BufferedInputStream zipped) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(zipped)
                .setDecompressConcatenated(true)
                .setOnMemberEnd(_ -> skipPadding(zipped))
                .get();
    }

    /** Tapes and some archivers fill the last block with zeros. */
    private static void skipPadding(BufferedInputStream zipped) throws IOException {
        zipped.mark(1);
        int next = zipped.read();
        if (next != 0) {
            zipped.reset();
            return;
        }
        while (next == 0) {
            next = zipped.read();
        }
        if (next > 0) {
            throw new IOException("more follows the zeros after its end");
        }
    }

    static boolean isGzipped(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    }

    BufferedReader reader() {
        return reader;
    }

    /** The text as standard CSV, for use in place of the {@link #reader}. */
    BufferedReader delimited() {
        return delimited;
    }

    double progress() {
        return counted.getCount() / (double) Math.max(1, sizeBytes);
    }

    static boolean isText(String read) {
        return !read.contains(NOT_TEXT);
    }

    MinitableException notText(String place) {
        return RowSource.badFile(
                place,
                "it has a zero byte, or bytes that are not " + encoding,
                "Name the file's encoding, as in --encoding windows-1252 or --encoding UTF-16LE.");
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
