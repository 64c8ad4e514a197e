package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The sessions that are logged in to this gateway, as other sessions may see and stop them. */
public final class OpenSessions {
    /** What a session is running. Any thread may call it. */
    public interface Work {
        boolean isRunning();

        /** Stops the running statement, if there is one. */
        void cancel(MinitableException reason);

        /** Stops the running statement and ends the session. */
        void terminate(MinitableException reason);
    }

    /** The application has the name that it gave when it logged in. */
    public record OpenSession(SessionState state, String application, Instant start, Work work) {
        public boolean isControlledBy(SessionState other) {
            return other.user().equals(state.user()) || other.privilege().get() == Privilege.ADMIN;
        }
    }

    private final Map<Integer, OpenSession> byProcessId = new ConcurrentHashMap<>();

    public void add(SessionState state, Work work) {
        byProcessId.put(
                state.processId(),
                new OpenSession(
                        state,
                        state.settings().get("application_name"),
                        Instant.now().truncatedTo(ChronoUnit.MICROS),
                        work));
    }

    public void remove(int processId) {
        byProcessId.remove(processId);
    }

    public List<OpenSession> all() {
        return List.copyOf(byProcessId.values());
    }

    Optional<OpenSession> find(int processId) {
        return Optional.ofNullable(byProcessId.get(processId));
    }
}
