package io.minitable.vector.derive;

import io.minitable.sql.pattern.ByteAutomaton;
import io.minitable.vector.block.Nulls;
import io.minitable.vector.block.SymbolStrings;

/**
 * Finds an earlier row in which the part that an expression takes has the same codes, and so the same result. Most rows of {@code doc ->> 'os'}
 * are then neither decoded nor parsed. One thread uses it.
 */
final class RepeatedParts {
    static final int NONE = ShortKeys.NONE;

    /** It gives up once it has missed so many rows more than it has found. */
    private static final int MAX_LOSS = 4096;

    private final SymbolSearch search;
    private final RowNulls nulls;
    private final ShortKeys positions;
    private boolean isPending;
    private int loss;

    /** The finder is one of {@link PartFinders}. */
    RepeatedParts(ByteAutomaton finder, SymbolStrings strings, Nulls nulls, int[] rows) {
        this.search = new SymbolSearch(finder, strings, rows);
        this.nulls = new RowNulls(nulls);
        this.positions = new ShortKeys(rows.length);
    }

    /** The position that was noted for a row like this one, or {@link #NONE}. */
    int positionLike(int row) {
        isPending = false;
        if (loss > MAX_LOSS || nulls.has(row)) {
            return NONE;
        }
        int finding = search.search(row);
        int position =
                finding == SymbolSearch.UNKNOWN ? NONE : finding == SymbolSearch.NOTHING ? find(0, 0, 0) : findPart();
        loss += position == NONE ? 1 : -1;
        return position;
    }

    /** The first code may have bytes from before the part too. The state in which it is met says how many. */
    private int findPart() {
        int first = search.start;
        while (search.findingAfter(first) == SymbolSearch.NOTHING) {
            first++;
        }
        int last = first;
        while (last + 1 < search.end && search.findingAfter(last) == SymbolSearch.BEGUN) {
            last++;
        }
        return last - first < ShortKeys.MAX_BYTES ? find(first, last + 1 - first, search.stateBefore(first)) : NONE;
    }

    private int find(int firstCode, int codeCount, int state) {
        int position = positions.find(search.codes, firstCode, codeCount, state);
        isPending = position == NONE;
        return position;
    }

    /** Notes where the result of the last row is. */
    void note(int position) {
        if (isPending) {
            positions.putLast(position);
        }
    }
}
