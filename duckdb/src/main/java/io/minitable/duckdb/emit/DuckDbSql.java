package io.minitable.duckdb.emit;

import io.minitable.sql.function.Literals;
import io.minitable.sql.lower.LowerForDuckDb;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.function.Function;

/** The entry to the emitter. What has no faithful translation is refused here with 0A000. */
public final class DuckDbSql {
    private DuckDbSql() {}

    /** A query whose columns are the relation's, in order. One with no columns gets a single NULL column. */
    public static String query(Relation relation) {
        return new ScalarPrinter(DuckDbSql::name).relations().print(LowerForDuckDb.of(relation));
    }

    /** An expression or aggregate, with {@code names} giving the SQL of each variable that it uses. */
    public static String scalar(Scalar scalar, Function<Variable, String> names) {
        return new ScalarPrinter(names).print(scalar);
    }

    /** What a variable is called in {@link #query}. */
    public static String name(Variable variable) {
        return "v" + variable.id();
    }

    public static String type(SqlType type) {
        return Literals.type(type);
    }
}
