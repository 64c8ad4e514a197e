package io.minitable.tablet.server;

import io.minitable.replication.Closing;
import io.minitable.tablet.replica.Replica;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The idle tablets that are led here. Those that close together read their time from one place, and a tick moves only that. */
final class RestingTablets {
    private final Map<Closing, Cohort> cohorts = new LinkedHashMap<>();
    private final Consumer<Replica> onWake;

    private static final class Cohort implements LongSupplier {
        final Set<Replica> members = new LinkedHashSet<>();
        long closedMicros;

        @Override
        public long getAsLong() {
            return closedMicros;
        }

        void wake() {
            List.copyOf(members).forEach(member -> member.proposer().wake());
        }
    }

    RestingTablets(Consumer<Replica> onWake) {
        this.onWake = onWake;
    }

    /** Says whether the tablet rests now. It must be idle, and may close. */
    boolean add(Replica replica) {
        Closing closing = replica.group().closing().orElse(null);
        if (closing == null) {
            return false;
        }
        Cohort cohort = cohorts.computeIfAbsent(closing, _ -> new Cohort());
        cohort.members.add(replica);
        replica.proposer().rest(cohort, () -> {
            cohort.members.remove(replica);
            onWake.accept(replica);
        });
        return true;
    }

    /** Moves them towards a time that the clock has reached, and wakes those whose closing is over. */
    void close(long reachedMicros) {
        cohorts.entrySet().removeIf(entry -> {
            Cohort cohort = entry.getValue();
            cohort.closedMicros = Math.max(
                    cohort.closedMicros, Math.min(reachedMicros, entry.getKey().time()));
            if (entry.getKey().isOver()) {
                cohort.wake();
            }
            return cohort.members.isEmpty();
        });
    }

    /** How many have not reached a time. */
    int countBefore(long micros) {
        int count = 0;
        for (Cohort cohort : cohorts.values()) {
            count += cohort.closedMicros < micros ? cohort.members.size() : 0;
        }
        return count;
    }

    /** Wakes those that have not reached a time. */
    void wakeBefore(long micros) {
        cohorts.values().stream().filter(cohort -> cohort.closedMicros < micros).forEach(Cohort::wake);
        cohorts.values().removeIf(cohort -> cohort.members.isEmpty());
    }
}
