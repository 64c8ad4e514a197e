package io.minitable.gateway.write;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.tree.Table;

/** The 40001 of a block whose write rests on a row that another session has changed since. */
final class Overtaken extends MinitableException {

    Overtaken(Table.Stored table, Key key) {
        super(
                SqlState.SERIALIZATION_FAILURE,
                "row (" + key + ") of \"" + table.name()
                        + "\" was changed by another session while this block was open",
                "Run the transaction again.");
    }
}
