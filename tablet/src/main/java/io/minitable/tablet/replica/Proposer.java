package io.minitable.tablet.replica;

import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.replication.ReplicaStatus;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.ClusterClock;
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
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Puts a leader's work into its log. The requests of one turn of its node share an entry, and so do those that arrive
 * while the most entries allowed are in flight, so entries grow with the load. A request first waits, in its
 * place in line, for the rows that it depends on.
 */
public final class Proposer {
    private static final int ENTRY_BYTES = 512 << 10;

    /** The changes of one timestamp are forwarded in one message. */
    private static final int TIMESTAMP_BYTES = 1 << 20;

    private static final int WRITE_ENTRIES_IN_FLIGHT = 4;
    private static final int ENTRIES_IN_FLIGHT = 2 * WRITE_ENTRIES_IN_FLIGHT;

    /** A request of this size is worth its messages and its syncs by itself, and waits for no turn. */
    private static final int LARGE_BYTES = 64 << 10;

    private static final Duration MAX_WAIT = Duration.ofSeconds(1);
    private static final long BRANCH_AFTER_MICROS = 2 * Micros.PER_SECOND;

    private record Waiting(
            WriteRequest request,
            long sinceNanos,
            CompletableFuture<Void> loaded,
            CompletableFuture<WriteResult> result) {}

    private final Loop loop;
    private final RandomGenerator random;
    private final ProposalTurns turns;
    private final ClusterClock clock;
    private final StoreKeeper keeper;
    private final Replica replica;
    private final ReadAhead readAhead;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private long branchId;
    private long lastProposed;
    private int entriesInFlight;
    private boolean drainScheduled;
    private boolean holdingWrites;

    Proposer(Environment environment, ProposalTurns turns, ClusterClock clock, StoreKeeper keeper, Replica replica) {
        this.loop = environment.loop();
        this.random = environment.random();
        this.turns = turns;
        this.clock = clock;
        this.keeper = keeper;
        this.replica = replica;
        this.readAhead = new ReadAhead(replica.tablet(), keeper.loader());
    }

    static WriteResult outcomeUnknown(String cause) {
        return new WriteResult.Refused(
                SqlState.OUTCOME_UNKNOWN.error("the write may or may not have been applied: " + cause));
    }

    void write(WriteRequest request, CompletableFuture<WriteResult> result) {
        RowLoader.Hold rows = keeper.loader().hold(replica.tablet().rowsToRead(List.of(request), List.of()));
        result.thenRun(rows.release());
        waiting.addLast(new Waiting(request, loop.nanoTime(), rows.loaded(), result));
        turns.track(result);
        if (request.getSerializedSize() >= LARGE_BYTES) {
            rows.loaded().thenRun(() -> loop.execute(this::drain));
        }
        rows.loaded().thenRun(this::drainSoon);
    }

    /** Commits an entry without writes, which raises {@code last} to the present. Fails with a MinitableException. */
    public CompletableFuture<Void> command(TabletCommand.Builder command) {
        if (!replica.leading()) {
            return CompletableFuture.failedFuture(replica.notLeader());
        }
        if (entriesInFlight >= ENTRIES_IN_FLIGHT) {
            return CompletableFuture.failedFuture(
                    SqlState.OVERLOADED.error("tablet " + replica.id() + " is slow to commit"));
        }
        return propose(command).thenRun(() -> {
            if (!replica.isServing()) {
                throw replica.notLeader();
            }
        });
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
        if (command.hasAbsorb()) {
            // The ways of both halves end where the next branch begins.
            branchId = 0;
        }
        Overrun.stamp(command.setFormatVersion(Formats.VERSION), clock.bounds());
        command.setBranchId(branchId(command.getProposedTimestamp()));
        ReplicaStatus status = replica.group().status();
        Runnable release = readAhead.prepare(command, status.lastIndex() - status.appliedIndex() == entriesInFlight);
        entriesInFlight++;
        return replica.group().propose(command.build().toByteString()).whenComplete((_, _) -> {
            release.run();
            entriesInFlight--;
            drainSoon();
        });
    }

    /** A machine that is restored with its memory goes on leading, and only the jump of its clock gives it away. */
    private long branchId(long timestamp) {
        if (branchId == 0 || timestamp - lastProposed > BRANCH_AFTER_MICROS) {
            branchId = random.nextLong() | 1;
        }
        lastProposed = timestamp;
        return branchId;
    }

    private boolean isNextLoaded() {
        return !waiting.isEmpty() && waiting.getFirst().loaded().isDone();
    }

    private void drainSoon() {
        if (!drainScheduled && !waiting.isEmpty()) {
            drainScheduled = true;
            turns.atNextTurn(() -> {
                drainScheduled = false;
                drain();
            });
        }
    }

    /** Proposes what can be proposed, and turns away what has waited too long. Call it at least once a tick. */
    public void drain() {
        while (!waiting.isEmpty()) {
            if (!replica.leading() || replica.isFrozen()) {
                waiting.removeFirst().result().complete(new WriteResult.Elsewhere());
            } else if (!holdingWrites
                    && entriesInFlight < WRITE_ENTRIES_IN_FLIGHT
                    && isNextLoaded()
                    && keeper.takesNewWork()) {
                proposeWrites();
            } else if (loop.nanoTime() - waiting.getFirst().sinceNanos() > MAX_WAIT.toNanos()) {
                waiting.removeFirst()
                        .result()
                        .complete(new WriteResult.Refused(SqlState.OVERLOADED.error(
                                "tablet " + replica.id() + " is not keeping up with its writes",
                                "Nothing was written. Try again.")));
            } else {
                return;
            }
        }
    }

    private void proposeWrites() {
        TabletCommand.Builder command = TabletCommand.newBuilder().setTimestampBytes(TIMESTAMP_BYTES);
        List<Waiting> packed = new ArrayList<>();
        int bytes = 0;
        while (bytes < ENTRY_BYTES && isNextLoaded()) {
            packed.add(waiting.removeFirst());
            command.addWrites(packed.getLast().request());
            bytes += packed.getLast().request().getSerializedSize();
        }
        CompletableFuture<List<WriteResult>> commit = propose(command);
        if (bytes < LARGE_BYTES) {
            turns.time(commit);
        }
        commit.whenComplete((results, failure) -> {
            for (int i = 0; i < packed.size(); i++) {
                packed.get(i).result().complete(failure == null ? results.get(i) : resultOf(failure));
            }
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
