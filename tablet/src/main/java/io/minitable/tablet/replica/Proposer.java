package io.minitable.tablet.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Stage;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.replication.Closing;
import io.minitable.replication.Room;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.Loop;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.Urgency;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.state.Formats;
import io.minitable.tablet.state.Overrun;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.RowLoader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Puts a leader's work into its log. The requests of one turn of its node share an entry, and so do those that arrive
 * while the most entries allowed are in flight, so entries grow with the load. A request first waits, in its
 * place in line, for the rows that it depends on, and for room in the node's {@link WriteWindow}.
 */
public final class Proposer {
    private static final int ENTRY_BYTES = 512 << 10;

    /** The changes of one timestamp are forwarded in one message. */
    private static final int TIMESTAMP_BYTES = 1 << 20;

    /** An entry is applied in one go, on the loop that all of a node's tablets share, and a small one can name large rows. */
    private static final int READ_BYTES = 4 << 20;

    private static final int WRITE_ENTRIES_IN_FLIGHT = 4;
    private static final int ENTRIES_IN_FLIGHT = 2 * WRITE_ENTRIES_IN_FLIGHT + CommitProposer.ENTRIES_IN_FLIGHT;

    /** A request of this size is worth its messages and its syncs by itself, and waits for no turn. */
    private static final int LARGE_BYTES = 64 << 10;

    private static final Duration MAX_WAIT = Duration.ofSeconds(1);
    private static final Duration MAX_WAIT_FOR_CLOCK = Duration.ofMillis(50);

    private record Waiting(
            WriteRequest request,
            long sinceNanos,
            CompletableFuture<Void> loaded,
            CompletableFuture<WriteResult> result) {}

    /** An entry that is not applied yet. Two are never equal, whatever they hold. */
    private static final class Proposed {
        final TabletCommand command;
        final ByteString bytes;

        Proposed(TabletCommand command) {
            this.command = command;
            this.bytes = command.toByteString();
        }
    }

    private final Loop loop;
    private final Rpc rpc;
    private final LogDelay delay = new LogDelay();
    private final RandomGenerator random;
    private final ProposalTurns turns;
    private final WriteWindow window;
    private final ClientHold clientHold;
    private final Runnable askAgain = this::drain;
    private final NodeTime time;
    private final StoreKeeper keeper;
    private final Replica replica;
    private final Supplier<ClusterVersion> clusterVersion;
    private final ReadAhead readAhead;
    private final CountedTime counted;
    private final WriteDeadlines deadlines;
    private final Deque<Waiting> waiting = new ArrayDeque<>();

    /** Oldest first. */
    private final Deque<Proposed> inFlight = new ArrayDeque<>();

    private long branchId;
    private int jumpsAtBranch;
    private int doubtsAtLastEntry;

    private @Nullable Runnable onWake;
    private boolean drainsNext;
    private boolean awaitsTurn;
    private boolean awaitsLongTurn;

    /** Whether an urgent request has come since none was waiting. */
    private boolean isUrgent;

    private boolean holdingWrites;

    Proposer(
            Environment environment,
            ProposalTurns turns,
            WriteWindow window,
            ClientHold clientHold,
            NodeTime time,
            StoreKeeper keeper,
            Replica replica,
            Supplier<ClusterVersion> clusterVersion) {
        this.loop = environment.loop();
        this.rpc = environment.rpc();
        this.random = environment.random();
        this.turns = turns;
        this.window = window;
        this.clientHold = clientHold;
        this.time = time;
        this.keeper = keeper;
        this.replica = replica;
        this.clusterVersion = clusterVersion;
        this.readAhead = new ReadAhead(replica.tablet(), keeper.loader());
        this.counted = new CountedTime(loop);
        this.deadlines = new WriteDeadlines(environment, time);
    }

    /** As {@link WriteDeadlines#overdueEntries}. */
    CompletableFuture<Void> overdueEntries() {
        return deadlines.overdueEntries();
    }

    static WriteResult outcomeUnknown(String cause) {
        return new WriteResult.Refused(
                SqlState.OUTCOME_UNKNOWN.error("the write may or may not have been applied: " + cause));
    }

    void write(WriteRequest request, CompletableFuture<WriteResult> result) {
        if (wouldHoldLate(request.getStage())) {
            result.complete(new WriteResult.Refused(SqlState.SERIALIZATION_FAILURE.error(
                    "tablet " + replica.id() + " is too busy to hold a part with its stage",
                    "Nothing was written. Try again.")));
            return;
        }
        wake();
        RowLoader.Hold rows = keeper.loader().hold(replica.tablet().rowsToRead(request));
        result.thenRun(rows.release());
        boolean isLarge = request.getSerializedSize() >= LARGE_BYTES;
        boolean canWait = !isLarge && TabletMethods.urgencyOf(request) == Urgency.NONE;
        isUrgent = !canWait || (isUrgent && !waiting.isEmpty());
        waiting.addLast(new Waiting(request, loop.nanoTime(), rows.loaded(), result));
        clientHold.track(request, result);
        turns.track(result, request.getAwaited(), !canWait);
        if (isLarge) {
            rows.loaded().thenRun(this::drainNext);
        }
        awaitLongTurn();
        rows.loaded().thenRun(this::drainSoon);
    }

    /**
     * Whether it carries a hold, and would stand in line while the commit's other parts are held. Its coordinator then stages all parts
     * before it holds any.
     */
    private boolean wouldHoldLate(Stage stage) {
        if (!stage.hasHold() || stage.getWhole()) {
            return false;
        }
        long lineNanos =
                waiting.isEmpty() ? 0 : loop.nanoTime() - waiting.getFirst().sinceNanos();
        return clientHold.isOn()
                || Math.max(lineNanos, rpc.clientBacklogNanos())
                        > 1_000 * stage.getHold().getLeadMicros() / 2;
    }

    /** Commits an entry without writes, which raises {@code last} to the present. Fails with a MinitableException. */
    public CompletableFuture<Void> command(TabletCommand.Builder command) {
        return commandWithResults(command).thenAccept(_ -> {});
    }

    CompletableFuture<List<WriteResult>> commandWithResults(TabletCommand.Builder command) {
        if (!replica.leading()) {
            return CompletableFuture.failedFuture(replica.notLeader());
        }
        if (inFlight.size() >= ENTRIES_IN_FLIGHT) {
            return CompletableFuture.failedFuture(
                    SqlState.OVERLOADED.error("tablet " + replica.id() + " is slow to commit"));
        }
        return propose(command).thenApply(results -> {
            if (!replica.isServing()) {
                throw replica.notLeader();
            }
            return results;
        });
    }

    LogDelay delay() {
        return delay;
    }

    /** Proposes no write until the work has ended. One such work runs at a time. */
    <T> CompletableFuture<T> holdingWrites(Supplier<CompletableFuture<T>> work) {
        if (holdingWrites) {
            return CompletableFuture.failedFuture(
                    SqlState.OVERLOADED.error("tablet " + replica.id() + " is already merging"));
        }
        holdingWrites = true;
        return Futures.done().thenCompose(_ -> work.get()).whenComplete((_, _) -> {
            holdingWrites = false;
            drainSoon();
        });
    }

    private CompletableFuture<List<WriteResult>> propose(TabletCommand.Builder command) {
        wake();
        Overrun.stamp(command.setFormatVersion(Formats.VERSION), time.read());
        counted.hold(command);
        // In a merge, the ways of both halves end where the next branch begins.
        if (branchId == 0 || jumpsAtBranch != time.jumps() || command.hasAbsorb()) {
            branchId = random.nextLong() | 1;
            jumpsAtBranch = time.jumps();
        }
        long floor = time.floor();
        int doubts = time.doubts();
        command.setBranchId(branchId).setFloor(floor);
        Runnable release = readAhead.prepare(command, replica.group().unappliedEntries() == inFlight.size());
        var entry = new Proposed(command.build());
        // An entry that an older replica cannot read would halt it at every start.
        KnownFields.requireAllowed(entry.command, clusterVersion.get());
        inFlight.add(entry);
        long proposedNanos = loop.nanoTime();
        return replica.group().propose(entry.bytes).whenComplete((_, failure) -> {
            release.run();
            delay.observe(loop.nanoTime() - proposedNanos);
            inFlight.remove(entry);
            doubtsAtLastEntry = failure == null ? doubts : doubtsAtLastEntry;
            drainSoon();
        });
    }

    /**
     * Whether the tablet's time may move without an entry. It must be on this leader's branch, so that witnesses can tell
     * histories apart, and in the clock's era, so that the time has an age.
     */
    public boolean mayClose(long era) {
        return doubtsAtLastEntry == time.doubts()
                && replica.tablet().isOnBranch(branchId)
                && replica.tablet().era().getId() == era;
    }

    /** Moves the tablet's time towards one that the clock has reached, as far as its group has closed it. */
    public void close(long reached, long era) {
        if (mayClose(era)) {
            long limit = inFlight.isEmpty()
                    ? reached
                    : Math.min(reached, inFlight.getFirst().command.getFloor());
            replica.tablet()
                    .close(Math.min(
                            limit, replica.group().closing().map(Closing::time).orElse(0L)));
        }
    }

    /** The command in an entry that is about to be applied. A leader's own need not be parsed. */
    TabletCommand commandOf(ByteString entry) {
        return hasProposed(entry) ? inFlight.getFirst().command : Formats.parse(TabletCommand.parser(), entry);
    }

    @SuppressWarnings(
            "ReferenceEquality") // The log hands back the very bytes, unless it had to read them from its disk.
    boolean hasProposed(ByteString nextEntry) {
        return !inFlight.isEmpty() && inFlight.getFirst().bytes == nextEntry;
    }

    public boolean isIdle() {
        return waiting.isEmpty() && inFlight.isEmpty();
    }

    /** Has an idle tablet that {@link #mayClose} follow a closed time, until it gets work or is woken. It then runs the task. */
    public void rest(LongSupplier closedTime, Runnable task) {
        replica.tablet().followClosed(closedTime);
        onWake = task;
    }

    public void wake() {
        Runnable task = onWake;
        if (task != null) {
            onWake = null;
            replica.tablet().followClosed(null);
            task.run();
        }
    }

    private boolean isNextLoaded() {
        return !waiting.isEmpty() && waiting.getFirst().loaded().isDone();
    }

    /** After the present task, which may finish the loading of more requests. */
    private void drainNext() {
        if (!drainsNext) {
            drainsNext = true;
            loop.execute(() -> {
                drainsNext = false;
                drain();
            });
        }
    }

    private void drainSoon() {
        if (waiting.isEmpty()) {
            return;
        }
        awaitLongTurn();
        if ((isUrgent || !awaitsLongTurn) && !awaitsTurn) {
            awaitsTurn = true;
            turns.atNextTurn(() -> {
                awaitsTurn = false;
                drain();
            });
        }
    }

    private void awaitLongTurn() {
        if (turns.takesLongTurns() && !awaitsLongTurn) {
            awaitsLongTurn = true;
            turns.atNextLongTurn(this::takeLongTurn);
        }
    }

    /** A request that has just been read lacks its rows, unless they were in memory. It follows as soon as it has them, in time for the sync. */
    private void takeLongTurn() {
        awaitsLongTurn = false;
        drain();
        for (Waiting late : waiting) {
            if (!late.loaded().isDone()) {
                keeper.loader().handOver();
                late.loaded().thenRun(this::drainNext);
            }
        }
    }

    /** Proposes what can be proposed, and turns away what has waited too long. Call it at least once a tick. */
    public void drain() {
        while (!waiting.isEmpty()) {
            if (!replica.leading() || replica.isFrozen()) {
                waiting.removeFirst().result().complete(new WriteResult.Elsewhere());
            } else if (!holdingWrites
                    && inFlight.size() < WRITE_ENTRIES_IN_FLIGHT
                    && isNextLoaded()
                    && keeper.takesNewWork()
                    && replica.group().room() == Room.ENOUGH
                    && window.admits(askAgain)) {
                if (waitsForClock()) {
                    return;
                }
                proposeWrites();
            } else if (replica.group().room() == Room.NONE && !keeper.isMakingRoom()) {
                refuseFirst(SqlState.DISK_FULL.error(
                        "the disks of most replicas of tablet " + replica.id()
                                + " are full, and have no room even for deletes",
                        "Nothing was written. Free some space, or drop a table."));
            } else if (loop.nanoTime() - waiting.getFirst().sinceNanos() > MAX_WAIT.toNanos()) {
                if (window.isInLine(askAgain)) {
                    clientHold.noteRefusal(waiting.getFirst().request());
                }
                refuseFirst(SqlState.OVERLOADED.error(
                        "tablet " + replica.id() + " is not keeping up with its writes",
                        "Nothing was written. Try again."));
            } else {
                return;
            }
        }
    }

    private void refuseFirst(MinitableException reason) {
        waiting.removeFirst().result().complete(new WriteResult.Refused(reason));
    }

    private boolean waitsForClock() {
        Duration lag = time.lag();
        boolean waits = !lag.isZero()
                && loop.nanoTime() + lag.toNanos() - waiting.getFirst().sinceNanos() < MAX_WAIT_FOR_CLOCK.toNanos();
        if (waits) {
            loop.schedule(lag, this::drainSoon);
        }
        return waits;
    }

    private void proposeWrites() {
        TabletCommand.Builder command = TabletCommand.newBuilder()
                .setTimestampBytes(TIMESTAMP_BYTES)
                .setReadBytes(READ_BYTES)
                .setRefusesSingly(true)
                .setCountsCells(true);
        List<Waiting> packed = new ArrayList<>();
        int bytes = 0;
        int weight = 0;
        long nowMicros = deadlines.nowMicros();
        while (bytes < ENTRY_BYTES && weight < window.entryWeight() && isNextLoaded()) {
            Waiting next = waiting.removeFirst();
            if (WriteDeadlines.isLate(next.request(), nowMicros)) {
                next.result().complete(new WriteResult.Late(nowMicros));
            } else {
                packed.add(next);
                command.addWrites(next.request());
                bytes += next.request().getSerializedSize();
                weight += WriteWindow.weightOf(next.request());
            }
        }
        if (packed.isEmpty()) {
            return;
        }
        CompletableFuture<List<WriteResult>> commit = propose(command);
        window.track(weight, commit);
        deadlines.track(command.getWritesList(), commit);
        long answerNanos = counted.answerNanos();
        if (bytes < LARGE_BYTES) {
            turns.time(commit);
        }
        commit.whenComplete((results, failure) -> {
            List<Waiting> leftOut = new ArrayList<>();
            for (int i = 0; i < packed.size(); i++) {
                WriteResult result = failure == null ? results.get(i) : resultOf(failure);
                if (result instanceof WriteResult.LeftOut) {
                    leftOut.add(packed.get(i));
                } else {
                    CompletableFuture<WriteResult> answer = packed.get(i).result();
                    counted.at(answerNanos, () -> answer.complete(result));
                }
            }
            leftOut.reversed().forEach(waiting::addFirst);
            drainSoon();
        });
    }

    private static WriteResult resultOf(Throwable failure) {
        MinitableException error = MinitableException.from(failure);
        if (error instanceof NotLeaderException) {
            return new WriteResult.Elsewhere();
        }
        return error.is(SqlState.OVERLOADED) || error.is(SqlState.DISK_FULL)
                ? new WriteResult.Refused(error)
                : outcomeUnknown(error.getMessage());
    }
}
