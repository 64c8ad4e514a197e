package io.minitable.gateway.session;

import io.minitable.core.SqlState;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** A session's open portals and cursors, by name. They end with their transaction, unless declared WITH HOLD. */
final class Portals {
    private static final int MAX_PORTALS = 256;

    private enum Life {
        TRANSACTION,
        HELD_IF_COMMITTED,
        HELD
    }

    private record Entry(Portal portal, Life life, long countedBytes, long number) {}

    private final Map<String, Entry> byName = new HashMap<>();
    private final MemoryAccount memory;
    private final KeptBytes kept;
    private long opened;

    Portals(MemoryAccount memory) {
        this.memory = memory;
        this.kept = new KeptBytes(memory, "portals");
    }

    /** The empty name is the unnamed portal, which each Bind replaces. */
    void add(String name, Portal portal, boolean hold, long countedBytes) {
        if (name.isEmpty()) {
            close(name);
        } else if (byName.containsKey(name)) {
            throw new SqlState("42P03").error("cursor \"" + name + "\" already exists");
        } else if (byName.size() >= MAX_PORTALS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a session can hold at most " + MAX_PORTALS + " cursors", "CLOSE some.");
        } else if (memory.usedBytes(Use.SMALL) > memory.limitBytes(Use.SMALL)) {
            // Each may hold a few pieces of its result that are too small to be refused.
            throw SqlState.OUT_OF_MEMORY.error(
                    "the gateway has no memory left for cursors", "CLOSE some, in any session.");
        }
        kept.add(name, countedBytes);
        byName.put(name, new Entry(portal, hold ? Life.HELD_IF_COMMITTED : Life.TRANSACTION, countedBytes, ++opened));
    }

    /** Counts so many bytes more for a portal, if it has a name. Fails with 53200 if there is no room. */
    void grow(Portal portal, long bytes) {
        if (bytes == 0) {
            return;
        }
        byName.replaceAll((name, entry) -> {
            if (name.isEmpty() || !entry.portal().equals(portal)) {
                return entry;
            }
            kept.grow(bytes);
            return new Entry(portal, entry.life(), entry.countedBytes() + bytes, entry.number());
        });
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
            kept.remove(name, entry.countedBytes());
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

    void restAll() {
        byName.values().forEach(entry -> entry.portal().rest());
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
        List.copyOf(byName.entrySet()).stream()
                .filter(named -> doomed.test(named.getValue()))
                .map(Map.Entry::getKey)
                .forEach(this::close);
    }
}
