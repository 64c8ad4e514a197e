package io.minitable.vector.relational;

import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.page.Column;
import io.minitable.vector.scan.KeyTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of a left and a right row that have equal keys, each with the number of a row in their join. It serves any masks over the
 * same keys, and enters a row when the first of them has it. Pairs are only added, unless the key of a row that was entered changes.
 */
final class Pairs extends Node {
    private final List<Key> keys;
    private final JoinKind kind;
    private final Side left;
    private final Side right;
    private final List<@Nullable Dictionary> dictionaries = new ArrayList<>();
    private KeyTable table;

    /** Two columns whose values are alike, and are compared as those of a type that holds either. */
    record Key(ColumnNode left, ColumnNode right, SqlType type, boolean matchesNulls) {}

    /** The rows of one side that were entered. Those of one key are linked in the order in which they came. */
    private static final class Side {
        private final List<ColumnNode> columns;
        private final BitSet entered = new BitSet();
        private final RowMap firstOfKey = new RowMap();
        private final RowMap lastOfKey = new RowMap();
        private final RowMap nextOfRow = new RowMap();
        private final RowMap rowOfPair = new RowMap();

        /** The pair in which a row has no partner, once it has needed one. */
        private final RowMap paddingOfRow = new RowMap();

        Side(List<ColumnNode> columns) {
            this.columns = columns;
        }

        List<RowMap> maps() {
            return List.of(firstOfKey, lastOfKey, nextOfRow, rowOfPair, paddingOfRow);
        }

        void link(int row, int key) {
            int last = lastOfKey.get(key);
            if (last == RowMap.NONE) {
                firstOfKey.set(key, row);
            } else {
                nextOfRow.set(last, row);
            }
            lastOfKey.set(key, row);
        }
    }

    private Pairs(Dataflow flow, JoinKind kind, List<Key> keys) {
        super(flow, keys.stream().flatMap(key -> Stream.of(key.left, key.right)).toList());
        this.keys = keys;
        this.kind = kind;
        this.left = new Side(keys.stream().map(Key::left).toList());
        this.right = new Side(keys.stream().map(Key::right).toList());
        this.table = newTable();
    }

    /**
     * The join of two relations.
     *
     * @param residual leaves, of the pairs with equal keys, those that meet the rest of the condition
     */
    static View join(JoinKind kind, View left, View right, List<Key> keys, Function<View, Mask> residual) {
        Dataflow flow = left.rows().flow;
        List<Mask> masks = List.of(left.rows(), right.rows());
        // Without keys, only the masks tell which relations are joined.
        Pairs pairs = flow.shared(
                Pairs.class, List.of(kind, keys.isEmpty() ? masks : keys), () -> new Pairs(flow, kind, keys));
        Mask equal = Mask.of(
                "equal",
                listOf(masks, pairs),
                () -> pairs.among(left.rows().rows(), right.rows().rows()));
        Map<Variable, ColumnNode> ofRight =
                right.through(equal, pairs, pairs.right.rowOfPair).columns();
        View joined = left.through(equal, pairs, pairs.left.rowOfPair)
                .with(List.copyOf(ofRight.keySet()), List.copyOf(ofRight.values()))
                .sortedBy(left.order().stream()
                        .map(key -> key.through(pairs, pairs.left.rowOfPair))
                        .toList());
        Mask matched = residual.apply(joined);
        return joined.withRows(
                kind == JoinKind.INNER
                        ? matched
                        : Mask.of(
                                "padded",
                                listOf(masks, pairs, matched),
                                () -> pairs.padded(
                                        matched.rows(),
                                        left.rows().rows(),
                                        right.rows().rows())));
    }

    private KeyTable newTable() {
        dictionaries.clear();
        keys.forEach(key -> dictionaries.add(ComputedColumn.newDictionary(key.type)));
        return new KeyTable(keys.stream().map(Key::type).toList());
    }

    @Override
    Changes update() {
        if (Stream.of(left, right)
                .allMatch(side -> changesOf(side.columns).among(side.entered).isEmpty())) {
            return Changes.NONE;
        }
        table = newTable();
        for (Side side : List.of(left, right)) {
            side.entered.clear();
            side.maps().forEach(RowMap::clear);
        }
        return Changes.ALL;
    }

    /** The pairs whose rows are both in these sets. */
    private BitSet among(BitSet lefts, BitSet rights) {
        enter(right, left, rights, false);
        enter(left, right, lefts, kind.keepsLeft());
        account();
        long[] pairs = Bitmaps.none(left.rowOfPair.size());
        for (int pair = 0; pair < left.rowOfPair.size(); pair++) {
            int leftRow = left.rowOfPair.get(pair);
            int rightRow = right.rowOfPair.get(pair);
            if ((leftRow | rightRow) >= 0 && lefts.get(leftRow) && rights.get(rightRow)) {
                Bitmaps.set(pairs, pair);
            }
        }
        return BitSet.valueOf(pairs);
    }

    /** A row that is padded at once keeps its place among the others, as it does in PostgreSQL's left joins. */
    private void enter(Side side, Side other, BitSet wanted, boolean padsAtOnce) {
        int[] rows = RowSets.list(RowSets.without(wanted, side.entered));
        List<Column> values = new ArrayList<>();
        for (int i = 0; i < keys.size(); i++) {
            values.add(side.columns.get(i).at(rows).as(keys.get(i).type, dictionaries.get(i)));
        }
        int[] numbers = table.numbersOf(values, rows.length);
        for (int i = 0; i < rows.length; i++) {
            int partner = RowMap.NONE;
            if (canMatch(values, i)) {
                side.link(rows[i], numbers[i]);
                partner = other.firstOfKey.get(numbers[i]);
            }
            if (partner == RowMap.NONE && padsAtOnce) {
                padding(side, other, rows[i]);
            }
            for (; partner != RowMap.NONE; partner = other.nextOfRow.get(partner)) {
                side.rowOfPair.add(rows[i]);
                other.rowOfPair.add(partner);
            }
            flow.requireProportionate(side.rowOfPair.size());
        }
        side.entered.or(wanted);
    }

    private boolean canMatch(List<Column> values, int place) {
        for (int i = 0; i < keys.size(); i++) {
            if (values.get(i).isNull(place) && !keys.get(i).matchesNulls) {
                return false;
            }
        }
        return true;
    }

    private static int padding(Side side, Side other, int row) {
        if (side.paddingOfRow.get(row) == RowMap.NONE) {
            side.paddingOfRow.set(row, side.rowOfPair.size());
            side.rowOfPair.add(row);
            other.rowOfPair.add(RowMap.NONE);
        }
        return side.paddingOfRow.get(row);
    }

    /** The matched pairs, and one for each row that is kept without a partner. */
    private BitSet padded(BitSet matched, BitSet lefts, BitSet rights) {
        var all = (BitSet) matched.clone();
        int[] pairs = RowSets.list(matched);
        if (kind.keepsLeft()) {
            pad(left, right, lefts, pairs, all);
        }
        if (kind.keepsRight()) {
            pad(right, left, rights, pairs, all);
        }
        return all;
    }

    private static void pad(Side side, Side other, BitSet rows, int[] matched, BitSet into) {
        for (int row : RowSets.list(RowSets.without(rows, RowSets.of(side.rowOfPair.get(matched))))) {
            into.set(padding(side, other, row));
        }
    }

    @Override
    long sizeBytes() {
        return table.sizeBytes()
                + Stream.of(left, right)
                        .flatMap(side -> side.maps().stream())
                        .mapToLong(RowMap::sizeBytes)
                        .sum()
                + dictionaries.stream()
                        .mapToLong(dictionary -> dictionary == null ? 0 : dictionary.sizeBytes())
                        .sum();
    }
}
