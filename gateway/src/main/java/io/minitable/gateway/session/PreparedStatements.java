package io.minitable.gateway.session;

import io.minitable.core.SqlState;
import io.minitable.gateway.statement.MemoryBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A session's prepared statements, by name. The empty name is the unnamed one, which each Parse replaces. A small
 * unnamed one is not counted against the budget, so that plain use goes on when others have spent it.
 */
final class PreparedStatements {
    private static final int MAX_STATEMENTS = 10_000;

    /** About what a syntax tree takes. */
    static final long BYTES_PER_CHARACTER = 16;

    private final Map<String, Prepared> byName = new HashMap<>();
    private final MemoryBudget memory;

    PreparedStatements(MemoryBudget memory) {
        this.memory = memory;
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
        memory.reserve(countedBytes(name, prepared), "prepared statements");
        byName.put(name, prepared);
    }

    Prepared get(String name) {
        Prepared prepared = byName.get(name);
        if (prepared == null) {
            throw new SqlState("26000").error("prepared statement \"" + name + "\" does not exist");
        }
        return prepared;
    }

    void remove(String name) {
        Prepared removed = byName.remove(name);
        if (removed != null) {
            memory.release(countedBytes(name, removed));
        }
    }

    void clear() {
        List.copyOf(byName.keySet()).forEach(this::remove);
    }

    private static long countedBytes(String name, Prepared prepared) {
        return Portals.countedBytes(name, BYTES_PER_CHARACTER * prepared.textLength());
    }
}
