package io.minitable.vector.page;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.StringBatch;
import io.minitable.vector.heap.Heap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The form in which pages travel between nodes. Their types do not travel, since both ends know them.
 *
 * <p>A page is its number of rows and of columns, and then for each column four <i>runs</i>: its bitmap of NULLs, its values, their high
 * halves, and the lengths of its dictionary's entries, which follow. A run is a count, a width of 0 to 8 bytes, a least number, and each
 * number's distance from that. So 1000, 1003, 1001 take a byte each, and what a column lacks takes only a count of 0.
 */
public final class PageCodec {
    /** A page whose strings take more is cut in two, so that any fits in a message. */
    private static final int MAX_STRING_BYTES = 4 << 20;

    private static final int MAX_CELLS = 1 << 18;

    private static final int RUN_HEADER_BYTES = Integer.BYTES + 1 + Long.BYTES;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private PageCodec() {}

    /** All the rows, live or not, as one page or several. A dictionary is sent whole, so it should have no unused entries. */
    public static List<ByteString> encode(Page page) {
        long stringBytes = 0;
        for (Column column : page.columns()) {
            Dictionary dictionary = column.dictionary();
            stringBytes += dictionary == null ? 0 : dictionary.valueBytes();
        }
        int rowCount = page.rowCount();
        if (stringBytes > MAX_STRING_BYTES && rowCount > 1) {
            return Stream.of(IntStream.range(0, rowCount / 2), IntStream.range(rowCount / 2, rowCount))
                    .map(half -> slice(page, half.toArray()))
                    .flatMap(half -> encode(half).stream())
                    .toList();
        }
        List<ByteString> parts = new ArrayList<>();
        parts.add(UnsafeByteOperations.unsafeWrap(buffer(2 * Integer.BYTES)
                .putInt(rowCount)
                .putInt(page.columns().size())
                .array()));
        for (Column column : page.columns()) {
            parts.add(run(column.nulls(), Bitmaps.words(rowCount)));
            parts.add(run(column.values(), rowCount));
            parts.add(run(column.highs(), rowCount));
            parts.add(entries(column.dictionary()));
        }
        return List.of(ByteString.copyFrom(parts));
    }

    /** Only the live rows, as one page or several, and only the strings that they use. */
    public static List<ByteString> encodeLive(Page page) {
        int[] rows = Bitmaps.rows(page.live() == null ? Bitmaps.all(page.rowCount()) : page.live());
        int pageRows = Math.ceilDiv(MAX_CELLS, page.columns().size() + 1);
        List<ByteString> pages = new ArrayList<>();
        for (int from = 0; from < rows.length; from += pageRows) {
            pages.addAll(encode(slice(page, Arrays.copyOfRange(rows, from, Math.min(rows.length, from + pageRows)))));
        }
        return pages;
    }

    /** Some rows, with dictionaries of their own. */
    private static Page slice(Page page, int[] rows) {
        return new Page(
                rows.length,
                page.columns().stream()
                        .map(column -> recoded(column.take(rows, rows.length)))
                        .toList());
    }

    private static Column recoded(Column column) {
        Dictionary dictionary = column.dictionary();
        if (dictionary == null) {
            return column;
        }
        var copy = new ColumnAppender(column.type(), column.rowCount());
        for (int row = 0; row < column.rowCount(); row++) {
            if (column.isNull(row)) {
                copy.addNull();
            } else {
                byte[] cell = dictionary.get((int) column.values()[row]);
                copy.addCell(cell, 0, cell.length);
            }
        }
        return copy.finish();
    }

    private static ByteBuffer buffer(int bytes) {
        return ByteBuffer.wrap(Heap.bytes(bytes)).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static ByteString run(long @Nullable [] numbers, int count) {
        if (numbers == null || count == 0) {
            return UnsafeByteOperations.unsafeWrap(new byte[Integer.BYTES]);
        }
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, numbers[i]);
            greatest = Math.max(greatest, numbers[i]);
        }
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(greatest - least), Byte.SIZE);
        int size = RUN_HEADER_BYTES + count * width;
        // Each number is written as eight bytes, of which the next one overwrites those that are not needed.
        byte[] bytes = buffer(size + Long.BYTES)
                .putInt(count)
                .put((byte) width)
                .putLong(least)
                .array();
        for (int i = 0; width > 0 && i < count; i++) {
            LONGS.set(bytes, RUN_HEADER_BYTES + i * width, numbers[i] - least);
        }
        return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    private static ByteString entries(@Nullable Dictionary dictionary) {
        if (dictionary == null) {
            return run(null, 0);
        }
        long[] lengths = Heap.longs(dictionary.size());
        byte[] bytes = Heap.bytes(dictionary.valueBytes());
        for (int code = 0, at = 0; code < lengths.length; at += dictionary.length(code++)) {
            lengths[code] = dictionary.length(code);
            dictionary.copy(code, bytes, at);
        }
        return run(lengths, lengths.length).concat(UnsafeByteOperations.unsafeWrap(bytes));
    }

    public static int rowCount(ByteString encoded) {
        return encoded.substring(0, Integer.BYTES)
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
    }

    /**
     * Reads a page.
     *
     * @param like gives, for each position, a column of the right type. Strings are added to its dictionary, and get their codes there
     */
    public static Page decode(ByteString encoded, IntFunction<Column> like) {
        byte[] bytes = Heap.bytes(encoded.size() + Long.BYTES);
        encoded.copyTo(bytes, 0);
        ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int rowCount = in.getInt();
        var columns = new Column[in.getInt()];
        for (int i = 0; i < columns.length; i++) {
            long[] nulls = readRun(in, bytes);
            long[] values = readRun(in, bytes);
            long[] highs = readRun(in, bytes);
            long[] lengths = readRun(in, bytes);
            Column model = like.apply(i);
            if (lengths.length > 0) {
                long[] codes = readEntries(in, bytes, lengths, requireNonNull(model.dictionary()));
                Arrays.setAll(values, row -> codes[Math.clamp(values[row], 0, codes.length - 1)]);
            }
            columns[i] = new Column(
                    model.type(),
                    rowCount,
                    values,
                    nulls.length == 0 ? null : nulls,
                    highs.length == 0 ? null : highs,
                    model.dictionary());
        }
        return new Page(rowCount, List.of(columns));
    }

    private static long[] readRun(ByteBuffer in, byte[] bytes) {
        long[] numbers = Heap.longs(in.getInt());
        if (numbers.length > 0) {
            int width = in.get();
            long least = in.getLong();
            long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);

            int start = in.position();
            for (int i = 0; i < numbers.length; i++) {
                numbers[i] = least + ((long) LONGS.get(bytes, start + i * width) & mask);
            }
            in.position(start + numbers.length * width);
        }
        return numbers;
    }

    private static long[] readEntries(ByteBuffer in, byte[] bytes, long[] lengths, Dictionary into) {
        long[] codes = Heap.longs(lengths.length);
        var batch = new StringBatch();
        for (int entry = 0; entry < lengths.length; entry++) {
            batch.add(entry, bytes, in.position(), (int) lengths[entry]);
            in.position(in.position() + (int) lengths[entry]);
            if (batch.isFull() || entry == lengths.length - 1) {
                into.addAll(batch, 0);
                batch.drainTo(codes);
            }
        }
        return codes;
    }
}
