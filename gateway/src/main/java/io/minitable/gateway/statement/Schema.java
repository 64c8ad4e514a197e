package io.minitable.gateway.statement;

import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The schemas, which are fixed. */
public enum Schema {
    PG_CATALOG(11),
    PUBLIC(2200),
    INFORMATION_SCHEMA(13_000),
    MINITABLE(13_001),
    /** The session's own, while it has temporary tables. */
    PG_TEMP(13_002);

    private final long oid;
    private final String sqlName = name().toLowerCase(Locale.ROOT);

    Schema(long oid) {
        this.oid = oid;
    }

    public long oid() {
        return oid;
    }

    public String sqlName() {
        return sqlName;
    }

    public static Optional<Schema> named(@Nullable String name) {
        for (Schema schema : values()) {
            if (schema.sqlName.equals(name)) {
                return Optional.of(schema);
            }
        }
        return Optional.empty();
    }
}
