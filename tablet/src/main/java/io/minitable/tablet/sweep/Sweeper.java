package io.minitable.tablet.sweep;

import com.google.protobuf.ByteString;
import io.minitable.core.KeyRange;
import io.minitable.core.LiveSettings;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.Worker;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes a server's sweeps forward, a page at a time and at one pace. On the loop only. */
public final class Sweeper {
    /** One can be read while the other is committed. */
    private static final int PAGES_AT_ONCE = 2;

    private static final int MAX_WAITING = 4;

    private final Worker readers;
    private final Throttle pace;
    private final Deque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private int running;

    /** A page, and what became of the request with its deletes. */
    record Swept(Page page, WriteResult result) {
        /** The keys whose deletes were not applied. */
        List<ByteString> spared() {
            List<Long> timestamps =
                    result instanceof WriteResult.Committed committed ? committed.timestamps() : List.of();
            return IntStream.range(0, page.deletes().size())
                    .filter(i -> i >= timestamps.size() || timestamps.get(i) <= 0)
                    .mapToObj(i -> page.deletes().get(i).getKey())
                    .toList();
        }

        int deletedRows() {
            return page.deletes().size() - spared().size();
        }
    }

    public Sweeper(Environment environment) {
        this.readers = environment.newBackgroundWorker("tablet-sweep", PAGES_AT_ONCE);
        this.pace = new Throttle(environment, LiveSettings.SWEEP_PACE);
    }

    /** Whether callers from other nodes should come back later. */
    boolean isBusy() {
        return waiting.size() >= MAX_WAITING;
    }

    /**
     * Waits for its turn, reads the first page of the keys, and commits its deletes.
     *
     * @param envelope a request without mutations. One for expired rows is left out of the log if there are none. Any other
     *     is logged even so, which uses up its sequence number, so that a late copy cannot delete rows that were written since.
     */
    CompletableFuture<Swept> sweepPage(
            Replica replica,
            Supplier<TabletView> viewer,
            KeyRange keys,
            int rows,
            Page.Picker picker,
            WriteRequest envelope) {
        return turn().thenCompose(_ -> replica.awaitReadable())
                .thenCompose(_ -> read(replica, viewer, keys, rows, picker))
                .thenCompose(page -> commit(replica, page, envelope).thenApply(result -> new Swept(page, result)))
                .whenComplete((swept, failure) ->
                        pace.pay(failure == null ? swept.page().costBytes() : 0).thenRun(this::endTurn));
    }

    private CompletableFuture<Page> read(
            Replica replica, Supplier<TabletView> viewer, KeyRange keys, int rows, Page.Picker picker) {
        if (!replica.range().contains(keys.start())) {
            throw replica.notLeader();
        }
        KeyRange own = keys.intersection(replica.range()).orElseThrow();
        TabletView view = viewer.get();
        return readers.call(() -> {
            try (view) {
                return Page.read(view, own, rows, picker);
            } catch (StoreException failure) {
                throw failure.forReader();
            }
        });
    }

    private static CompletableFuture<WriteResult> commit(Replica replica, Page page, WriteRequest envelope) {
        return page.deletes().isEmpty() && envelope.hasExpiredBy()
                ? CompletableFuture.completedFuture(new WriteResult.Committed(List.of()))
                : replica.write(envelope.toBuilder()
                        .setSweptKeys(Messages.of(page.keys()))
                        .addAllMutations(page.deletes())
                        .build());
    }

    private CompletableFuture<Void> turn() {
        if (running < PAGES_AT_ONCE) {
            running++;
            return Futures.done();
        }
        waiting.addLast(new CompletableFuture<>());
        return waiting.getLast();
    }

    private void endTurn() {
        if (waiting.isEmpty()) {
            running--;
        } else {
            Futures.complete(waiting.removeFirst());
        }
    }
}
