package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.IndirectColumn;
import io.minitable.vector.block.PlainColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the rows whose string is one of some constants, or else is none of them. A coded column is tested by its codes. */
final class StringMembership extends BatchCondition {
    private final Strings strings;
    private final byte[][] members;
    private final boolean inside;
    private final Vector codes = new Vector();
    private final Map<IndirectColumn.Codes, Codes> byDictionary = new HashMap<>();

    /** The test for the first {@code known} codes of a dictionary. */
    private record Codes(long known, Membership test) {}

    StringMembership(Scalar operand, List<byte[]> members, boolean inside) {
        this.strings = new Strings(operand);
        this.members = members.stream().sorted(Arrays::compareUnsigned).toArray(byte[][]::new);
        this.inside = inside;
    }

    @Override
    public void keep(Selection rows) {
        IndirectColumn coded = numbered(strings.open(rows));
        if (coded != null) {
            Membership test = testOf(coded);
            if (!test.keepStored(coded.numbers(), rows)) {
                test.keep(rows);
            }
        } else {
            super.keep(rows);
        }
    }

    private static @Nullable IndirectColumn numbered(BytesColumn column) {
        return switch (column) {
            case CodedColumn coded -> coded.indirect();
            case IndirectColumn indirect -> indirect;
            case PlainColumn _ -> null;
        };
    }

    private Membership testOf(IndirectColumn coded) {
        IndirectColumn.Codes dictionary = coded.values();
        Codes known = byDictionary.get(dictionary);
        if (known == null || known.known <= coded.numbers().max()) {
            long size = dictionary.size();
            ValueSet found = ValueSet.of(
                    Arrays.stream(members).mapToLong(dictionary::find).filter(code -> code >= 0));
            known = new Codes(size, new Membership(this::codesOf, false, inside ? found : found.complement()));
            byDictionary.put(dictionary, known);
        }
        return known.test;
    }

    private Vector codesOf(Selection batch) {
        return ColumnValues.read(requireNonNull(numbered(strings.open(batch))).numbers(), batch, codes);
    }

    @Override
    void test(Selection batch, long[] mask) {
        Vector rows = strings.evaluate(batch);
        Arrays.fill(mask, 0);
        for (int i = 0; i < rows.count; i++) {
            if (!rows.isNull(i) && isMember(strings.at(rows.values[i])) == inside) {
                Bitmaps.set(mask, i);
            }
        }
    }

    private boolean isMember(BytesColumn.Reader cell) {
        for (int low = 0, high = members.length; low < high; ) {
            int middle = (low + high) >>> 1;
            int order = Strings.compare(cell, members[middle]);
            if (order == 0) {
                return true;
            }
            low = order > 0 ? middle + 1 : low;
            high = order < 0 ? middle : high;
        }
        return false;
    }
}
