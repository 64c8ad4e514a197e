package io.minitable.sql.bind;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Name;

/** The errors that only the binder raises. */
final class Failures {
    private Failures() {}

    static MinitableException invalidReference(String message) {
        return new SqlState("42P10").error(message);
    }

    static MinitableException grouping(String message) {
        return new SqlState("42803").error(message);
    }

    /** PostgreSQL computes it in the outer query. */
    static MinitableException outerAggregate() {
        return Errors.unsupported(
                "an aggregate in a subquery over only the columns of an outer query",
                "Compute it in a WITH query, and use its column.");
    }

    static MinitableException windowing(String message) {
        return new SqlState("42P20").error(message);
    }

    static MinitableException wrongKind(String message) {
        return SqlState.WRONG_OBJECT_TYPE.error(message);
    }

    static MinitableException ambiguous(String name) {
        return new SqlState("42702").error("column reference \"" + name + "\" is ambiguous");
    }

    static MinitableException noColumn(String name) {
        return SqlState.UNDEFINED_COLUMN.error("column \"" + name + "\" does not exist");
    }

    static MinitableException noTable(Name name) {
        return SqlState.UNDEFINED_TABLE.error("relation \"" + name + "\" does not exist");
    }
}
