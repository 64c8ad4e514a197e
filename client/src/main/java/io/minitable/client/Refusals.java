package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.Mutation;

/** The errors of writes that a tablet has refused one by one. Each names only its own key, since requests are shared. */
final class Refusals {
    private static final String REOPEN = "Open the table again, to see the columns that it has now.";

    private Refusals() {}

    static MinitableException lockedTooLong(Key key) {
        return SqlState.OVERLOADED.error(
                "row (" + key + ") stayed locked by another commit", "Nothing was written. Try again.");
    }

    /** Takes a result below 0. */
    static MinitableException of(long result, Key key) {
        return switch (Mutation.Refusal.forNumber((int) -result)) {
            case ROW_TOO_LARGE ->
                SqlState.LIMIT_EXCEEDED.error(
                        "the write would make row (" + key + ") larger than " + RowValue.MAX_BYTES + " bytes");
            case DISK_FULL ->
                SqlState.DISK_FULL.error(
                        "the disk of the tablet server that has row (" + key + ") is full",
                        "Free some space, delete rows, drop a table or add a tablet server.");
            case DROPPED_COLUMN ->
                SqlState.UNDEFINED_COLUMN.error(
                        "the write has a value for a column that has been dropped, or that a rollback has changed",
                        REOPEN);
            case NO_DEFAULT ->
                SqlState.FEATURE_NOT_SUPPORTED.error(
                        "the table has a new column whose default cannot be filled in", REOPEN);
            case GENERATED_VALUE ->
                SqlState.GENERATED_ALWAYS.error(
                        "the write gives a generated column of row (" + key + ") another value than its key does",
                        "Leave such columns out, or give them null.");
            case GENERATION_FAILS ->
                new SqlState("22000")
                        .error(
                                "a generated column cannot be computed from the key (" + key + ")",
                                "An INSERT of this key tells why, unless an ALTER TABLE is only about to add the column.");
            case GENERATED_NULL ->
                SqlState.NOT_NULL_VIOLATION.error(
                        "a generated column that is NOT NULL would be null for the key (" + key + ")");
            case RENAMED_TABLE ->
                SqlState.UNDEFINED_TABLE.error("the table was renamed", "Nothing was written. Open the table again.");
            case LOCKED_KEY -> lockedTooLong(key);
            case FOREIGN_CELLS -> WriteShapes.misfit();
            case null, default -> SqlState.INTERNAL_ERROR.error("a tablet gave the unknown result " + result);
        };
    }
}
