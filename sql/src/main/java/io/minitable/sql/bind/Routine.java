package io.minitable.sql.bind;

import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A function of the session or the catalog. Keywords such as {@code current_user} call the routine of that name. A cast
 * from text to {@code regclass} calls {@code regclassin(text)}, one to text calls {@code regclassout(regclass)}, and so
 * for the other {@code reg} types.
 */
public sealed interface Routine {
    /** A {@link Computed} routine may have a twin, named with this suffix, for arguments that are not constants. */
    String FOR_EACH_ROW = "$row";

    List<SqlType> parameters();

    /** Runs once, in Java, when the statement is bound to be executed. Its arguments must be constants. */
    record Computed(List<SqlType> parameters, SqlType result, Function<List<@Nullable Object>, @Nullable Object> body)
            implements Routine {}

    /** A SQL expression that replaces the call, with {@code $1} for the first argument. */
    record Inlined(List<SqlType> parameters, SqlType result, String expression) implements Routine {}

    /** A user's function, whose expression replaces the call. */
    record Defined(ViewDescriptor definition) implements Routine {
        @Override
        public List<SqlType> parameters() {
            return definition.getFunction().getParametersList().stream()
                    .map(each -> SqlType.of(PgType.ofOid(each.getTypeOid()).orElseThrow()))
                    .toList();
        }
    }

    /** For {@code FROM}: a table made from constant arguments. Its rows are asked for only when the query runs. */
    record ComputedRows(
            List<SqlType> parameters,
            List<Table.Field> columns,
            Function<List<@Nullable Object>, List<@Nullable Object[]>> body)
            implements Routine {}
}
