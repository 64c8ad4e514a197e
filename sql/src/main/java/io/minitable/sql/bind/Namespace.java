package io.minitable.sql.bind;

import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** What names mean in one session, at one moment. */
public interface Namespace {
    Optional<Table> table(Name name);

    /** The view that the name means, if it means one. */
    default Optional<ViewDescriptor> view(Name name) {
        return Optional.empty();
    }

    /** The overloads of a function that is not built in; asked only if no built-in one has the name. */
    List<Routine> routines(Name name);

    ZoneId timeZone();

    /** The value of {@code now()}: the start of the transaction. */
    Instant now();

    /** Hears now and then how many parts the statement's tree has so far. It may wait for memory, or refuse by throwing. */
    default void noteTreeSize(int parts) {}

    /** Limits the functions that may be called. What was accepted once, such as a stored default, is bound without a limit. */
    default ClusterVersion clusterVersion() {
        return Build.NEWEST;
    }

    /** Later than {@link #now} inside a transaction block. */
    default Instant statementStart() {
        return now();
    }
}
