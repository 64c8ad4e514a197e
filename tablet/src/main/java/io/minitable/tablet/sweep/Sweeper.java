package io.minitable.tablet.sweep;

import io.minitable.core.KeyRange;
import io.minitable.core.LiveSettings;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.Worker;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.state.LoggedPage;
import io.minitable.tablet.state.WriteResult;
import io.minitable.tablet.storage.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Takes a server's sweeps forward, a page at a time and at one pace. On the loop only. */
public final class Sweeper {
    /** One can be read while the other is committed. */
    private static final int PAGES_AT_ONCE = 2;

    private static final int MAX_WAITING = 4;

    /** Well within a gateway's patience and its deadline. Otherwise a low pace is used up by pages that come too late to be logged. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Worker readers;
    private final Throttle pace;
    private final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
    private int running;

    /** A page, and what became of the request with its deletes. */
    record Swept(Page page, WriteResult result) {
        LoggedPage logged(WriteResult.Committed committed) {
            return LoggedPage.of(Messages.of(page.keys()), page.deletes(), committed.timestamps());
        }
    }

    public Sweeper(Environment environment) {
        this.loop = environment.loop();
        this.readers = environment.newBackgroundWorker("tablet-sweep", PAGES_AT_ONCE);
        this.pace = new Throttle(environment, LiveSettings.SWEEP_PACE);
    }

    /** Whether callers from other nodes should come back later. */
    boolean isBusy() {
        return waiting.size() >= MAX_WAITING;
    }

    /**
     * Waits for its turn, reads the first page of the keys, and commits its deletes. Empty if its turn did not come soon.
     *
     * @param envelope gives a request without mutations, once the page is read. One for expired rows is left out of the log if there are none. Any other
     *     is logged even so, which uses up its sequence number, so that a late copy cannot delete rows that were written since.
     */
    CompletableFuture<Optional<Swept>> sweepPage(
            Replica replica,
            Supplier<TabletView> viewer,
            KeyRange keys,
            int rows,
            Page.Picker picker,
            Supplier<WriteRequest> envelope) {
        return inTurn(() -> replica.awaitReadable()
                .thenCompose(_ -> read(replica, viewer, keys, rows, picker))
                .thenCompose(
                        page -> commit(replica, page, envelope.get()).thenApply(result -> new Swept(page, result))));
    }

    private CompletableFuture<Optional<Swept>> inTurn(Supplier<CompletableFuture<Swept>> work) {
        return turn().thenCompose(hasTurn -> hasTurn
                ? Futures.done()
                        .thenCompose(_ -> work.get())
                        .whenComplete((swept, failure) -> pace.pay(
                                        failure == null ? swept.page().costBytes() : 0)
                                .thenRun(this::endTurn))
                        .thenApply(Optional::of)
                : CompletableFuture.completedFuture(Optional.empty()));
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

    private CompletableFuture<Boolean> turn() {
        if (running < PAGES_AT_ONCE) {
            running++;
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        waiting.addLast(turn);
        loop.schedule(MAX_WAIT, () -> {
            turn.complete(false);
            waiting.removeIf(CompletableFuture::isDone);
        });
        return turn;
    }

    private void endTurn() {
        if (waiting.isEmpty()) {
            running--;
        } else {
            waiting.removeFirst().complete(true);
        }
    }
}
