package io.minitable.vector.standing;

import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Page;
import io.minitable.vector.scan.KeyTable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which rows share their summaries. Mostly each row is a scope of its own, and then this holds nothing. */
final class Scopes {
    private final boolean isInParts;

    /** Null while each row is its own scope. */
    private @Nullable KeyTable byKey;

    private int rowCount;
    private int[] scopes = {};
    private byte[] parts = {};

    /** Each scope's rows, as a linked list of rows plus one. */
    private int[] firstRows = {};

    private int[] nextRows = {};

    /** If it is in parts, the last key is the hash part. */
    Scopes(boolean isInParts) {
        this.isInParts = isInParts;
    }

    /** Takes in the keys of the next rows. */
    void addRows(Page keys, boolean areUnique) {
        int first = rowCount;
        rowCount += keys.rowCount();
        if (areUnique && !isInParts) {
            return;
        }
        int keyCount = keys.columns().size() - (isInParts ? 1 : 0);
        byKey = byKey == null ? new KeyTable(keys.types().subList(0, keyCount)) : byKey;
        int[] found = byKey.numbersOf(keys.columns().subList(0, keyCount), keys.rowCount());
        scopes = Heap.ensureCapacity(scopes, rowCount, first / 4);
        parts = parts.length < rowCount ? Heap.copyOf(parts, scopes.length) : parts;
        nextRows = Heap.ensureCapacity(nextRows, rowCount, first / 4);
        firstRows = Heap.ensureCapacity(firstRows, byKey.size(), firstRows.length / 4);
        for (int i = 0; i < found.length; i++) {
            int row = first + i;
            scopes[row] = found[i];
            parts[row] = isInParts ? (byte) keys.columns().getLast().values()[i] : 0;
            nextRows[row] = firstRows[found[i]];
            firstRows[found[i]] = row + 1;
        }
    }

    int rowCount() {
        return rowCount;
    }

    int count() {
        return byKey == null ? rowCount : byKey.size();
    }

    int scopeOf(int row) {
        return byKey == null ? row : scopes[row];
    }

    int partOf(int row) {
        return isInParts ? parts[row] : 0;
    }

    int firstRow(int scope) {
        return byKey == null ? scope : firstRows[scope] - 1;
    }

    int[] rowsOf(int[] some) {
        IntStream.Builder rows = IntStream.builder();
        for (int scope : some) {
            for (int row = firstRow(scope); row >= 0; row = nextRow(row)) {
                rows.add(row);
            }
        }
        return rows.build().toArray();
    }

    /** The next row of the same scope, or -1. */
    int nextRow(int row) {
        return byKey == null ? -1 : nextRows[row] - 1;
    }

    long sizeBytes() {
        return (byKey == null ? 0 : byKey.sizeBytes())
                + parts.length
                + (long) Integer.BYTES * (scopes.length + firstRows.length + nextRows.length);
    }
}
