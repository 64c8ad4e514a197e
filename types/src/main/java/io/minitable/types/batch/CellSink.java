package io.minitable.types.batch;

import org.jspecify.annotations.Nullable;

/** Takes the cells of a row, in the order of its columns. */
public interface CellSink {
    /** Adds a {@link CellType raw} value. Text may also be given as its UTF-8 bytes. */
    void addRaw(CellType type, @Nullable Object raw);
}
