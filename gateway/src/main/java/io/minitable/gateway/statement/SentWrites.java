package io.minitable.gateway.statement;

import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.fetch.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A session's writes that may still take effect: those on their way, and those that were given up in doubt. A statement that
 * ends with 40003 leaves some, and the session's later statements must not pass them.
 *
 * <p>A write in doubt is settled by sending one behind it that changes nothing. The client keeps the order of the writes to a
 * key, so once that is answered, the tablet has either applied the earlier one or will refuse it.
 */
public final class SentWrites {
    /** No row has it. A delete is taken even by a server whose disk is full. */
    private static final long IMPOSSIBLE_TIMESTAMP = Long.MAX_VALUE;

    private static final Duration GRACE = Duration.ofSeconds(1);

    record Batch(Table table, List<Key> keys, List<CompletableFuture<WriteResult>> results) {
        boolean isSettled() {
            return results.stream().noneMatch(SentWrites::mayYetApply);
        }
    }

    private final List<Batch> batches = new ArrayList<>();
    private String receipt = "";
    private boolean isReceiptOutdated;

    /** Notes writes that were just given to the client, and returns their results. */
    public List<CompletableFuture<WriteResult>> add(
            Table table, List<Write> writes, List<CompletableFuture<WriteResult>> results) {
        forgetSettled();
        batches.add(new Batch(table, writes.stream().map(Write::key).toList(), results));
        isReceiptOutdated = true;
        return results;
    }

    /**
     * Leaves those that are unsettled with the gateway, and returns their receipt. It is empty if there are none. A receipt never
     * comes to cover more writes, since another session that holds it would not be told.
     */
    public String deposit(WritesInDoubt shared) {
        boolean settled = areSettled();
        if ((settled || isReceiptOutdated) && !receipt.isEmpty()) {
            shared.forget(receipt);
            receipt = "";
        }
        isReceiptOutdated = false;
        if (!settled) {
            receipt = receipt.isEmpty() ? shared.newReceipt() : receipt;
            shared.keep(receipt, batches);
        }
        return receipt;
    }

    /** Gives these up for the writes of the session's next client, which holds this receipt. */
    public void exchange(String next, WritesInDoubt shared) {
        if (!next.equals(receipt)) {
            receipt = next;
            batches.clear();
            batches.addAll(shared.find(next));
        }
    }

    private void forgetSettled() {
        batches.removeIf(Batch::isSettled);
    }

    public boolean areSettled() {
        forgetSettled();
        return batches.isEmpty();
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
        while (!areSettled()) {
            Batch batch = batches.getFirst();
            awaitAll(batch.results(), cancellation);
            List<CompletableFuture<WriteResult>> fences = batch.table()
                    .interruptedBy(cancellation::check)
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
