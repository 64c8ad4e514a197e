package io.minitable.gateway.statement;

import io.minitable.core.ClusterVersion;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;

/** Gives another namespace's answers, except where a subclass steps in. */
abstract class ForwardingNamespace implements Namespace {
    private final Namespace names;

    ForwardingNamespace(Namespace names) {
        this.names = names;
    }

    @Override
    public Optional<Table> table(Name name) {
        return names.table(name);
    }

    @Override
    public Optional<ViewDescriptor> view(Name name) {
        return names.view(name);
    }

    @Override
    public List<Routine> routines(Name name) {
        return names.routines(name);
    }

    @Override
    public ZoneId timeZone() {
        return names.timeZone();
    }

    @Override
    public Instant now() {
        return names.now();
    }

    @Override
    public void noteTreeSize(int parts) {
        names.noteTreeSize(parts);
    }

    @Override
    public ClusterVersion clusterVersion() {
        return names.clusterVersion();
    }

    @Override
    public Instant statementStart() {
        return names.statementStart();
    }
}
