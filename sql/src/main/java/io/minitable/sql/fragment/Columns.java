package io.minitable.sql.fragment;

import io.minitable.core.TableSchema;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;

/**
 * The variables of a fragment. They are numbered by what they stand for, so the same expression in two queries is an
 * equal {@code Scalar}, and can be the key of a cache.
 */
public final class Columns {
    private static final int FIRST_HIDDEN = 100_000;
    private static final int FIRST_ADDED = 200_000;
    private static final int FIRST_RESULT = 300_000;

    /** The commit timestamp of the row's version. */
    public static final Variable COMMIT_TIMESTAMP = of(FIRST_HIDDEN, SqlType.BIGINT);

    /**
     * The hash by which the row was sampled, which only shards have: that of its site, or else of its key. It is used
     * only as {@code HASH & constant}.
     */
    public static final Variable HASH = of(FIRST_HIDDEN + 1, SqlType.BIGINT);

    /** The hash of the row's whole key. A shard tells rows apart by it, and no fragment names it. */
    public static final Variable KEY_HASH = of(FIRST_HIDDEN + 2, SqlType.BIGINT);

    private Columns() {}

    /** The table's column at a position of its schema, which is the variable's id. */
    public static Variable stored(int position, SqlType type) {
        return of(position, type);
    }

    /** The value of the table's column at a position. Servers hold an array as text, and read it like any other expression. */
    public static Scalar read(int position, SqlType type) {
        return type.kind().isArray()
                ? PlanFunction.ARRAY_OF_CELL.call(type, stored(position, SqlType.TEXT))
                : stored(position, type);
    }

    public static boolean isStored(Variable variable) {
        return variable.id() < FIRST_HIDDEN;
    }

    /** A column that a {@link Step} adds. They are counted through all the steps, from 0. */
    public static Variable added(int index, SqlType type) {
        return of(FIRST_ADDED + index, type);
    }

    /** A column of the result: the outputs, and then the aggregates. */
    public static Variable result(int position, SqlType type) {
        return of(FIRST_RESULT + position, type);
    }

    public static int resultPosition(Variable result) {
        return result.id() - FIRST_RESULT;
    }

    /** What a column is called in an engine's relation of rows. */
    public static String name(Variable column) {
        if (isStored(column)) {
            return RowBatches.columnName(column.id());
        }
        if (column.id() >= FIRST_ADDED) {
            return "added" + (column.id() - FIRST_ADDED);
        }
        return column.equals(HASH) ? "_hash" : TableSchema.COMMIT_TIMESTAMP;
    }

    static Variable of(int id, SqlType type) {
        return new Variable(id, "c", type);
    }
}
