package io.minitable.vector.derive;

import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.scan.Source;
import io.minitable.vector.scan.Unsupported;
import java.util.List;
import java.util.function.BiConsumer;

/** One query's join to a small side, whose index is kept for other queries under the side's name. */
final class Joining {
    /** What an index takes for a row, beyond its values. */
    private static final int BYTES_A_ROW = 100;

    private record Key(String side, List<SqlType> types, List<Boolean> matchNulls) {}

    private final Step.Join step;
    private final DerivedCache cache;
    private final SideIndex side;

    Joining(Step.Join step, DerivedCache cache) {
        Broadcast rows = step.side();
        if (rows.bytes() + (long) BYTES_A_ROW * rows.rowCount() > cache.maxEntryBytes()) {
            throw new Unsupported("a large side of a join");
        }
        if (step.keys().stream().map(key -> key.value().type()).anyMatch(Joining::hasEqualSpellings)) {
            throw new Unsupported("a join on values with several spellings");
        }
        var key = new Key(
                rows.name(),
                step.columns().stream().map(Variable::type).toList(),
                step.keys().stream().map(each -> each.matchesNull()).toList());
        this.step = step;
        this.cache = cache;
        this.side = cache.get(
                key,
                SideIndex.class,
                () -> new SideIndex(SideColumns.of(key.types, rows.batches()), rows.rowCount(), key.matchNulls));
    }

    private static boolean hasEqualSpellings(SqlType type) {
        return type.is(PgType.BPCHAR) || type.is(PgType.JSONB);
    }

    void apply(DerivedSource input, long[] wanted, BiConsumer<Source, long[]> output) {
        var selection = new Selection(input.rowCount(), wanted);
        List<BlockColumn> keys = step.keys().stream()
                .map(key -> Failures.raise(input.column(key.value(), wanted)))
                .toList();
        int[] groups = side.groupsOf(keys, selection, cache);
        if (side.isUnique) {
            matchOnce(input, selection, groups, output);
        } else {
            matchRepeatedly(input, selection, groups, output);
        }
    }

    /** The array has each row's group, and is given its match instead. */
    private void matchOnce(DerivedSource input, Selection selection, int[] matches, BiConsumer<Source, long[]> output) {
        for (int i = 0; i < matches.length; i++) {
            matches[i] = side.firstRows[matches[i]];
        }
        long[] rows =
                step.keepsUnmatched() ? selection.wanted.clone() : selection.wantedExcept(matches, side.unmatched());
        output.accept(new MatchedRows(input, selection, matches, step.columns(), side.columns), rows);
    }

    private void matchRepeatedly(
            DerivedSource input, Selection selection, int[] groups, BiConsumer<Source, long[]> output) {
        int[] times = new int[groups.length];
        for (int i = 0; i < groups.length; i++) {
            groups[i] = side.sizeOf(groups[i]) == 0 ? 0 : groups[i];
            times[i] = selection.wants(i) && (groups[i] != 0 || step.keepsUnmatched()) ? side.sizeOf(groups[i]) : 0;
        }
        for (var repeats = new Repeats(times); repeats.hasNext(); ) {
            Repeats.Part part = repeats.next(selection.rows);
            int[] matches = new int[part.count()];
            for (int i = 0; i < matches.length; i++) {
                matches[i] = side.rows[side.starts[groups[part.positions()[i]]] + part.places()[i]];
            }
            RepeatedRows.AddedColumns columns = (position, rows, source) ->
                    Gather.of(side.columns.get(position), Gather.at(matches, rows), rows, source.scratch);
            output.accept(new RepeatedRows(input, part, step.columns(), columns), Bitmaps.all(part.count()));
        }
    }
}
