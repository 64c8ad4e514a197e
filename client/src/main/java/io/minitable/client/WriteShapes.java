package io.minitable.client;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Mutation;

/** Refuses a write whose bytes were not made for this table. Tablets would store them as they are, and they would be read as other values. */
final class WriteShapes {
    private WriteShapes() {}

    /** Any key may be removed or checked, since that stores nothing. */
    static void require(Write write, TableSchema schema) {
        if (write.kind() == Mutation.Kind.DELETE
                || write.kind() == Mutation.Kind.ERASE
                || write.kind() == Mutation.Kind.CHECK) {
            return;
        }
        if (write.tableId() != schema.tableId()
                || !hasKeyOf(write, schema)
                || (write.kind() != Mutation.Kind.UPDATE && schema.lacksRequiredCell(write.value()))) {
            throw misfit();
        }
    }

    private static boolean hasKeyOf(Write write, TableSchema schema) {
        try {
            return schema.key(write.key().values(schema.keyTypes())).equals(write.key());
        } catch (RuntimeException _) {
            // Foreign bytes fail to decode in any way.
            return false;
        }
    }

    static MinitableException misfit() {
        return SqlState.INVALID_PARAMETER_VALUE.error(
                "the key or the values of a write were not made for this table, or do not fit the table's columns",
                "Make them with the key() and schema() of the Table that you give the write to. To copy a row, put its values().");
    }
}
