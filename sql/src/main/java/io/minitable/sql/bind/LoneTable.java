package io.minitable.sql.bind;

import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.core.TableSchema;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/** The namespace where there is no session: every name means the one table, and there are no routines. */
public record LoneTable(TableSchema schema, ZoneId timeZone, Instant now, ClusterVersion clusterVersion)
        implements Namespace {
    public LoneTable(TableSchema schema, ZoneId timeZone, Instant now) {
        this(schema, timeZone, now, Build.NEWEST);
    }

    public LoneTable(TableSchema schema, Instant now) {
        this(schema, ZoneOffset.UTC, now);
    }

    @Override
    public Optional<Table> table(Name name) {
        return Optional.of(new Table.Stored(name.name(), Math.max(1, schema.tableId()), schema));
    }

    @Override
    public List<Routine> routines(Name name) {
        return List.of();
    }
}
