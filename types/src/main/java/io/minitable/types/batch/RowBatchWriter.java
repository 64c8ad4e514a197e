package io.minitable.types.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.minitable.protocol.RowBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a batch, row after row. A cell is a byte that says whether it has a value, then the value. */
public final class RowBatchWriter {
    private final List<String> types;
    private final CellType[] cells;
    private final ByteString.Output bytes = ByteString.newOutput();
    private final CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    private int rowCount;

    public RowBatchWriter(List<String> types) {
        this.types = types;
        this.cells = CellType.of(types);
    }

    /** Adds a raw value. Text may also be given as its UTF-8 bytes. */
    public void add(int column, @Nullable Object raw) {
        try {
            out.writeBoolNoTag(raw != null);
            if (raw instanceof byte[] plain) {
                out.writeByteArrayNoTag(plain);
            } else if (raw != null) {
                cells[column].encode(out, raw);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        endCell(column);
    }

    /** Adds an integer of any size, a date as days or a time as microseconds. */
    public void addLong(int column, long number) {
        try {
            out.writeBoolNoTag(true);
            out.writeSInt64NoTag(number);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        endCell(column);
    }

    /** Adds a blob, or a text as its UTF-8 bytes. */
    public void addBytes(int column, byte[] source, int offset, int length) {
        try {
            out.writeBoolNoTag(true);
            out.writeUInt32NoTag(length);
            out.writeRawBytes(source, offset, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        endCell(column);
    }

    /** Begins a row with so many cells that are encoded already. */
    void addCells(int count, byte[] source, int offset, int length) {
        try {
            out.writeRawBytes(source, offset, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        endCell(count - 1);
    }

    /** Adds a list of Java values as its length and then a cell for each. */
    public void addList(int column, @Nullable Object list) {
        try {
            writeValue(types.get(column), cells[column], list);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        endCell(column);
    }

    private void writeValue(String type, CellType cell, @Nullable Object value) throws IOException {
        out.writeBoolNoTag(value != null);
        if (value instanceof List<?> elements) {
            String elementType = JavaValues.elementOf(type);
            CellType elementCell = CellType.of(elementType);
            out.writeUInt32NoTag(elements.size());
            for (Object element : elements) {
                writeValue(elementType, elementCell, element);
            }
        } else if (value != null) {
            cell.encode(out, JavaValues.toRaw(type, cell, value));
        }
    }

    private void endCell(int column) {
        if (column == cells.length - 1) {
            rowCount++;
        }
    }

    public int sizeBytes() {
        return out.getTotalBytesWritten();
    }

    public RowBatch finish() {
        try {
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return RowBatch.newBuilder()
                .addAllTypes(types)
                .setRowCount(rowCount)
                .setCells(bytes.toByteString())
                .build();
    }
}
