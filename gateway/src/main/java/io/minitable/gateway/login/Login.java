package io.minitable.gateway.login;

import io.minitable.core.SqlState;
import io.minitable.gateway.admin.BlockCommit;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.gateway.settings.StartupSettings;
import io.minitable.gateway.statement.CommandInDoubt;
import io.minitable.gateway.statement.Controllers;
import io.minitable.gateway.statement.OpenSessions;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.TemporaryQuotas;
import io.minitable.gateway.statement.TemporaryTables;
import io.minitable.gateway.statement.Transaction;
import io.minitable.gateway.wire.Connection;
import io.minitable.gateway.wire.Output;
import io.minitable.protocol.SqlRole;
import io.minitable.query.execute.SeenWatermark;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.memory.MemoryAccount;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a client from its start-up message to a session. */
public final class Login {
    private final Cluster cluster;
    private final Controllers controllers;
    private final OpenSessions sessions;
    private final TemporaryTables temporaries;
    private final TemporaryQuotas quotas;
    private final Security security;
    private final MemoryAccount memory;
    private final SecureRandom random = new SecureRandom();

    public Login(Services services, Security security) {
        this.memory = services.memory();
        this.cluster = services.cluster();
        this.controllers = services.controllers();
        this.sessions = services.sessions();
        this.temporaries = services.temporaries();
        this.quotas = services.quotas();
        this.security = security;
    }

    public SessionState logIn(int processId, Connection connection, Map<String, String> parameters) {
        String user = parameters.getOrDefault("user", "");
        if (security.tls() != null && !connection.isEncrypted()) {
            throw SqlState.INVALID_AUTHORIZATION.error(
                    "this gateway takes only encrypted connections", "Use sslmode=verify-full.");
        }
        long roleId = authenticate(connection, user).getId();
        connection.authenticated();
        connection.output().authentication(Output.Authentication.OK, "");
        String database =
                parameters.getOrDefault("database", "").isEmpty() ? user : parameters.getOrDefault("database", "");
        SqlRole role = role(user, roleId);
        SessionSettings settings = StartupSettings.read(role, database, parameters);
        settings.publish(KnownSettings.USER, user);
        settings.publish(KnownSettings.SUPERUSER, role.getKind() == SqlRole.Kind.ADMIN ? "on" : "off");
        Supplier<SqlRole> presentRole = () -> role(user, roleId);
        TemporaryQuotas.OfSession quota = quotas.new OfSession(presentRole);
        return new SessionState(
                processId,
                user,
                roleId,
                presentRole,
                database,
                settings,
                new Transaction(settings, memory, cluster, BlockCommit::runImplicit),
                new SeenWatermark(),
                new CommandInDoubt(),
                temporaries.new OfSession(quota::requireRoomFor),
                quota,
                connection);
    }

    /** Whether the client says that it is an admin, which it has yet to prove. */
    public boolean namesAdmin(Map<String, String> parameters) {
        return Users.find(cluster.catalog(), parameters.getOrDefault("user", ""))
                .filter(role -> role.getKind() == SqlRole.Kind.ADMIN)
                .isPresent();
    }

    private SqlRole authenticate(Connection connection, String user) {
        // A password that was just changed through another gateway must count here too.
        if (controllers.newestCatalog(new Cancellation()).version() == 0) {
            throw SqlState.UNAVAILABLE.error("the gateway has not reached the controllers yet");
        }
        Optional<SqlRole> role = Users.find(controllers.currentCatalog(new Cancellation()), user);
        ScramVerifier verifier = role.map(this::verifier).orElse(null);
        if (verifier == null && security.trustsUsersWithoutPassword()) {
            if (role.isEmpty()) {
                throw SqlState.INVALID_AUTHORIZATION.error(
                        "role \"" + user + "\" does not exist", "Connect as the user " + Users.BUILT_IN + ".");
            }
            return role.get();
        }
        boolean proved = ScramExchange.run(
                connection, verifier == null ? ScramVerifier.decoy(user, cluster.id()) : verifier, random);
        if (!proved || verifier == null) {
            throw new SqlState("28P01").error("password authentication failed for user \"" + user + "\"");
        }
        return role.orElseThrow();
    }

    private @Nullable ScramVerifier verifier(SqlRole role) {
        if (!role.getScramVerifier().isEmpty()) {
            return ScramVerifier.forPassword(role.getScramVerifier());
        }
        return role.getName().equals(Users.BUILT_IN) ? security.adminPassword() : null;
    }

    /** The session must be listed already, so that two logins at once count each other. */
    public void requireRoom(SessionState session) {
        SqlRole role = session.role().get();
        if (role.hasConnectionLimit()
                && role.getKind() != SqlRole.Kind.ADMIN
                && sessions.everywhere(session.user(), session, new Cancellation()).stream()
                                .filter(session::hasUserOf)
                                .count()
                        > role.getConnectionLimit()) {
            throw new SqlState("53300")
                    .error(
                            "too many connections for role \"" + session.user() + "\"",
                            "Its limit is " + role.getConnectionLimit() + ", on all gateways together.");
        }
    }

    /** A later role of the same name is another user. */
    private SqlRole role(String user, long roleId) {
        return Users.find(cluster.catalog(), user)
                .filter(role -> role.getId() == roleId)
                .orElseThrow(() -> SqlState.INVALID_AUTHORIZATION.error("role \"" + user + "\" has been dropped"));
    }
}
