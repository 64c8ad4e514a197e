package io.minitable.sql.function;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.function.Function;

/** One call that is being written as DuckDB SQL. */
public record Invocation(String name, List<Scalar> arguments, SqlType type, Function<Scalar, String> printer) {
    public Scalar argument(int index) {
        return arguments.get(index);
    }

    public List<String> sql() {
        return arguments.stream().map(printer).toList();
    }

    public String fill(String template) {
        return Template.fill(template, sql());
    }

    public String join(String separator) {
        return String.join(separator, sql());
    }

    /** The same call with every argument converted. */
    Invocation as(SqlType common) {
        return new Invocation(
                name,
                arguments.stream()
                        .map(each -> each.type().equals(common) ? each : new Scalar.Cast(each, common))
                        .toList(),
                type,
                printer);
    }

    /** The value of an argument that must be known before the query runs, because the SQL depends on it. */
    Object constant(int index) {
        if (argument(index) instanceof Constant(Object value, var _) && value != null) {
            return value;
        }
        // The name of a rewrite ends with the name that the user wrote.
        throw Errors.unsupported(
                name.substring(name.lastIndexOf(' ') + 1) + " with an expression as argument " + (index + 1),
                "Write a constant there.");
    }

    public String text(int index) {
        return (String) constant(index);
    }

    String textOr(int index, String absent) {
        return index < arguments.size() ? text(index) : absent;
    }
}
