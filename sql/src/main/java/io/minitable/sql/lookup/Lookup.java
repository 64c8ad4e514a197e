package io.minitable.sql.lookup;

import io.minitable.core.TableSchema;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query whose rows tell which keys of one table are wanted. */
public final class Lookup {
    private final Scan target;
    private final Relation query;
    private final List<Match> matches;
    private final boolean nullWantsAll;

    /** The target's own conditions that may fix the leading columns of its key. */
    private final List<Scalar> equalities;

    Lookup(Scan target, List<Scalar> conditions, Demand demand) {
        this.target = target;
        this.query = demand.supplier();
        this.matches = demand.matches();
        this.nullWantsAll = demand.nullWantsAll();
        this.equalities = conditions.stream()
                .filter(condition -> Conditions.comparison(condition)
                        .filter(each -> each.operator().equals("="))
                        .isPresent())
                .toList();
    }

    public Scan target() {
        return target;
    }

    public Relation query() {
        return query;
    }

    private TableSchema schema() {
        return ((Table.Stored) target.table()).schema();
    }

    boolean narrows(KeySelection keys) {
        return matches.stream()
                .anyMatch(match -> keys.isNarrowedBy(schema(), target.columns(), match.own(), match.isEquality()));
    }

    /** The keys that one row of the query asks for. */
    public KeySelection keysOf(@Nullable Object[] row) {
        List<Scalar> conditions = new ArrayList<>(equalities);
        for (int i = 0; i < row.length; i++) {
            Object value = row[i];
            if (value == null) {
                return nullWantsAll ? KeySelection.ALL : new KeySelection(List.of(), true, 0, List.of());
            }
            conditions.add(matches.get(i).against(value));
        }
        return KeySelection.of(schema(), target.columns(), conditions);
    }
}
