package io.minitable.gateway.statement;

import io.minitable.client.Caller;
import io.minitable.client.KeyLockedException;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteDeadline;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.ClusterClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A session's writes that may still take effect: those on their way, and those that were given up in doubt. A statement that
 * ends with 40003 leaves some, and the session's later statements must not pass them.
 *
 * <p>A write in doubt is settled by sending one behind it that changes nothing. The client keeps the order of the writes to a
 * key, so once that is answered, the tablet has either applied the earlier one or will refuse it.
 *
 * <p>A pooler may move the client to another session, on any gateway. It takes along a <em>receipt</em>: a time on the cluster's clock
 * after which no tablet takes those writes. That session waits it out.
 */
public final class SentWrites {
    /** No row has it. A delete is taken even by a server whose disk is full. */
    public static final long IMPOSSIBLE_TIMESTAMP = Long.MAX_VALUE;

    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final Duration LONGEST_WAIT_FOR_COMMIT = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(100);

    /** Without the controllers, the clock's lower bound stands still. Any receipt has passed so long after it was handed over. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(2 * WriteLease.TERM_MICROS);

    private record Batch(Table table, List<Key> keys, List<CompletableFuture<WriteResult>> results) {
        boolean isSettled() {
            return results.stream().noneMatch(SentWrites::mayYetApply);
        }
    }

    private final List<Batch> batches = new ArrayList<>();
    /** For each commit in doubt, what completes once its outcome stands. */
    private final List<CompletableFuture<?>> commits = new ArrayList<>();

    private final ClusterClock clock;
    private final Caller caller = new Caller();
    private WriteLease lease;

    /** Whether writes were sent under the present lease, which the receipt does not cover. */
    private boolean isLeaseUsed;

    /** 0 for none. */
    private long receipt;

    /** Since when the receipt has had to be waited out, as one from another session has, unless it has passed. */
    private OptionalLong handedOverNanos = OptionalLong.empty();

    SentWrites(ClusterClock clock) {
        this.clock = clock;
        this.lease = new WriteLease(clock);
    }

    /** The table as the present statement writes to it. */
    Table own(Table table) {
        return table.writingBy(lease).calledBy(caller);
    }

    /** Notes writes that were just given to the client, and returns their results. */
    public List<CompletableFuture<WriteResult>> add(
            Table table, List<Write> writes, List<CompletableFuture<WriteResult>> results) {
        forgetSettled();
        batches.add(new Batch(table, writes.stream().map(Write::key).toList(), results));
        isLeaseUsed = true;
        return results;
    }

    /** Notes that a commit's rows are about to be given to the client. */
    public void noteStaging() {
        isLeaseUsed = true;
    }

    /** Notes a commit that was given up in doubt. */
    public void addCommit(CompletableFuture<?> settled) {
        commits.add(settled);
    }

    /** Notes that writes to keys that are not known here may still take effect. The session's next statement waits out their deadline. */
    public void addUnknown() {
        receipt = Math.max(receipt, lease.end());
        lease = new WriteLease(clock);
        handedOverNanos = OptionalLong.of(System.nanoTime());
    }

    /**
     * The receipt for those that are unsettled, or 0 if none is. A pooler tells its clients apart only by what they carry, so a random
     * part keeps two sessions whose writes shared a request from giving the same one.
     */
    public long receipt() {
        if (areSettled()) {
            receipt = 0;
        } else if (isLeaseUsed) {
            receipt =
                    Math.max(receipt, lease.end()) + ThreadLocalRandom.current().nextLong(1, Micros.PER_SECOND / 2);
            lease = new WriteLease(clock);
        }
        isLeaseUsed = false;
        return receipt;
    }

    /** Gives these up for the writes of the session's next client, which holds this receipt. */
    public void exchange(long next) {
        if (next != receipt) {
            receipt = next;
            batches.clear();
            commits.clear();
            handedOverNanos = next == 0 ? OptionalLong.empty() : OptionalLong.of(System.nanoTime());
        }
    }

    private boolean awaitsReceipt() {
        if (handedOverNanos.isPresent()
                && (clock.lowerBoundMicros() > receipt
                        || System.nanoTime() - handedOverNanos.getAsLong() > LONGEST_WAIT_NANOS)) {
            handedOverNanos = OptionalLong.empty();
        }
        return handedOverNanos.isPresent();
    }

    private void forgetSettled() {
        batches.removeIf(Batch::isSettled);
        commits.removeIf(CompletableFuture::isDone);
    }

    public boolean areSettled() {
        forgetSettled();
        return batches.isEmpty() && commits.isEmpty() && !awaitsReceipt();
    }

    /**
     * Gives those on their way a moment to arrive, before their statement's error is sent. Then, unless a tablet is in
     * trouble, the client finds the rows at rest on any connection, as it must if it has a pool.
     */
    public void awaitBriefly() {
        boolean _ = new Cancellation()
                .awaitAny(
                        List.of(allOf(batches.stream()
                                .flatMap(batch -> batch.results().stream())
                                .toList())),
                        GRACE);
    }

    /** Blocks until none of them can take effect any more. If that fails, they are kept for the next statement. */
    void settle(Cancellation cancellation) {
        while (awaitsReceipt()) {
            cancellation.pause(POLL);
        }
        for (CompletableFuture<?> commit : commits) {
            if (!cancellation.awaitAny(List.of(commit), LONGEST_WAIT_FOR_COMMIT)) {
                throw SqlState.UNAVAILABLE.error(
                        "an earlier commit of this connection may still take effect, so this statement was not run",
                        "Try again, or use another connection for work that need not follow that commit.");
            }
        }
        while (!areSettled()) {
            Batch batch = batches.getFirst();
            awaitAll(batch.results(), cancellation);
            List<CompletableFuture<WriteResult>> fences = batch.table()
                    .interruptedBy(cancellation::check)
                    .writingBy(WriteDeadline.NONE)
                    .waitingForLocks(KeyLockedException.NEVER)
                    .writeAll(IntStream.range(0, batch.keys().size())
                            .filter(index -> mayYetApply(batch.results().get(index)))
                            .mapToObj(index ->
                                    Write.delete(batch.keys().get(index)).ifUnchangedSince(IMPOSSIBLE_TIMESTAMP))
                            .toList());
            awaitAll(fences, cancellation);
            fences.forEach(fence -> requirePassed(fence, batch.table()));
            batches.removeFirst();
        }
    }

    /** Blocks until each has ended, in any way. */
    public static void awaitAll(List<CompletableFuture<WriteResult>> results, Cancellation cancellation) {
        boolean _ = cancellation.await(allOf(results));
    }

    private static CompletableFuture<Boolean> allOf(List<CompletableFuture<WriteResult>> results) {
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true);
    }

    private static boolean mayYetApply(CompletableFuture<WriteResult> result) {
        return switch (result.state()) {
            case RUNNING, CANCELLED -> true;
            case FAILED -> MinitableException.from(result.exceptionNow()).is(SqlState.OUTCOME_UNKNOWN);
            case SUCCESS -> false;
        };
    }

    private static void requirePassed(CompletableFuture<WriteResult> fence, Table table) {
        if (fence.isCompletedExceptionally()) {
            MinitableException failure = MinitableException.from(fence.exceptionNow());
            if (!failure.is(SqlState.UNDEFINED_TABLE)) {
                throw SqlState.UNAVAILABLE.error(
                        "an earlier write of this connection to \"" + table.name()
                                + "\" may still take effect, so this statement was not run: " + failure.getMessage(),
                        "Try again, or use another connection for work that need not follow that write.");
            }
        }
    }
}
