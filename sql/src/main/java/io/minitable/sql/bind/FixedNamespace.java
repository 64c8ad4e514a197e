package io.minitable.sql.bind;

import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** A session that has only these tables, and whose time stands still. */
public record FixedNamespace(List<? extends Table> tables, ZoneId timeZone, Instant now) implements Namespace {
    @Override
    public Optional<Table> table(Name name) {
        return tables.stream()
                .filter(table -> table.name().equals(name.name()))
                .findFirst()
                .map(Table.class::cast);
    }

    @Override
    public List<Routine> routines(Name name) {
        return List.of();
    }
}
