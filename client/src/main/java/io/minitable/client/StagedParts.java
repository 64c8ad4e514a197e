package io.minitable.client;

import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitKeys;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Hold;
import io.minitable.protocol.LockWait;
import io.minitable.protocol.Stage;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What tablets have taken under one commit id. It keeps a range of keys for each tablet and two sums, and nothing for each row. Steps
 * go to those ranges, whichever tablets have them by then.
 *
 * <p>It is open until it is either given up, which tells the parts to drop their rows, or left to a {@link Decision}. Only the coordinator
 * asks to commit, so until then it may abort without the home. On the loop only.
 */
final class StagedParts {
    static final CommitOutcome ABORTED =
            CommitOutcome.newBuilder().setKind(CommitOutcome.Kind.ABORTED).build();

    /** A part that is in another's way lapses after three seconds in which its server has no word of the commit. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

    private static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(3);

    final CommitId id;

    /** A hold and its decision take two round trips, within two thirds of the lead. */
    private static final int ROUND_TRIPS_A_LEAD = 4;

    private final Coordinator coordinator;
    private final CommitHistory history;
    private final Map<Place, Part> parts = new LinkedHashMap<>();

    @SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
    private final Set<CompletableFuture<?>> waiting = new LinkedHashSet<>();

    /** By server, the lead that its latest renewal has shown to be needed. */
    private final Map<String, Long> neededLeadMicros = new HashMap<>();

    /** Completes once the outcome stands, and fails once it is given up. */
    private final CompletableFuture<Void> decided = new CompletableFuture<>();

    /** By whatever waits, the commits that were in its way when it last asked. */
    private final Map<Object, List<CommitId>> rivals = new LinkedHashMap<>();

    private long renewalCount;
    private Tally tally = Tally.NONE;
    private long writesGiven;
    private @Nullable TableWrite home;
    private Loop.@Nullable Timer renewals;
    private @Nullable MinitableException failure;
    private @Nullable Decision decision;

    /** A table lock knows a tablet only by its keys, and rows only by its id. */
    private record Place(long tableId, long tabletId, KeyRange keys) {}

    private static final class Part {
        final CommitSteps steps;
        final long madeAt;

        /** The latest time at which its tablet still had it. */
        long confirmedAt;

        KeyRange keys;
        long stagedKeys;
        boolean isRenewing;

        /** The number of its latest renewal among those of the commit. */
        long renewal;

        Part(CommitSteps steps, KeyRange keys, long madeAt) {
            this.madeAt = madeAt;
            this.steps = steps;
            this.keys = keys;
        }

        /** Empty if it is not known. */
        String server() {
            Routes.Route route = steps.routes().find(keys.start());
            return route == null ? "" : route.target().getAddress();
        }

        long tableId() {
            return steps.routes().tableId();
        }
    }

    StagedParts(Coordinator coordinator, CommitHistory history, CommitId id) {
        this.coordinator = coordinator;
        this.history = history;
        this.id = id;
        decided.whenComplete((_, _) -> coordinator.locking().remove(this));
    }

    /** Of two writes, the one whose key makes the better home. A silent home stops the watermarks of all the commit's tables anyway. */
    static TableWrite betterHome(@Nullable TableWrite first, TableWrite second) {
        return first == null || (!first.table().isSampled() && second.table().isSampled()) ? second : first;
    }

    void noteGiven(int writes) {
        writesGiven += writes;
    }

    /** With one write, it has no lock while it waits for one. */
    boolean mayHaveOtherLocks() {
        return writesGiven > 1;
    }

    boolean hasLocks() {
        return !parts.isEmpty();
    }

    boolean hasLocksIn(long tableId) {
        return parts.keySet().stream().anyMatch(place -> place.tableId == tableId);
    }

    /** Notes whom a request waits for, until the next call with the same waiter. */
    void waitFor(Object waiter, List<CommitId> commits) {
        if (commits.isEmpty()) {
            rivals.remove(waiter);
        } else if (!decided.isDone()) {
            rivals.put(waiter, commits);
            coordinator.locking().add(this);
        }
    }

    void describeWaits(LockWait.Builder wait) {
        wait.setBeganAt(history.beganAt()).setHasLocks(wait.getHasLocks() || hasLocks());
        rivals.values().stream()
                .flatMap(List::stream)
                .map(CommitId::getHigh)
                .filter(rival -> rival != id.getHigh())
                .distinct()
                .forEach(wait::addRivals);
    }

    /** Takes a tablet's answer to the step that locks it whole. */
    void addTableLock(Table table, CommitState state) {
        KeyRange range = Messages.range(state.getKeys());
        var _ = open(table, new Place(table.id(), 0, range), range, state);
    }

    /** Takes a tablet's answer to a stage: the writes that it has judged, and their results. */
    void add(Table table, long tabletId, List<Write> writes, List<Long> results, CommitState state) {
        Part part = open(table, new Place(table.id(), tabletId, KeyRange.ALL), Write.span(writes), state);
        if (part == null) {
            return;
        }
        long count = 0;
        long hashSum = 0;
        for (int i = 0; i < writes.size(); i++) {
            if (results.get(i) > 0) {
                if (count++ == 0) {
                    home = betterHome(home, new TableWrite(table, writes.get(i)));
                }
                hashSum += writes.get(i).key().hash();
            }
        }
        part.stagedKeys += count;
        tally = tally.plus(count, hashSum, state.getPartMadeAt());
    }

    /** The part that has these keys now. Null if the attempt has been given up. */
    private @Nullable Part open(Table table, Place place, KeyRange range, CommitState state) {
        CommitSteps steps = table.session().steps();
        if (failure != null) {
            var _ = steps.tell(range, id, ABORTED, coordinator.timeout());
            return null;
        }
        if (decision != null) {
            throw new IllegalStateException("rows were staged after the decision was asked for");
        }
        Part part = parts.computeIfAbsent(place, _ -> new Part(steps, range, state.getPartMadeAt()));
        part.keys = new KeyRange(
                Collections.min(List.of(part.keys.start(), range.start())),
                Collections.max(List.of(part.keys.end(), range.end())));
        if (renewals == null) {
            renewals = coordinator.loop().every(RENEWAL_INTERVAL, this::renewAtEachServer);
            coordinator.locking().add(this);
        }

        return checkLocks(part, List.of(state)) ? part : null;
    }

    /** The sums miss keys that are only locked. So an attempt that relies on those is given up unless their part is still the one that it made. */
    private boolean checkLocks(Part part, List<CommitState> states) {
        if (history.keepsLocks() && states.stream().anyMatch(state -> state.getPartMadeAt() != part.madeAt)) {
            giveUp(RestartCommitException.lostRows());
            return false;
        }
        part.confirmedAt = Math.max(
                part.confirmedAt,
                states.stream().mapToLong(CommitState::getTime).min().orElse(0));
        return true;
    }

    /** Asks every part whether it is still there. One that is silent counts as lost. */
    CompletableFuture<Boolean> confirm() {
        CommitStep step = newStep().setRenew(Empty.getDefaultInstance()).build();
        return Futures.all(List.copyOf(parts.values()).stream()
                        .map(part -> part.steps
                                .over(part.keys, step, coordinator.timeout())
                                .thenApply(states -> checkLocks(part, states)))
                        .toList())
                .handle((_, silence) -> silence == null && failure == null);
    }

    /** A time at which it still had all its parts. */
    long confirmedAt() {
        return parts.values().stream().mapToLong(part -> part.confirmedAt).min().orElse(Long.MAX_VALUE);
    }

    long latestAnswerAt() {
        return parts.values().stream().mapToLong(part -> part.confirmedAt).max().orElse(0);
    }

    Duration lockPatience() {
        return history.lockPatience();
    }

    /** Drops its parts in other tables. They must have only locks. */
    void keepOnly(Set<Long> tableIds) {
        var _ = tell(ABORTED, (tableId, _) -> tableIds.contains(tableId));
        parts.keySet().removeIf(place -> !tableIds.contains(place.tableId));
    }

    /** What a whole commit of these writes must find, if all its locks are on their tablet and it has staged no row. */
    Optional<Stage.Locks> locksOfWhole(TableWrite home) {
        return parts.values().stream()
                .findFirst()
                .filter(_ -> parts.size() == 1 && tally.keys() == 0)
                .filter(part -> part.tableId() == home.table().id()
                        && part.keys.contains(home.write().key())
                        && part.steps.routes().pieces(part.keys).size() == 1)
                .map(part -> Stage.Locks.newBuilder()
                        .setMadeAt(part.madeAt)
                        .setKeys(Messages.of(part.keys))
                        .build());
    }

    /**
     * One renewal keeps all the parts on its server. The parts take turns, so that each finds its new leader, or shows that it is lost. That
     * would show at the hold, but it may be minutes away.
     */
    private void renewAtEachServer() {
        Map<String, Part> due = new LinkedHashMap<>();
        for (Part part : parts.values()) {
            if (!part.isRenewing) {
                due.merge(part.server(), part, (one, other) -> one.renewal <= other.renewal ? one : other);
            }
        }
        due.forEach(this::renew);
    }

    private void renew(String server, Part part) {
        part.isRenewing = true;
        part.renewal = ++renewalCount;
        long expected = part.stagedKeys;
        long sentNanos = coordinator.loop().nanoTime();
        CommitStep step = newStep().setRenew(Empty.getDefaultInstance()).build();
        part.steps.over(part.keys, step, RENEWAL_TIMEOUT).whenComplete((states, silence) -> {
            part.isRenewing = false;
            if (silence != null || !parts.containsValue(part) || !checkLocks(part, states)) {
                return;
            }
            if (states.stream().mapToLong(CommitState::getStagedKeys).sum() < expected) {
                giveUp(RestartCommitException.lostRows());
            }
            // The time that it took to find another leader says nothing of the next round trip.
            long micros = server.equals(part.server()) ? (coordinator.loop().nanoTime() - sentNanos) / 1_000 : 0;
            neededLeadMicros.put(
                    server, ROUND_TRIPS_A_LEAD * micros + states.getFirst().getLeastLeadMicros());
        });
    }

    CommitStep.Builder newStep() {
        return CommitStep.newBuilder().setCommit(id);
    }

    /** Null until a write is staged. */
    @Nullable
    TableWrite home() {
        return home;
    }

    long leadMicros(CommitHistory history, int doublings) {
        long neededMicros = neededLeadMicros.values().stream().reduce(0L, Math::max);
        return coordinator.lead().micros(parts.size(), writesGiven, neededMicros, history, doublings);
    }

    Tally tally() {
        return tally;
    }

    /** Completes once the client has room for these parts and so many more to be held. They keep it until their outcome stands. */
    CompletableFuture<Void> awaitRoomToHold(int moreParts) {
        return whileOpen(
                coordinator.holds().enter(parts.size() + moreParts, hasLocks(), decided, coordinator.timeout()));
    }

    /** Holds every part, and adds the answers to the others. */
    CompletableFuture<Void> hold(Hold hold, Holds holds) {
        CommitStep step = newStep().setHold(hold).build();
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (Part part : List.copyOf(parts.values())) {
            answers.add(whileOpen(part.steps
                    .over(part.keys, step, coordinator.timeout())
                    .thenAccept(states -> {
                        boolean _ = checkLocks(part, states);
                        states.forEach(state -> holds.add(part.tableId(), state));
                    })));
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    }

    List<CommitKeys> describe() {
        return parts.values().stream()
                .map(part -> part.steps.describe(part.keys))
                .toList();
    }

    /** Completes once every part has the outcome. The test takes a table's id and some of its keys, and says if those have it already. */
    CompletableFuture<Void> tell(CommitOutcome outcome, BiPredicate<Long, KeyRange> isTold) {
        return CompletableFuture.allOf(parts.values().stream()
                .filter(part -> !isTold.test(part.tableId(), part.keys))
                .map(part -> part.steps.tell(part.keys, id, outcome, coordinator.timeout()))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** The same work, but its failure gives the commit up, and it fails as soon as that is given up for any reason. */
    @SuppressWarnings("UndefinedEquals") // As for the field.
    <T extends @Nullable Object> CompletableFuture<T> whileOpen(CompletableFuture<T> work) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        waiting.add(result);
        work.whenComplete((value, error) -> {
            if (error != null) {
                giveUp(MinitableException.from(error));
            }
            waiting.remove(result);
            Futures.settle(result, value, error);
        });
        return result;
    }

    /** Why it was given up, if it was. */
    @Nullable
    MinitableException failure() {
        return failure;
    }

    /** Does nothing once it has a decision. A part that does not hear of it lapses, or asks the home. */
    void giveUp(MinitableException reason) {
        if (failure != null || decision != null) {
            return;
        }
        failure = reason;
        stopRenewing();
        var _ = tell(ABORTED, (_, _) -> false);
        List.copyOf(waiting).forEach(result -> result.completeExceptionally(reason));
        decided.completeExceptionally(reason);
    }

    /** From now on only the home can abort it. */
    void entrustTo(Decision asked) {
        decision = asked;
        asked.settled.whenComplete((_, silence) -> Futures.settle(decided, null, silence));
        stopRenewing();
    }

    /** Null until the home may have been asked to commit. */
    @Nullable
    Decision decision() {
        return decision;
    }

    private void stopRenewing() {
        if (renewals != null) {
            renewals.cancel();
        }
    }
}
