package io.minitable.replication.group;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.minitable.replication.consensus.Contacts;
import io.minitable.replication.exchange.Surroundings;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;

/** Gives ticks to the replicas that have something to do. The others sleep until they get work, or the contacts change. */
final class Ticks {
    private static final int SWEPT_REPLICAS = 128;

    /** A hurry wakes all replicas. After the first of a tick, there are more only up to this many wakings. */
    private static final int HURRIED_REPLICAS = 2_048;

    private static final int MAX_HURRIES = 8;

    private final Surroundings surroundings;
    private final Contacts contacts;
    private final NavigableMap<Long, ? extends Replica<?>> replicas;
    private List<Replica<?>> awake = new ArrayList<>();
    private long hurriedTick;
    private int hurries;
    private boolean hurrying;
    private long sweptGroupId;

    Ticks(Surroundings surroundings, NavigableMap<Long, ? extends Replica<?>> replicas) {
        this.surroundings = surroundings;
        this.contacts = surroundings.contacts();
        this.replicas = replicas;
    }

    void add(Replica<?> replica) {
        awake.add(replica);
    }

    /** Wakes some replicas in turn, so that a leader tries again a member that has never been heard from. */
    void wakeSome() {
        List<? extends Replica<?>> some = ImmutableList.copyOf(
                Iterables.limit(replicas.tailMap(sweptGroupId, false).values(), SWEPT_REPLICAS));
        some.forEach(Replica::wake);
        sweptGroupId = some.size() < SWEPT_REPLICAS ? 0 : some.getLast().id();
    }

    /** Ticks the replicas that are awake, or all. A second time within one tick does no harm. */
    void run(boolean all) {
        if (contacts.takeChange() || all) {
            replicas.values().forEach(Replica::wake);
        }
        List<Replica<?>> due = awake;
        awake = new ArrayList<>();
        due.forEach(Replica::tick);
    }

    boolean anyRecovering() {
        return running().anyMatch(replica -> !replica.hasJoined());
    }

    /** A replica that sleeps has a leader, and has applied all that it knows of. */
    Stream<Replica<?>> lagging() {
        return running().filter(replica -> !replica.status().caughtUp());
    }

    private Stream<Replica<?>> running() {
        return awake.stream().filter(replica -> !replica.isStopped());
    }

    /** Once a generation has ended, time stands still for idle groups until they have spoken. So they do not wait for the next tick. */
    void hurryIfChanged() {
        if (!contacts.hasChanged() || hurrying) {
            return;
        }
        hurries = hurriedTick == surroundings.ticker().now() ? hurries : 0;
        hurriedTick = surroundings.ticker().now();
        if (hurries < MAX_HURRIES && hurries * replicas.size() < HURRIED_REPLICAS) {
            hurries++;
            hurrying = true;
            surroundings.outbox().atEndOfTurn(() -> {
                hurrying = false;
                run(false);
            });
        }
    }
}
