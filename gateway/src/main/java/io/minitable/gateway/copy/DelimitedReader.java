package io.minitable.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads COPY's text and CSV formats. General CSV libraries do not fit: here a quoted empty field differs from a bare
 * one, a quote may open in the middle of a field, and bytes must reach the UTF-8 check as they came.
 */
final class DelimitedReader implements RowReader {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
    private static final byte[] END_MARKER = {'\\', '.'};

    private final ByteSource in;
    private final CopyOptions options;
    private final byte[] nullText;
    private final byte @Nullable [] defaultText;
    private final BitSet neverNull;
    private final BitSet nullEvenIfQuoted;

    /** The bytes that mean more than themselves somewhere. */
    private final boolean[] isSpecial = new boolean[256];

    /** The current field as it was sent, and as it is meant. */
    private final Bytes raw = new Bytes();

    private final Bytes meant = new Bytes();
    private BitSet defaulted = new BitSet(0);
    private int rowBytes;
    private long line;
    private long lineBreaks;
    private boolean endsLinesWithCarriageReturn;

    DelimitedReader(ByteSource in, CopyOptions options, List<String> columns) {
        this.in = in;
        this.options = options;
        this.nullText = options.nullText().getBytes(UTF_8);
        this.defaultText =
                options.defaultText() == null ? null : options.defaultText().getBytes(UTF_8);
        this.neverNull = CopyOptions.positions(options.forceNotNull(), columns);
        this.nullEvenIfQuoted = CopyOptions.positions(options.forceNull(), columns);
        IntStream.of(options.delimiter(), options.quote(), options.escape(), '\\', '\n', '\r')
                .forEach(each -> isSpecial[each & 0xff] = true);
    }

    @Override
    public @Nullable List<byte @Nullable []> next() {
        line = lineBreaks + 1;
        if (in.peek() == ByteSource.END) {
            return null;
        }
        List<byte @Nullable []> fields = new ArrayList<>();
        defaulted = new BitSet(0);
        rowBytes = 0;
        int ending;
        do {
            ending = readField(fields.isEmpty());
            if (fields.isEmpty() && ending == ByteSource.END && raw.length == 0) {
                // The input was only a byte-order mark.
                return null;
            }
            if (fields.isEmpty() && ending != options.delimiter() && raw.is(END_MARKER)) {
                return afterEndMarker();
            }
            defaulted.set(fields.size(), defaultText != null && raw.is(defaultText));
            fields.add(isNull(fields.size()) ? null : meant.copy());
        } while (ending == options.delimiter() && fields.size() <= Short.MAX_VALUE);
        if (ending == '\r' || ending == '\n') {
            endLine(ending == '\r');
        }
        lineBreaks++;
        return fields;
    }

    /** A lone carriage return among other line endings belongs to a value, which it would cut in two. */
    private void endLine(boolean atCarriageReturn) {
        boolean lone = atCarriageReturn && in.peek() != '\n';
        if (atCarriageReturn) {
            in.skip('\n');
        }
        if (line == 1) {
            endsLinesWithCarriageReturn = lone;
        } else if (lone != endsLinesWithCarriageReturn) {
            throw CopyOptions.BAD_FORMAT.error(
                    "a lone carriage return is mixed with other line endings",
                    "If it is part of a value, write it as \\r, or in CSV quote the value.");
        }
    }

    /** PostgreSQL ignores whatever follows the marker, which would lose rows without a word. */
    private @Nullable List<byte @Nullable []> afterEndMarker() {
        for (int next = in.next(); next != ByteSource.END; next = in.next()) {
            if (next != '\n' && next != '\r') {
                throw CopyOptions.BAD_FORMAT.error("received COPY data after the end marker \\.");
            }
        }
        return null;
    }

    private boolean isNull(int column) {
        if (raw.is(nullText)) {
            return !neverNull.get(column);
        }
        return nullEvenIfQuoted.get(column) && meant.is(nullText);
    }

    /** Returns the delimiter, line break or end that follows the field. */
    private int readField(boolean isFirst) {
        raw.length = 0;
        meant.length = 0;
        boolean csv = options.format() == CopyOptions.Format.CSV;
        int special = csv ? options.quote() : '\\';
        while (true) {
            takeOrdinary();
            int next = take();
            if (next == options.delimiter() || isEndOfLine(next)) {
                raw.length--;
                return next;
            }
            if (next != special) {
                meant.add(next);
            } else if (csv) {
                readQuoted();
            } else {
                meant.add(readEscape(isFirst));
            }
            if (line == 1 && rowBytes == BYTE_ORDER_MARK.length && raw.is(BYTE_ORDER_MARK)) {
                raw.length = 0;
                meant.length = 0;
            }
        }
    }

    private static boolean isEndOfLine(int next) {
        return next == '\n' || next == '\r' || next == ByteSource.END;
    }

    private void readQuoted() {
        while (true) {
            takeOrdinary();
            int next = take();
            if (next == ByteSource.END) {
                throw CopyOptions.BAD_FORMAT.error("unterminated CSV quoted field");
            }
            if (next == options.escape() && (in.peek() == options.quote() || in.peek() == options.escape())) {
                next = take();
            } else if (next == options.quote()) {
                return;
            }
            lineBreaks += next == '\n' ? 1 : 0;
            meant.add(next);
        }
    }

    private int readEscape(boolean isFirstField) {
        if (Character.digit(in.peek(), 8) >= 0) {
            return readDigits(8, 3);
        }
        int next = take();
        return switch (next) {
            case ByteSource.END -> throw CopyOptions.BAD_FORMAT.error("COPY data ends in a backslash");
            case '.' -> {
                // Some versions of PostgreSQL end the data here, so what the writer meant is unknown.
                if (!isFirstField || !raw.is(END_MARKER) || !isEndOfLine(in.peek())) {
                    throw CopyOptions.BAD_FORMAT.error("end-of-copy marker is not alone on its line");
                }
                yield next;
            }
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'v' -> 0x0b;
            case 'x' -> Character.digit(in.peek(), 16) >= 0 ? readDigits(16, 2) : next;
            default -> next;
        };
    }

    private int readDigits(int radix, int maxDigits) {
        int value = 0;
        for (int i = 0; i < maxDigits && Character.digit(in.peek(), radix) >= 0; i++) {
            value = value * radix + Character.digit(take(), radix);
        }
        return value;
    }

    /** Takes a run of bytes that stand for themselves, unless a byte-order mark may still come. */
    private void takeOrdinary() {
        if (line > 1 || rowBytes >= BYTE_ORDER_MARK.length) {
            ByteBuffer run = in.upTo(isSpecial);
            rowBytes += run.remaining();
            raw.addAll(run);
            meant.addAll(run);
        }
    }

    private int take() {
        if (++rowBytes > MAX_ROW_BYTES) {
            throw RowReader.rowTooLong();
        }
        int next = in.next();
        raw.add(next);
        return next;
    }

    @Override
    public BitSet defaulted() {
        return defaulted;
    }

    @Override
    public long line() {
        return line;
    }

    /** A growing array, without the lock that {@code ByteArrayOutputStream} takes for each byte. */
    private static final class Bytes {
        private byte[] array = new byte[256];
        private int length;

        void add(int value) {
            if (length == array.length) {
                array = Arrays.copyOf(array, 2 * length);
            }
            array[length++] = (byte) value;
        }

        void addAll(ByteBuffer run) {
            if (length + run.remaining() > array.length) {
                array = Arrays.copyOf(array, 2 * (length + run.remaining()));
            }
            run.get(run.position(), array, length, run.remaining());
            length += run.remaining();
        }

        boolean is(byte[] other) {
            return Arrays.equals(array, 0, length, other, 0, other.length);
        }

        byte[] copy() {
            return Arrays.copyOf(array, length);
        }
    }
}
