package io.minitable.vector.derive;

import io.minitable.core.MinitableException;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.scan.Computed;
import java.util.Map;
import java.util.Objects;

/** Reports and raises the errors of rows. */
final class Failures {
    private Failures() {}

    /** A column with those of the errors that are at wanted rows. */
    static Computed at(BlockColumn column, Map<Integer, MinitableException> byRow, long[] wanted) {
        if (byRow.isEmpty()) {
            return Computed.of(column);
        }
        long[] rows = Bitmaps.none(column.rowCount());
        byRow.keySet().stream().filter(row -> Bitmaps.get(wanted, row)).forEach(row -> Bitmaps.set(rows, row));
        return Bitmaps.count(rows) == 0
                ? Computed.of(column)
                : new Computed(column, new Computed.Failures(rows, row -> Objects.requireNonNull(byRow.get(row))));
    }

    /** The values, for a step that uses every row that it asked for. */
    static BlockColumn raise(Computed computed) {
        Computed.Failures failures = computed.failures();
        if (failures != null) {
            throw failures.errors().apply(Bitmaps.rows(failures.rows())[0]);
        }
        return computed.values();
    }
}
