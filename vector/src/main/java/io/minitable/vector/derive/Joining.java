package io.minitable.vector.derive;

import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Source;
import io.minitable.vector.scan.Unsupported;
import java.util.List;
import java.util.function.BiConsumer;

/** One query's join to a small side, whose index is kept for other queries under the side's name. */
final class Joining {
    /** The most that an index of one key takes for a row, beyond its values. One of dense integers takes none. */
    private static final int BYTES_A_ROW = 64;

    private record Key(String side, List<SqlType> types, List<Boolean> matchNulls) {}

    private final Step.Join step;
    private final DerivedCache cache;
    private final SideIndex side;

    Joining(Step.Join step, DerivedCache cache) {
        Broadcast rows = step.side();
        if (rows.bytes() + (long) BYTES_A_ROW * rows.rowCount() > cache.maxBytes()) {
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
        this.side =
                cache.get(key, SideIndex.class, () -> new SideIndex(SideColumns.of(key.types, rows), key.matchNulls));
    }

    private static boolean hasEqualSpellings(SqlType type) {
        return type.is(PgType.BPCHAR) || type.is(PgType.JSONB);
    }

    void apply(DerivedSource input, long[] wanted, BiConsumer<Source, long[]> output) {

        List<BlockColumn> keys = step.keys().stream()
                .map(key -> Failures.raise(input.column(key.value(), wanted)))
                .toList();
        if (side.isUnique && keys.stream().allMatch(Joining::isConstant)) {
            matchAll(input, keys, wanted, output);
            return;
        }
        var selection = new Selection(input.rowCount(), wanted);
        int[] groups = side.groupsOf(keys, selection, cache);
        if (side.isUnique) {
            matchOnce(input, selection, groups, output);
        } else {
            matchRepeatedly(input, selection, groups, output);
        }
    }

    private static boolean isConstant(BlockColumn key) {
        return (key instanceof IntegerColumn || key instanceof CodedColumn)
                && !key.nulls().any()
                && Gather.least(key) == Gather.greatest(key);
    }

    /** A block's rows all have one match if the join is on the start of the table's key. */
    private void matchAll(
            DerivedSource input, List<BlockColumn> keys, long[] wanted, BiConsumer<Source, long[]> output) {
        int match = side.groupsOf(keys, new Selection(1, Bitmaps.all(1)), cache)[0];
        if (match != SideIndex.UNMATCHED || step.keepsUnmatched()) {
            MatchedRows.SideValues values =
                    (position, _) -> Gather.repeated(side.columns.get(position), match, input.rowCount());
            output.accept(new MatchedRows(input, step.columns(), values), wanted);
        }
    }

    private void matchOnce(DerivedSource input, Selection selection, int[] matches, BiConsumer<Source, long[]> output) {
        long[] matched = selection.wantedExcept(matches, SideIndex.UNMATCHED);
        MatchedRows.SideValues values = (position, wanted) -> {
            Selection rows = selection.isDense ? new Selection(input.rowCount(), wanted) : selection;
            int[] from = selection.isDense ? Gather.at(matches, rows) : matches;
            BlockColumn column = side.columns.get(position);
            // Mostly the row that stands for no match is the side's only NULL.
            return column.nulls().count() > 1
                    ? Gather.of(column, from, rows, input.scratch)
                    : Gather.withNulls(column, from, rows, Bitmaps.without(wanted, matched), input.scratch);
        };
        output.accept(
                new MatchedRows(input, step.columns(), values),
                (step.keepsUnmatched() ? selection.wanted : matched).clone());
    }

    private void matchRepeatedly(
            DerivedSource input, Selection selection, int[] groups, BiConsumer<Source, long[]> output) {
        int[] times = Heap.ints(groups.length);
        for (int i = 0; i < groups.length; i++) {
            boolean isKept = selection.wants(i) && (groups[i] != SideIndex.UNMATCHED || step.keepsUnmatched());
            times[i] = isKept ? side.startOf(groups[i] + 1) - side.startOf(groups[i]) : 0;
        }
        for (var repeats = new Repeats(times); repeats.hasNext(); ) {
            Repeats.Part part = repeats.next(selection.rows);
            int[] matches = Heap.ints(part.count());
            for (int i = 0; i < matches.length; i++) {
                matches[i] = side.startOf(groups[part.positions()[i]]) + part.places()[i];
            }
            RepeatedRows.AddedColumns columns = (position, rows, source) ->
                    Gather.of(side.columns.get(position), Gather.at(matches, rows), rows, source.scratch);
            output.accept(new RepeatedRows(input, part, step.columns(), columns), Bitmaps.all(part.count()));
        }
    }
}
