package io.minitable.gateway.session;

import io.minitable.core.SqlState;
import io.minitable.gateway.statement.MemoryBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** A session's open portals and cursors, by name. They end with their transaction, unless declared WITH HOLD. */
final class Portals {
    private static final int MAX_PORTALS = 256;
    private static final int UNNAMED_FREE_BYTES = 256 << 10;

    private enum Life {
        TRANSACTION,
        HELD_IF_COMMITTED,
        HELD
    }

    private record Entry(Portal portal, Life life, long countedBytes, long number) {}

    private final Map<String, Entry> byName = new HashMap<>();
    private final MemoryBudget memory;
    private long opened;

    Portals(MemoryBudget memory) {
        this.memory = memory;
    }

    /** What a portal or a prepared statement of this size counts for. */
    static long countedBytes(String name, long sizeBytes) {
        return name.isEmpty() && sizeBytes <= UNNAMED_FREE_BYTES ? 0 : name.length() + sizeBytes;
    }

    /** The empty name is the unnamed portal, which each Bind replaces. */
    void add(String name, Portal portal, boolean hold, long parameterBytes) {
        if (name.isEmpty()) {
            close(name);
        } else if (byName.containsKey(name)) {
            throw new SqlState("42P03").error("cursor \"" + name + "\" already exists");
        } else if (byName.size() >= MAX_PORTALS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a session can hold at most " + MAX_PORTALS + " cursors", "CLOSE some.");
        }
        long countedBytes = countedBytes(name, parameterBytes);
        memory.reserve(countedBytes, "portals");
        byName.put(name, new Entry(portal, hold ? Life.HELD_IF_COMMITTED : Life.TRANSACTION, countedBytes, ++opened));
    }

    Optional<Portal> find(String name) {
        return Optional.ofNullable(byName.get(name)).map(Entry::portal);
    }

    Portal get(String name) {
        return find(name).orElseThrow(() -> new SqlState("34000").error("cursor \"" + name + "\" does not exist"));
    }

    void close(String name) {
        Entry entry = byName.remove(name);
        if (entry != null) {
            memory.release(entry.countedBytes());
            entry.portal().close();
        }
    }

    /** Closes a portal that has failed, so that its remaining rows cannot pass for all of them. */
    void discard(Portal failed) {
        closeIf(entry -> entry.portal().equals(failed));
        failed.close();
    }

    void endTransaction(boolean committed) {
        if (!byName.isEmpty()) {
            closeIf(entry -> entry.life() == Life.TRANSACTION || (!committed && entry.life() != Life.HELD));
            byName.replaceAll(
                    (name, entry) -> new Entry(entry.portal(), Life.HELD, entry.countedBytes(), entry.number()));
        }
    }

    /** How many the session has opened so far. */
    long opened() {
        return opened;
    }

    void closeAllAfter(long earlier) {
        closeIf(entry -> entry.number() > earlier);
    }

    void closeAll() {
        closeIf(entry -> true);
    }

    private void closeIf(Predicate<Entry> doomed) {
        byName.values().removeIf(entry -> {
            boolean close = doomed.test(entry);
            if (close) {
                memory.release(entry.countedBytes());
                entry.portal().close();
            }
            return close;
        });
    }
}
