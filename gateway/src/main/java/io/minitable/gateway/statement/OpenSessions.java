package io.minitable.gateway.statement;

import io.minitable.core.Gate;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.peers.Gateways;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ListSessionsRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.SessionList;
import io.minitable.protocol.SessionListing;
import io.minitable.protocol.StopSessionRequest;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.GatewayMethods;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** The sessions that are logged in to any gateway, as other sessions may see and stop them. */
public final class OpenSessions {
    /** Anyone who can connect may send a cancel request, so only this many at once are passed on. */
    private static final int MAX_RELAYED = 64;

    /** What a session is running. Any thread may call it. */
    public interface Work {
        boolean isRunning();

        /** The running statement, or else the last one. */
        StatementText statement();

        /** Stops the running statement, if there is one. */
        void cancel(MinitableException reason);

        /** Stops the running statement and ends the session. */
        void terminate(MinitableException reason);
    }

    private record Local(SessionState state, int secret, SessionListing fixed, Work work) {}

    private final Map<Integer, Local> byProcessId = new ConcurrentHashMap<>();
    private final Semaphore relays = new Semaphore(MAX_RELAYED);
    private final NodeRef self;
    private final Cluster cluster;
    private final Gateways gateways;

    /** On the loop. */
    private long rolesVersion;

    public OpenSessions(Environment environment, Cluster cluster, Gateways gateways) {
        this.cluster = cluster;
        this.self = environment.self();
        this.gateways = gateways;
        environment
                .rpc()
                .serve(
                        GatewayMethods.LIST_SESSIONS,
                        request -> CompletableFuture.completedFuture(list(request.getUser())));
        environment.rpc().receive(GatewayMethods.STOP_SESSION, this::stopHere);
        cluster.onCatalog(environment.loop(), this::interruptDroppedUsers);
    }

    /** Each of their sessions then ends itself, if it holds anything. */
    private void interruptDroppedUsers(Catalog catalog) {
        if (catalog.state().getRolesVersion() == rolesVersion) {
            return;
        }
        rolesVersion = catalog.state().getRolesVersion();
        for (Local session : byProcessId.values()) {
            try {
                var _ = session.state().role().get();
            } catch (MinitableException dropped) {
                session.work().cancel(dropped);
                session.state().connection().wake();
            }
        }
    }

    boolean tellsRoleIds() {
        return Gate.USERS_BY_ID.isOpenAt(cluster.version());
    }

    /** As every other gateway can read it. */
    SessionListing forPeers(SessionListing listing) {
        return tellsRoleIds() ? listing : listing.toBuilder().clearRoleId().build();
    }

    /** The application keeps the name that it gave when it logged in. */
    public void add(SessionState state, int secret, Work work) {
        InetSocketAddress client = state.connection().clientAddress();
        SessionListing fixed = SessionListing.newBuilder()
                .setProcessId(state.processId())
                .setGateway(self.getName())
                .setGatewayAddress(self.getAddress())
                .setDatabase(state.database())
                .setUser(state.user())
                .setRoleId(state.roleId())
                .setApplication(state.settings().get("application_name"))
                .setClientHost(NetUtil.toAddressString(client.getAddress()))
                .setClientPort(client.getPort())
                .setStarted(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))
                .build();
        byProcessId.put(state.processId(), new Local(state, secret, fixed, work));
    }

    public void remove(int processId) {
        byProcessId.remove(processId);
    }

    /** One user's sessions on all gateways, or with an empty name everyone's. */
    public List<SessionListing> everywhere(String user, SessionState asker, Cancellation cancellation) {
        var request = ListSessionsRequest.newBuilder().setUser(user).build();
        return asker.replies(cancellation.await(gateways.askAll(GatewayMethods.LIST_SESSIONS, request))).stream()
                .flatMap(reply -> reply.getSessionsList().stream())
                .toList();
    }

    void stop(SessionListing session, boolean terminate, Cancellation cancellation) {
        var request = StopSessionRequest.newBuilder()
                .setProcessId(session.getProcessId())
                .setTerminate(terminate)
                .build();
        Empty _ = cancellation.await(gateways.ask(session.getGatewayAddress(), GatewayMethods.STOP_SESSION, request));
    }

    /** Carries out a client's cancel request, which a load balancer may have given to any gateway. It does not block. */
    public void cancel(int processId, int secret) {
        var request = StopSessionRequest.newBuilder()
                .setProcessId(processId)
                .setSecret(secret)
                .build();
        if (byProcessId.containsKey(processId)) {
            stopHere(request);
        } else if (relays.tryAcquire()) {
            var _ = gateways.askAll(GatewayMethods.STOP_SESSION, request).whenComplete((_, _) -> relays.release());
        }
    }

    private void stopHere(StopSessionRequest request) {
        Local session = byProcessId.get(request.getProcessId());
        if (session == null || (request.hasSecret() && request.getSecret() != session.secret())) {
            return;
        }
        if (request.getTerminate()) {
            session.work()
                    .terminate(new SqlState("57P01").error("terminating connection due to administrator command"));
        } else {
            session.work().cancel(SqlState.QUERY_CANCELED.error("canceling statement due to user request"));
        }
    }

    private SessionList list(String user) {
        return SessionList.newBuilder()
                .addAllSessions(byProcessId.values().stream()
                        .filter(session ->
                                user.isEmpty() || user.equals(session.state().user()))
                        .map(OpenSessions::listing)
                        .map(this::forPeers)
                        .toList())
                .build();
    }

    /** That of the statement which the session is running. */
    String textOf(SessionState state) {
        return Objects.requireNonNull(byProcessId.get(state.processId()))
                .work()
                .statement()
                .text();
    }

    /** For the session's own thread. */
    SessionListing listing(SessionState state) {
        return listing(Objects.requireNonNull(byProcessId.get(state.processId())));
    }

    private static SessionListing listing(Local session) {
        String idle = switch (session.state().transaction().status()) {
            case NO_BLOCK -> "idle";
            case FAILED -> "idle in transaction (aborted)";
            default -> "idle in transaction";
        };
        StatementText statement = session.work().statement();
        return session.fixed().toBuilder()
                .setState(session.work().isRunning() ? "active" : idle)
                .setQuery(statement.text())
                .setQueryStarted(statement.startedMicros())
                .build();
    }
}
