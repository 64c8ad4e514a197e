package io.minitable.gateway.backup;

import io.minitable.core.Column;
import io.minitable.core.MinitableException;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** A namespace that has only the users' functions of a backup. It tells which overload a default called then. */
record SavedFunctions(Collection<ViewDescriptor> definitions) implements Namespace {
    /** False only if that is certain. A default that needs a session, as for {@code current_user}, cannot be bound here. */
    boolean mayBeCalledBy(Column column, ViewDescriptor function) {
        try {
            return Defaults.calls(column, this, Optional.empty()).contains(function.getName());
        } catch (MinitableException _) {
            return true;
        }
    }

    @Override
    public Optional<Table> table(Name name) {
        return Optional.empty();
    }

    @Override
    public List<Routine> routines(Name name) {
        return definitions.stream()
                .filter(each ->
                        each.hasFunction() && each.getFunction().getName().equals(name.name()))
                .<Routine>map(Routine.Defined::new)
                .toList();
    }

    @Override
    public ZoneId timeZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Instant now() {
        return Instant.EPOCH;
    }
}
