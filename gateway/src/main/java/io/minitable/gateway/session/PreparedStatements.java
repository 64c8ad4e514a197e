package io.minitable.gateway.session;

import io.minitable.core.SqlState;
import io.minitable.rpc.memory.MemoryAccount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A session's prepared statements, by name. The empty name is the unnamed one, which each Parse replaces.
 */
final class PreparedStatements {
    private static final int MAX_STATEMENTS = 10_000;

    /** About what a syntax tree takes. */
    static final long BYTES_PER_CHARACTER = 16;

    private final Map<String, Prepared> byName = new HashMap<>();
    private final KeptBytes kept;
    private final StatementMemory running;

    PreparedStatements(MemoryAccount memory, StatementMemory running) {
        this.running = running;
        this.kept = new KeptBytes(memory, "prepared statements");
    }

    void add(String name, Prepared prepared) {
        if (name.isEmpty()) {
            remove(name);
        } else if (byName.containsKey(name)) {
            throw new SqlState("42P05").error("prepared statement \"" + name + "\" already exists");
        } else if (byName.size() >= MAX_STATEMENTS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a session can hold at most " + MAX_STATEMENTS + " prepared statements", "DEALLOCATE some.");
        }
        kept.add(name, prepared.sizeBytes());
        byName.put(name, prepared);
    }

    Prepared get(String name) {
        Prepared prepared = byName.get(name);
        if (prepared == null) {
            throw new SqlState("26000").error("prepared statement \"" + name + "\" does not exist");
        }
        return prepared;
    }

    /** As {@link #get}, once there is memory to bind it. */
    Prepared toRun(String name) {
        Prepared prepared = get(name);
        running.ensure(StatementMemory.toRun(prepared, 0));
        return prepared;
    }

    void remove(String name) {
        Prepared removed = byName.remove(name);
        if (removed != null) {
            kept.remove(name, removed.sizeBytes());
        }
    }

    void clear() {
        List.copyOf(byName.keySet()).forEach(this::remove);
    }
}
