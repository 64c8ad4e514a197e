package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.SweepRequest;
import io.minitable.protocol.SweepResponse;
import io.minitable.protocol.SweptPage;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Futures;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Has a tablet delete one page of a large {@code DELETE}, exactly once. Every attempt bears the caller's client id and sequence, by
 * which the tablet knows a retry. On the loop only.
 */
final class SweepDelivery {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration BUSY_PAUSE = Duration.ofMillis(100);
    private static final int MAX_LATE_ATTEMPTS = 4;

    private final Servers servers;
    private final Routes routes;
    private final Writer writer;
    private final WriteDeadline deadline;
    private final Runnable check;
    private final SweepRequest.Builder request;
    private final CompletableFuture<SweptPage> result = new CompletableFuture<>();

    /** The attempts that were sent, less those that are known to have done nothing. */
    private int openAttempts;

    private int lateAttempts;
    private long lateAtMicros;

    SweepDelivery(
            Servers servers,
            Routes routes,
            Writer writer,
            WriteDeadline deadline,
            Runnable check,
            SweepRequest request) {
        this.servers = servers;
        this.routes = routes;
        this.writer = writer;
        this.deadline = deadline;
        this.check = check;
        this.request = request.toBuilder();
    }

    CompletableFuture<SweptPage> start() {
        send();
        return result;
    }

    private void send() {
        var _ = Futures.done().thenCompose(_ -> ask()).thenAccept(this::take).whenComplete((_, failure) -> {
            if (failure != null) {
                fail(MinitableException.from(failure));
            }
        });
    }

    private CompletableFuture<SweepResponse> ask() {
        check.run();
        if (!isInDoubt()) {
            openAttempts = 0;
            request.getWriteBuilder().setFirstSentTimestamp(writer.recentTimestamp());
        }
        CompletableFuture<SweepResponse> answer = new CompletableFuture<>();
        new TabletCall<>(
                        Key.from(request.getKeys().getStart()),
                        TabletMethods.SWEEP,
                        this::attempt,
                        response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                        PATIENCE)
                .attempt(routes, new Attempts<>(servers, routes, writer.timeout()), answer);
        return answer.whenComplete((_, failure) -> {
            if (failure == null || !Attempts.isPassing(MinitableException.from(failure))) {
                openAttempts--;
            }
        });
    }

    /** Once there are no more deadlines, it bears one that has passed. */
    private SweepRequest attempt(TabletRoute tablet) {
        openAttempts++;
        request.getWriteBuilder()
                .setTableId(routes.tableId())
                .setTabletId(tablet.getTabletId())
                .setAfterTimestamp(writer.latestTimestamp())
                .setDeadline(deadline.next(lateAtMicros).orElse(1));
        return request.build();
    }

    private void take(SweepResponse response) {
        if (response.hasPage()) {
            writer.saw(response.getPage().getTimestamp());
            result.complete(response.getPage());
            return;
        }
        if (response.hasTooOldAt()) {
            writer.saw(response.getTooOldAt());
            if (isInDoubt()) {
                throw SqlState.UNAVAILABLE.error("the retry was too old for the tablet to judge");
            }
        } else if (response.hasLateAt()) {
            lateAtMicros = response.getLateAt();
            request.clearPageRows();
            if (++lateAttempts == MAX_LATE_ATTEMPTS) {
                throw SqlState.UNAVAILABLE.error("the tablet did not get through a page of rows before its deadline");
            }
        }
        servers.loop().schedule(response.hasBusy() ? BUSY_PAUSE : Duration.ZERO, this::send);
    }

    /** An attempt that is stamped 0 only asks for the time. */
    private boolean isInDoubt() {
        return openAttempts > 0 && request.getWrite().getFirstSentTimestamp() != 0;
    }

    private void fail(MinitableException cause) {
        result.completeExceptionally(
                isInDoubt()
                        ? SqlState.OUTCOME_UNKNOWN.error(
                                "some rows may or may not have been deleted: " + cause.getMessage(),
                                "Repeat the statement.")
                        : cause);
    }
}
