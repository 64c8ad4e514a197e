package io.minitable.gateway.session;

import io.minitable.core.LiveSettings;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.gateway.login.Login;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.wire.Connection;
import io.minitable.gateway.wire.Disconnected;
import io.minitable.gateway.wire.Sessions;
import io.minitable.rpc.Futures;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each client a thread, up to a limit, and passes on cancel requests and time limits. */
public final class SessionRegistry implements Sessions {
    private static final Logger LOG = LoggerFactory.getLogger(SessionRegistry.class);

    /** Room for the deepest statement that the parser takes. Only the pages that are used cost memory. */
    private static final long STACK_BYTES = 16 << 20;

    /** Admins can have so many sessions however full the gateway is, so that they can end others', or raise the limit. */
    private static final int PLACES_FOR_ADMINS = 10;

    private record Entry(int secret, Activity activity, Connection connection, boolean isAdmin) {}

    private final Services services;
    private final Login login;
    private final Settings settings;
    private final Map<Integer, Entry> byProcessId = new ConcurrentHashMap<>();
    private final SecureRandom random = new SecureRandom();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean draining;

    /** Those of sessions, and of ended ones whose last answers are still being sent. */
    private int openConnections;

    public SessionRegistry(Services services, Login login, Settings settings) {
        this.services = services;
        this.login = login;
        this.settings = settings;
        services.meters().watchSessions(byProcessId);
    }

    @Override
    public synchronized void open(Connection connection, Map<String, String> parameters) {
        if (draining) {
            throw SqlState.UNAVAILABLE.error("the gateway is shutting down", "Connect to another gateway.");
        }
        boolean isAdmin = login.namesAdmin(parameters);
        int maxSessions = settings.get(LiveSettings.MAX_SESSIONS);
        if (byProcessId.size() >= maxSessions && !(isAdmin && adminSessions() < PLACES_FOR_ADMINS)) {
            throw new SqlState("53300")
                    .error(
                            "sorry, too many clients already",
                            "This gateway takes " + maxSessions + "; see gateway.max_sessions.");
        }
        Entry entry = new Entry(random.nextInt(), new Activity(connection::wake), connection, isAdmin);
        int processId = register(entry);
        openConnections++;
        connection.onDisconnect(
                () -> entry.activity().cancel(SqlState.CONNECTION_FAILURE.error("the client has gone")));
        Thread.ofPlatform()
                .name("sql-session-" + processId)
                .daemon()
                .stackSize(STACK_BYTES)
                .start(() -> run(processId, entry, parameters));
    }

    private long adminSessions() {
        return byProcessId.values().stream().filter(Entry::isAdmin).count();
    }

    private int register(Entry entry) {
        while (true) {
            int processId = random.nextInt(1, Integer.MAX_VALUE);
            if (byProcessId.putIfAbsent(processId, entry) == null) {
                return processId;
            }
        }
    }

    private void run(int processId, Entry entry, Map<String, String> parameters) {
        Connection connection = entry.connection();
        try {
            SessionState state = login.logIn(processId, connection, parameters);
            state.settings().reportChanges(connection.output()::parameterStatus);
            services.sessions().add(state, entry.secret(), entry.activity());
            login.requireRoom(state);
            connection.output().cancelKey(processId, entry.secret());
            new Session(services, state, entry.activity()).serve();
        } catch (Disconnected gone) {
            LOG.debug("The client of session {} has gone", processId);
        } catch (MinitableException fatal) {
            services.meters().countError(fatal.state());
            connection.output().fatal(fatal);
        } finally {
            services.sessions().remove(processId);
            byProcessId.remove(processId);
            connection.close();
            connection.onDisconnect(this::closed);
        }
    }

    @Override
    public void cancel(int processId, int secret) {
        services.sessions().cancel(processId, secret);
    }

    /** Called often by one timer, which costs less than a timer for each statement. */
    public void enforceTimeLimits() {
        long nowNanos = System.nanoTime();
        byProcessId.values().forEach(entry -> entry.activity().cancelIfOverdue(nowNanos));
    }

    /** Takes no more clients, and ends each session when it next waits for a new query string or pipeline. */
    public synchronized CompletableFuture<Void> drain() {
        draining = true;
        byProcessId.values().forEach(entry -> entry.connection().markStopping());
        checkDrained();
        return drained;
    }

    private synchronized void closed() {
        openConnections--;
        checkDrained();
    }

    private synchronized void checkDrained() {
        if (draining && openConnections == 0) {
            Futures.complete(drained);
        }
    }
}
