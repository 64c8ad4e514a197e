package io.minitable.types.batch;

import com.google.protobuf.CodedInputStream;
import io.minitable.protocol.RowBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a batch in order, and can pass over those that are not wanted. For one thread. */
final class BatchReader {

    private final RowBatch batch;
    private final CellType[] cells;
    private final boolean hasLists;
    private final CodedInputStream in;

    /** For a batch without lists. */
    BatchReader(RowBatch batch) {
        this(batch, CellType.of(batch.getTypesList()), false);
    }

    BatchReader(RowBatch batch, CellType[] cells, boolean hasLists) {
        this.batch = batch;
        this.cells = cells;
        this.hasLists = hasLists;
        this.in = batch.getCells().newCodedInput();
    }

    /** The Java values of the next row. */
    @Nullable
    Object[] next() {
        @Nullable Object[] values = new Object[cells.length];
        try {

            for (int i = 0; i < cells.length; i++) {
                if (in.readBool()) {
                    values[i] = cells[i] == CellType.LIST && hasLists ? list(batch.getTypes(i)) : value(cells[i]);
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return values;
    }

    private Object value(CellType cell) throws IOException {
        return JavaValues.fromRaw(cell, cell.decode(in));
    }

    private List<@Nullable Object> list(String type) throws IOException {
        String elementType = JavaValues.elementOf(type);
        CellType cell = CellType.of(elementType);
        List<@Nullable Object> elements = new ArrayList<>();
        for (int left = in.readUInt32(); left > 0; left--) {
            elements.add(!in.readBool() ? null : cell == CellType.LIST ? list(elementType) : value(cell));
        }
        return elements;
    }

    /** Passes over all the rows, and gives where each starts and where the last one ends. */
    int[] offsets() {
        int[] offsets = new int[batch.getRowCount() + 1];
        try {
            for (int row = 1; row < offsets.length; row++) {
                for (CellType cell : cells) {
                    if (in.readBool()) {
                        skip(cell);
                    }
                }
                offsets[row] = in.getTotalBytesRead();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return offsets;
    }

    /** Passes over a value that is not NULL, without copying a long one. */
    private void skip(CellType cell) throws IOException {
        if (cell == CellType.VARCHAR || cell == CellType.BLOB) {
            in.skipRawBytes(in.readRawVarint32());
        } else {
            Object _ = cell.decode(in);
        }
    }
}
