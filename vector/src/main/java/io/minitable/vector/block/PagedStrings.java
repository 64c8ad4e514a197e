package io.minitable.vector.block;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.minitable.vector.heap.Heap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A plain column's values in pages. A page is the lengths of its values as varints and then their bytes, compressed
 * with Zstandard if that makes it shorter. Ahead of the pages are their number and, for each, the row after its last, the
 * offset of its end and its size when uncompressed. A NULL row is empty.
 */
final class PagedStrings implements PlainColumn.Stored {
    private static final int MAX_PAGE_ROWS = 1024;
    private static final int FULL_PAGE_BYTES = 16 << 10;
    private static final int PAGE_ENTRY_BYTES = 3 * Integer.BYTES;

    private final int rowCount;
    private final int pageCount;
    private final Bytes directory;
    private final Bytes pages;

    private record Page(int endRow, int plainBytes, ByteBuffer stored) {}

    PagedStrings(ColumnLayout layout) {
        this.rowCount = layout.rowCount();
        this.pageCount = layout.values().getInt(0);
        this.directory = layout.values().slice(Integer.BYTES, pageCount * PAGE_ENTRY_BYTES);
        this.pages = layout.values().from(Integer.BYTES + directory.size());
    }

    static byte[] encode(ByteValues values, boolean compressed) {
        List<Page> pages = new ArrayList<>();
        int storedBytes = 0;
        for (int from = 0; from < values.rowCount(); from = pages.getLast().endRow) {
            pages.add(compressed ? compress(page(values, from)) : page(values, from));
            storedBytes += pages.getLast().stored.remaining();
        }
        ByteBuffer out = ColumnLayout.begin(
                values.rowCount(),
                values.nulls,
                0,
                0,
                0,
                Integer.BYTES + pages.size() * PAGE_ENTRY_BYTES + storedBytes);
        out.putInt(pages.size());
        int end = 0;
        for (Page page : pages) {
            end += page.stored.remaining();
            out.putInt(page.endRow).putInt(end).putInt(page.plainBytes);
        }
        pages.forEach(page -> out.put(page.stored));
        return ColumnLayout.arrayOf(out);
    }

    private static Page page(ByteValues values, int from) {
        int to = from;
        int size = 0;
        while (to < values.rowCount() && to - from < MAX_PAGE_ROWS && size < FULL_PAGE_BYTES) {
            int length = values.lengths[to++];
            size += CodedOutputStream.computeUInt32SizeNoTag(length) + length;
        }
        byte[] page = Heap.bytes(size);
        CodedOutputStream out = CodedOutputStream.newInstance(page);
        try {
            for (int row = from; row < to; row++) {
                out.writeUInt32NoTag(values.lengths[row]);
            }
            for (int row = from; row < to; row++) {
                if (values.lengths[row] > 0) {
                    out.writeRawBytes(values.arrays[row], values.offsets[row], values.lengths[row]);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Page(to, size, ByteBuffer.wrap(page));
    }

    /** A gain of under an eighth is not worth what every scan would pay for it. */
    private static Page compress(Page page) {
        byte[] packed = Compression.compress(ColumnLayout.arrayOf(page.stored));
        return packed.length < page.plainBytes - page.plainBytes / 8
                ? new Page(page.endRow, page.plainBytes, ByteBuffer.wrap(packed))
                : page;
    }

    private int entry(int page, int field) {
        return page < 0 ? 0 : directory.getInt(page * PAGE_ENTRY_BYTES + field * Integer.BYTES);
    }

    private int pageOf(int row) {
        int low = 0;
        int high = pageCount - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (row < entry(middle, 0)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    @Override
    public BytesColumn.Reader reader() {
        return new PageReader();
    }

    /** Holds the page of the last row sought. */
    private final class PageReader implements BytesColumn.Reader {
        private final int[] starts = Heap.ints(Math.min(rowCount, MAX_PAGE_ROWS) + 1);
        private byte[] packed = {};
        private byte[] page = {};
        private int firstRow;
        private int endRow;
        private int index;

        @Override
        public void seek(int row) {
            if (row < firstRow || row >= endRow) {
                load(pageOf(row));
            }
            index = row - firstRow;
        }

        private void load(int number) {
            int start = entry(number - 1, 1);
            int storedBytes = entry(number, 1) - start;
            int plainBytes = entry(number, 2);
            page = withRoom(page, plainBytes);
            if (storedBytes == plainBytes) {
                pages.get(start, page, 0, storedBytes);
            } else {
                packed = withRoom(packed, storedBytes);
                pages.get(start, packed, 0, storedBytes);
                Compression.decompress(packed, storedBytes, page, plainBytes);
            }
            firstRow = entry(number - 1, 0);
            endRow = entry(number, 0);
            findStarts(endRow - firstRow, plainBytes);
        }

        private static byte[] withRoom(byte[] buffer, int size) {
            return buffer.length >= size ? buffer : Heap.bytes(size + size / 4);
        }

        private void findStarts(int rows, int plainBytes) {
            int signs = 0;
            starts[0] = rows;
            for (int i = 0, end = rows; i < rows; i++) {
                signs |= page[i];
                end += page[i];
                starts[i + 1] = end;
            }
            if (signs < 0) {
                findStartsOfLongValues(rows, plainBytes);
            }
        }

        /** For a page in which some length takes more than one byte. */
        private void findStartsOfLongValues(int rows, int plainBytes) {
            CodedInputStream lengths = CodedInputStream.newInstance(page, 0, plainBytes);
            starts[0] = 0;
            try {
                for (int i = 0; i < rows; i++) {
                    starts[i + 1] = starts[i] + lengths.readRawVarint32();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            int first = lengths.getTotalBytesRead();
            for (int i = 0; i <= rows; i++) {
                starts[i] += first;
            }
        }

        @Override
        public byte[] bytes() {
            return page;
        }

        @Override
        public int offset() {
            return starts[index];
        }

        @Override
        public int length() {
            return starts[index + 1] - starts[index];
        }
    }
}
