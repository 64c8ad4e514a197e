package io.minitable.tablet.replica;

import io.minitable.core.Gate;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletCommand.Commits;
import io.minitable.replication.Room;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Parts;
import io.minitable.tablet.state.WriteResult;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts a leader's work for commits into its log: the steps that it is sent, the lapses of parts whose coordinators are silent, and the
 * drains of decided parts. All that is due at one turn shares an entry. None of it waits behind writes, since it is what ends locks
 * and frees staged rows. A full disk only refuses a large hold, and slows a large drain.
 *
 * <p>It works from the tablet's parts alone, so a new leader goes on where the last one stopped.
 */
final class CommitProposer {
    private static final int MAX_WAITING = 4096;
    private static final int ENTRY_BYTES = 512 << 10;
    static final int ENTRIES_IN_FLIGHT = 3;

    /** A drain is applied in one go, on the loop that all of a node's tablets share. */
    private static final int DRAIN_KEYS = 1024;

    /** A part with more keys, or with more than an eighth of the bytes of a drain, is drained in {@link DrainTurns}. */
    private static final int SMALL_KEYS = 128;

    /** Silence is counted in checks, so a leader that was paused does not blame the coordinators. */
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private static final int CHECKS_TO_LAPSE = 12;

    /** For a part that is in nobody's way. Overload makes live coordinators silent too, and staging again would add to it. */
    private static final int CHECKS_TO_LAPSE_UNWANTED = 120;

    private static final Duration RETRY = Duration.ofMillis(50);

    /** A timestamp that is further ahead is from a tablet that has overrun the clock, and is not waited for. */
    private static final long MAX_WAIT_MICROS = 30 * Micros.PER_SECOND;

    /** A drain may begin so long before the clock has certainly reached its time. A tell then seldom needs a second entry. */
    private static final long MAX_EARLY_MICROS = 5_000;

    private record Waiting(Commits.Step step, CompletableFuture<CommitState> result) {}

    private record Due(CommitPart part, long timestamp) {
        void addTo(Commits.Builder work, int keys) {
            work.addDrains(part.id())
                    .setDrainTo(Math.max(work.getDrainTo(), timestamp))
                    .setDrainKeys(Math.min(DRAIN_KEYS, work.getDrainKeys() + keys));
            if (part.isInDoubt()) {
                work.addSetAside(part.id());
            }
        }
    }

    private final Loop loop;
    private final ProposalTurns turns;
    private final Replicas replicas;
    private final Replica replica;
    private final Parts parts;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final List<Commits> inFlight = new ArrayList<>();

    /** For each staged part, the checks since its coordinator was last heard. */
    private Map<CommitId, Integer> silences = new HashMap<>();

    /** For each part in doubt, whether this replica has set its rows aside. */
    private final IdentityHashMap<CommitPart, Boolean> setAside = new IdentityHashMap<>();

    private long checkedMark;
    private Loop.@Nullable Timer drainTimer;
    private boolean proposesSoon;
    private boolean checksSoon;
    private boolean awaitsTurn;

    CommitProposer(Loop loop, ProposalTurns turns, Replicas replicas, Replica replica) {
        this.loop = loop;
        this.turns = turns;
        this.replicas = replicas;
        this.replica = replica;
        this.parts = replica.tablet().parts();
    }

    CompletableFuture<CommitState> step(Key key, CommitStep step) {
        if (waiting.size() >= MAX_WAITING
                || (step.hasLockTable() && !Gate.TRANSACTION_LOCKS.isOpenAt(replicas.clusterVersion()))) {
            return CompletableFuture.failedFuture(
                    SqlState.OVERLOADED.error("tablet " + replica.id() + " cannot log a commit's step just now"));
        }
        if (step.hasHold() && lacksRoomToHold(parts.get(step.getCommit()))) {
            return CompletableFuture.failedFuture(SqlState.DISK_FULL.error(
                    "the leader of tablet " + replica.id()
                            + " has no room on its disk to put the commit's rows in place",
                    "Nothing was written. Commit fewer rows at a time, free some space or add a tablet server."));
        }
        replicas.heardCommits().hear(step.getCommit());
        var next = new Waiting(
                Commits.Step.newBuilder()
                        .setKey(key.toByteString())
                        .setStep(withOwnHold(step))
                        .build(),
                new CompletableFuture<>());
        waiting.addLast(next);
        proposeSoon();
        return next.result();
    }

    private boolean lacksRoomToHold(@Nullable CommitPart part) {
        return part != null
                && part.state() == CommitPart.State.STAGED
                && part.drainBytes() > 0
                && replicas.drainRoom().isLackingFor(part.id());
    }

    /** Until it does, a part has to be set aside before it is told of an abort in doubt. */
    boolean keepsDoubts() {
        return Gate.LOGGED_DOUBTS.isOpenAt(replicas.clusterVersion());
    }

    /** Lengthens a hold's lead for a slow log, and by the time that a large part's rows need to get ahead. */
    private CommitStep withOwnHold(CommitStep step) {
        CommitPart part = parts.get(step.getCommit());
        if (part == null || !step.hasHold()) {
            return step;
        }
        long micros = Math.max(
                step.getHold().getLeadMicros(), replica.proposer().delay().leastLeadMicros());
        if (replicas.partTimes().goesAhead(part) || PartTimes.isShownAhead(part)) {
            micros += replicas.partTimes().sendingMicros(step.getCommit(), replicas.leading());
        }
        return step.toBuilder()
                .setHold(replicas.withKnownForces(step.getHold()).toBuilder().setLeadMicros(micros))
                .build();
    }

    /** Call it when the parts or the leader have changed. It does not call back into the group. */
    void review() {
        if (!parts.isEmpty() && replica.leading()) {
            proposeSoon();
            checkSoon();
        }
    }

    private void checkSoon() {
        if (!checksSoon) {
            checksSoon = true;
            loop.schedule(CHECK_INTERVAL, () -> {
                checksSoon = false;
                Map<CommitId, Integer> counted = new HashMap<>();
                HeardCommits heard = replicas.heardCommits();
                parts.all().stream()
                        .filter(part -> part.state() == CommitPart.State.STAGED && replica.leading())
                        .filter(part -> !heard.wasHeardAfter(part.id(), checkedMark))
                        .forEach(part -> counted.put(part.id(), silences.getOrDefault(part.id(), 0) + 1));
                silences = counted;
                checkedMark = heard.mark();
                review();
            });
        }
    }

    private void proposeSoon() {
        if (!proposesSoon) {
            proposesSoon = true;
            turns.atNextTurn(() -> {
                proposesSoon = false;
                propose();
            });
        }
    }

    private void propose() {
        if (!replica.leading()) {
            while (!waiting.isEmpty()) {
                waiting.removeFirst().result().completeExceptionally(replica.notLeader());
            }
            return;
        }
        if (inFlight.size() >= ENTRIES_IN_FLIGHT) {
            return;
        }
        setDoubtedPartsAside();
        Commits.Builder work = Commits.newBuilder();
        List<Waiting> packed = new ArrayList<>();
        for (int bytes = 0; bytes < ENTRY_BYTES && !waiting.isEmpty(); ) {
            packed.add(waiting.removeFirst());
            work.addSteps(packed.getLast().step());
            bytes += packed.getLast().step().getSerializedSize();
        }
        addLapses(work);
        addDrains(work);
        if (work.getStepsCount() > 0 || work.getDrainsCount() > 0) {
            var _ = log(work, packed);
        }
    }

    private void setDoubtedPartsAside() {
        setAside.keySet().removeIf(part -> !part.isInDoubt());
        for (CommitPart part : parts.all()) {
            if (part.isInDoubt() && keepsDoubts() && setAside.putIfAbsent(part, false) == null) {
                replicas.droppedParts().keepSoon(replica, part).thenAccept(isKept -> {
                    setAside.compute(part, (_, _) -> isKept ? true : null);
                    review();
                });
            }
        }
    }

    private void addLapses(Commits.Builder work) {
        for (CommitPart part : parts.all()) {
            if (silences.getOrDefault(part.id(), 0) >= (part.isWanted() ? CHECKS_TO_LAPSE : CHECKS_TO_LAPSE_UNWANTED)
                    && !replicas.heardCommits().wasHeardAfter(part.id(), checkedMark)) {
                silences.remove(part.id());
                work.addLapsed(part.id()).addDrains(part.id());
            }
        }
    }

    /** Names what need not wait for a turn: small parts, and the captured rows of others, if those are few and so hold frontiers back. */
    private void addDrains(Commits.Builder work) {
        for (Due due : dueParts(work)) {
            CommitPart part = due.part();
            boolean isSmall = part.size() <= SMALL_KEYS && part.bytes() <= replicas.drainBytes() / 8;
            if (!isSmall && !replicas.partTimes().hasFewCapturedRows(part)) {
                askForTurn();
            } else if (inFlight.stream()
                    .noneMatch(logged -> logged.getDrainsList().contains(part.id()))) {
                due.addTo(work, isSmall ? part.size() : part.capturedSize());
            }
        }
    }

    private void askForTurn() {
        if (!awaitsTurn) {
            awaitsTurn = true;
            replicas.drainTurns().take(() -> {
                awaitsTurn = false;
                Commits.Builder work = Commits.newBuilder();
                if (replica.leading() && inFlight.size() < ENTRIES_IN_FLIGHT) {
                    boolean hasRoom = hasRoomToDrain();
                    dueParts(work).stream()
                            .filter(due -> due.timestamp() == 0 || hasRoom)
                            .forEach(due -> due.addTo(work, due.part().size()));
                }
                return work.getDrainsCount() == 0 ? Futures.done() : log(work, List.of());
            });
        }
    }

    /** A large drain waits as a delete does, or it would take the room that cutting the change log and dropping a table need. */
    private boolean hasRoomToDrain() {
        return replica.group().room() == Room.ENOUGH && replicas.admitsDrain();
    }

    /** The parts that are due, also by the entry's own steps, with small ones first. It sets the timer for the next. */
    private List<Due> dueParts(Commits.Builder work) {
        List<Due> due = new ArrayList<>();
        Map<CommitId, Long> told = new HashMap<>();
        for (Commits.Step logged : work.getStepsList()) {
            CommitStep step = logged.getStep();
            if (step.hasTell() || step.hasDecide()) {
                told.putIfAbsent(step.getCommit(), timestampOf(step));
            }
        }
        ClusterClock.Bounds clock = replicas.time().read();
        long nowMicros = Math.min(clock.upperMicros(), clock.reachedMicros() + MAX_EARLY_MICROS);
        long nextMicros = Long.MAX_VALUE;
        for (CommitPart part : parts.all().stream()
                .filter(each -> (each.isDecided() || told.containsKey(each.id())) && !isCoveredInFlight(each))
                .filter(each -> !each.isInDoubt() || setAside.getOrDefault(each, false))
                .sorted(Comparator.comparingInt(CommitPart::size))
                .toList()) {
            long timestamp = part.isDecided() ? part.commitTimestamp() : told.getOrDefault(part.id(), 0L);
            long dueMicros =
                    timestamp == 0 ? 0 : timestamp + replicas.partTimes().drainDelayMicros(part);
            if (nowMicros == 0
                    || dueMicros <= Math.max(nowMicros, replica.last())
                    || dueMicros > nowMicros + MAX_WAIT_MICROS) {
                due.add(new Due(part, timestamp));
            } else {
                nextMicros = Math.min(nextMicros, dueMicros);
            }
        }
        if (nextMicros != Long.MAX_VALUE) {
            drainAfter(Duration.of(nextMicros - nowMicros, ChronoUnit.MICROS));
        }
        return due;
    }

    /** That of a tell or a decision, which is 0 for an abort. */
    private static long timestampOf(CommitStep step) {
        return Math.max(step.getTell().getCommitTimestamp(), step.getDecide().getCommitTimestamp());
    }

    /** Whether the entries in flight may well end the part. One more would then be wasted. */
    private boolean isCoveredInFlight(CommitPart part) {
        long entries = inFlight.stream()
                .filter(work -> work.getDrainsList().contains(part.id()))
                .count();
        return entries > 0 && part.size() <= entries * DRAIN_KEYS && part.bytes() <= entries * replicas.drainBytes();
    }

    private void drainAfter(Duration wait) {
        if (drainTimer != null) {
            drainTimer.cancel();
        }
        drainTimer = loop.schedule(wait, this::propose);
    }

    private CompletableFuture<?> log(Commits.Builder draft, List<Waiting> packed) {
        Commits work = draft.setDrainBytes(replicas.drainBytes())
                .setKeepsDoubts(keepsDoubts())
                .build();
        inFlight.add(work);
        CompletableFuture<?> applied = replica.proposer()
                .commandWithResults(TabletCommand.newBuilder().setCommits(work))
                .whenComplete((results, failure) -> {
                    inFlight.remove(work);
                    if (failure == null) {
                        proposeSoon();
                        for (int i = 0; i < packed.size(); i++) {
                            answer(packed.get(i).result(), results.get(i));
                        }
                    } else {
                        drainAfter(RETRY);
                        packed.forEach(step -> step.result().completeExceptionally(failure));
                    }
                });
        if (!applied.isDone()) {
            proposeSoon();
        }
        return applied;
    }

    private static void answer(CompletableFuture<CommitState> answer, WriteResult result) {
        switch (result) {
            case WriteResult.Staged staged -> answer.complete(staged.state());
            case WriteResult.Refused refused -> answer.completeExceptionally(refused.error());
            case WriteResult.Elsewhere _ -> answer.completeExceptionally(new NotLeaderException(null));
            default -> throw new IllegalStateException("a commit's step has the result " + result);
        }
    }
}
