package io.minitable.vector.standing;

import io.minitable.protocol.GroupChanges;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.pair.PairList;
import io.minitable.vector.pair.PairPage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the plain rows that a shard has sent, as it does from DuckDB, into a whole answer. */
public final class RowsAsChanges {
    private final Fragment fragment;
    private final List<SqlType> keyTypes;
    private final List<SqlType> totalTypes = new ArrayList<>(List.of(SqlType.BIGINT, SqlType.BIGINT));
    private final int firstState;
    private int groupCount;
    private boolean isFirst = true;

    /** The fragment's states are its last aggregates. */
    public RowsAsChanges(Fragment fragment) {
        this.fragment = fragment;
        this.keyTypes = fragment.outputs().stream().map(Scalar::type).toList();
        List<PartialAggregate> totals = fragment.totals();
        totals.forEach(total -> totalTypes.add(total.type()));
        this.firstState = keyTypes.size() + totals.size();
    }

    public GroupChanges next(List<@Nullable Object[]> rows) {
        var changes = GroupChanges.newBuilder().setIsWhole(isFirst);
        isFirst = false;
        List<@Nullable Object[]> totals = new ArrayList<>();
        for (var row : rows) {
            @Nullable Object[] numbered = new Object[totalTypes.size()];
            numbered[0] = groupCount + totals.size();
            numbered[1] = 1;
            System.arraycopy(row, keyTypes.size(), numbered, 2, numbered.length - 2);
            totals.add(numbered);
        }
        changes.addAllKeys(PageCodec.encode(Page.of(keyTypes, rows.size(), rows.iterator())));
        changes.addAllTotals(PageCodec.encode(Page.of(totalTypes, rows.size(), totals.iterator())));
        for (int state = 0; firstState + state < fragment.results().size(); state++) {
            PairList pairs = pairs(rows, state);
            if (pairs.size() > 0) {
                changes.addPairs(PairPage.of(pairs).encoded()).addPairStates(state);
            }
        }
        groupCount += rows.size();
        return changes.build();
    }

    private PairList pairs(List<@Nullable Object[]> rows, int state) {
        PartialAggregate counted = fragment.aggregates().get(firstState - keyTypes.size() + state);
        boolean isWide = ValueCounts.hasWideCodes(counted.arguments().getFirst().type());
        var pairs = new PairList(isWide);
        for (int i = 0; i < rows.size(); i++) {
            if (rows.get(i)[firstState + state] instanceof byte[] encoded) {
                for (var entry = new ValueCounts.Cursor(encoded, isWide); entry.next(); ) {
                    pairs.add(groupCount + i, entry.code(), entry.secondHalf(), entry.count());
                }
            }
        }
        return pairs;
    }
}
