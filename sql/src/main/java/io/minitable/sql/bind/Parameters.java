package io.minitable.sql.bind;

import io.minitable.types.value.PgType;
import java.time.Clock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a statement's {@code $n}. A statement is bound once without values, to infer the types that are
 * {@link PgType#UNKNOWN} or missing, and again for each execution, with those types and the values.
 *
 * @param preparedAt the zone and the moment that gave its literals their values, if that was before now
 */
public record Parameters(
        List<PgType> types,
        @Nullable List<@Nullable Object> values,
        @Nullable Clock preparedAt) {
    /** For executing a statement that has no parameters. */
    public static final Parameters NONE = new Parameters(List.of(), List.of());

    public Parameters(List<PgType> types, @Nullable List<@Nullable Object> values) {
        this(types, values, null);
    }

    public static Parameters toDescribe(List<PgType> declared) {
        return new Parameters(declared, null);
    }
}
