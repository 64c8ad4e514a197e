package io.minitable.gateway.statement;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose names and types are known, and which has done nothing yet.
 *
 * @param columns null if it returns no rows
 * @param action may be run only if the parameters' values were given
 */
public record Plan(List<PgType> parameterTypes, @Nullable List<Table.Field> columns, Supplier<Result> action) {
    /** A statement that infers no parameters and returns no rows. */
    public static Plan command(String tag, Runnable action) {
        return new Plan(List.of(), null, () -> {
            action.run();
            return Result.done(tag);
        });
    }

    public static List<Table.Field> fields(List<Scalar.Variable> variables) {
        return variables.stream()
                .map(variable -> new Table.Field(variable.name(), variable.type()))
                .toList();
    }

    public static List<Table.Field> textFields(String... names) {
        return Stream.of(names).map(name -> new Table.Field(name, SqlType.TEXT)).toList();
    }
}
