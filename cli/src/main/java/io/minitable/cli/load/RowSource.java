package io.minitable.cli.load;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A file's rows, in order. */
interface RowSource extends Closeable {
    SqlState BAD_FILE = new SqlState("22P04");

    /** The next row's values by the position of their column, or null after the last row. */
    @Nullable
    Map<Integer, Value> next() throws IOException;

    /** Where the latest row starts, such as {@code line 7}. */
    String place();

    /** How much of the file has been read, from 0 to 1. */
    double progress();

    /** What the user should know of how the file was read. */
    default List<String> notes() {
        return List.of();
    }

    /** What the user should know of the rows that have been read. */
    default List<String> closingNotes() {
        return List.of();
    }

    static MinitableException badFile(String place, String cause, String hint) {
        return BAD_FILE.error(place + ": " + cause, hint);
    }
}
