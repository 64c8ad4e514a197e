package io.minitable.gateway.statement;

import io.minitable.control.state.Ownership;
import io.minitable.core.SqlState;
import io.minitable.gateway.peers.Gateways;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.gateway.wire.Connection;
import io.minitable.protocol.Owner;
import io.minitable.protocol.PanelCalls;
import io.minitable.protocol.SessionListing;
import io.minitable.protocol.SqlRole;
import io.minitable.query.execute.SeenWatermark;
import io.minitable.rpc.cluster.Catalog;
import java.time.Clock;
import java.util.List;
import java.util.function.Supplier;

/**
 * One logged-in client.
 *
 * @param role asked for each statement, so that a change to it takes effect at once. It fails once the role has been dropped.
 */
public record SessionState(
        int processId,
        String user,
        long roleId,
        Supplier<SqlRole> role,
        String database,
        SessionSettings settings,
        Transaction transaction,
        SeenWatermark seenWatermark,
        CommandInDoubt commandInDoubt,
        TemporaryTables.OfSession temporaries,
        TemporaryQuotas.OfSession quota,
        Connection connection) {

    public Privilege privilege() {
        return Privilege.valueOf(role.get().getKind().name());
    }

    /** Stands at the start of the transaction, in the session's time zone. */
    public Clock clock() {
        return Clock.fixed(transaction.start(), settings.zone());
    }

    public void notice(String message) {
        String level = settings.get(KnownSettings.MIN_MESSAGES);
        if (!level.equals("warning") && !level.equals("error")) {
            connection.output().notice(message);
        }
    }

    public void warn(SqlState state, String message) {
        if (!settings.get(KnownSettings.MIN_MESSAGES).equals("error")) {
            connection.output().warning(state, message);
        }
    }

    /** Whether this session may see and stop the statements of that one. */
    public boolean controls(SessionListing other) {
        return hasUserOf(other) || privilege() == Privilege.ADMIN;
    }

    /** A later role of the same name is another user. Until an upgrade from 0.6 is finished, gateways tell only the name. */
    public boolean hasUserOf(SessionListing other) {
        return user.equals(other.getUser()) && (!other.hasRoleId() || other.getRoleId() == roleId);
    }

    boolean hasUserOf(PanelCalls panel) {
        return user.equals(panel.getUser()) && (!panel.hasRoleId() || panel.getRoleId() == roleId);
    }

    /** What the gateways have answered. The client is warned of those that have not. */
    <R> List<R> replies(Gateways.Replies<R> gathered) {
        gathered.silent()
                .forEach(address ->
                        warn(new SqlState("01000"), "the gateway at " + address + " does not answer, and is left out"));
        return gathered.replies();
    }

    public void require(Privilege needed, String command) {
        if (privilege().compareTo(needed) < 0) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.error(
                    "permission denied for " + command, "It needs a user of the kind " + needed.roleName() + ".");
        }
    }

    /** Refuses a change that this user, or this transaction, may not make. */
    public void requireMayChange(Privilege needed, String command) {
        require(needed, command);
        transaction.requireWritable(command, false);
    }

    /** The same for a change that a block can hold. */
    public void requireMayWrite(Privilege needed, String command) {
        require(needed, command);
        transaction.requireWritable(command, true);
        if (transaction.status() != Transaction.Status.NO_BLOCK) {
            transaction.held().requireAtCommit(needed);
        }
    }

    /** Counts against the user's limits only what the session still keeps. */
    public void settleQuota() {
        quota.settle(temporaries, transaction.held());
    }

    public Owner asOwner() {
        return Ownership.ownerFor(role.get());
    }

    public boolean owns(Catalog.Table table) {
        return (table.descriptor().hasOwner() && table.descriptor().getOwner().equals(asOwner()))
                || temporaries.nameOf(table.name()).isPresent();
    }

    public SearchPath searchPath() {
        return new SearchPath(this);
    }

    /** As its block sees it, which may have made or dropped one. */
    boolean hasTemporary(String name) {
        return transaction.held().isEmpty()
                ? temporaries.has(name)
                : transaction
                        .held()
                        .definitions()
                        .relationNames()
                        .getOrDefault(temporaries.inCatalog(name), temporaries.has(name));
    }
}
