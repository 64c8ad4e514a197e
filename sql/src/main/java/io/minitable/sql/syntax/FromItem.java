package io.minitable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One source of rows in {@code FROM}. */
public sealed interface FromItem {
    /** A table, view or common table. {@code samplePercent} is the argument of {@code TABLESAMPLE}, and {@code sampleBy} the columns after its {@code BY}. */
    record TableName(Name name, @Nullable Expression samplePercent, List<String> sampleBy) implements FromItem {
        public TableName(Name name, @Nullable Expression samplePercent) {
            this(name, samplePercent, List.of());
        }
    }

    record Derived(Query query, boolean lateral) implements FromItem {}

    record FunctionRows(Expression.Call call, boolean withOrdinality) implements FromItem {}

    /** {@code item AS alias (columns)}. */
    record Aliased(FromItem item, String alias, List<String> columns) implements FromItem {}

    enum JoinKind {
        INNER,
        LEFT,
        RIGHT,
        FULL;

        /** Whether left rows without a partner are in the result. */
        public boolean keepsLeft() {
            return this == LEFT || this == FULL;
        }

        /** Whether right rows without a partner are in the result. */
        public boolean keepsRight() {
            return this == RIGHT || this == FULL;
        }
    }

    /** A cross join is an inner join with no condition. */
    record Join(
            JoinKind kind,
            FromItem left,
            FromItem right,
            @Nullable Expression on,
            List<String> using,
            boolean natural) implements FromItem {}
}
