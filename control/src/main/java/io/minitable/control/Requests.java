package io.minitable.control;

import io.minitable.control.leader.Permits;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.Empty;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Sees requests through to their end at the controllers' leader, so that none takes effect behind what its caller does next.
 *
 * <p>A request is sent only with a {@linkplain Permits permit}, so one that found no leader has changed nothing. One that ends
 * without a known outcome is withdrawn, and is in doubt until the leader has confirmed that. Later requests wait for it.
 */
final class Requests {
    static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** After so many in a row, other requests no longer void a permit, or a busy user could keep a REVOKE from getting through. */
    private static final int MAX_STRICT_PERMITS = 4;

    private static final Duration PAUSE = Duration.ofMillis(200);
    /** For a statement that took its catalog just before the doubt ended. */
    private static final Duration APPLIED_KEPT = Duration.ofMinutes(1);

    /**
     * @param appliedVersion completes, once this node's catalog shows the outcome, with the version that does, or 0 if nothing was applied
     * @param lapse completes then too, or once no copy on its way can begin anything
     */
    private record Doubt(CatalogChange change, CompletableFuture<Long> appliedVersion, CompletableFuture<?> lapse) {}

    private final Environment environment;
    private final Loop loop;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final List<Doubt> doubts = new CopyOnWriteArrayList<>();

    Requests(Environment environment, Cluster cluster, ControllerChannel controllers) {
        this.environment = environment;
        this.loop = environment.loop();
        this.cluster = cluster;
        this.controllers = controllers;
    }

    /** Before the result completes with success, the listener is given the answer. */
    void send(
            OperationRequest.Builder request, CompletableFuture<String> result, Consumer<OperationResponse> listener) {
        loop.execute(() -> new Exchange(request, result, listener).start());
    }

    /** The version of the catalog that shows all such requests that were given up, once it is known. Any thread may ask. */
    CompletableFuture<Long> outcomes(Predicate<CatalogChange> which) {
        CompletableFuture<Long> version = CompletableFuture.completedFuture(0L);
        for (Doubt doubt : doubts) {
            if (which.test(doubt.change)) {
                version = version.thenCombine(doubt.appliedVersion, Math::max);
            }
        }
        return version;
    }

    /** Any thread may ask, after it has cancelled a request. */
    CompletableFuture<Void> lapsed() {
        return loop.submit(
                () -> CompletableFuture.allOf(doubts.stream().map(Doubt::lapse).toArray(CompletableFuture<?>[]::new)));
    }

    private final class Exchange {
        private final OperationRequest.Builder request;
        private final CompletableFuture<String> result;
        private final Consumer<OperationResponse> listener;
        private CompletableFuture<?> call = Futures.done();
        private long progressNanos = loop.nanoTime();
        private long permittedNanos;
        private int permitsFetched;
        private long appliedVersion;
        private boolean ended;

        Exchange(
                OperationRequest.Builder request,
                CompletableFuture<String> result,
                Consumer<OperationResponse> listener) {
            this.request = request;
            this.result = result;
            this.listener = listener;
        }

        void start() {
            request.setRequestId(environment.entropy())
                    .setCatalogVersion(cluster.catalog().version())
                    .setReachedMicros(
                            Math.max(request.getReachedMicros(), cluster.clock().lowerBoundMicros()));
            result.whenComplete((_, _) -> loop.execute(() -> end(() -> {})));
            CompletableFuture<Long> earlier = outcomes(_ -> true);
            if (!earlier.isDone()) {
                loop.schedule(TIMEOUT, () -> {
                    if (!earlier.isDone()) {
                        fail(SqlState.UNAVAILABLE.error("the controllers cannot be reached"));
                    }
                });
            }
            earlier.thenRun(() -> ask(request.clone().clearOperation().build()));
        }

        private void ask(OperationRequest message) {
            if (ended || result.isDone()) {
                return;
            }
            CompletableFuture<OperationResponse> answer = controllers.call(
                    ControlMethods.OPERATE,
                    message,
                    ATTEMPT_TIMEOUT,
                    TIMEOUT.minusNanos(loop.nanoTime() - progressNanos));
            call = answer;
            answer.thenAccept(this::hear).whenComplete((_, failure) -> {
                if (failure != null) {
                    fail(MinitableException.from(failure));
                }
            });
        }

        private void hear(OperationResponse response) {
            appliedVersion = appliedVersion == 0 ? response.getAppliedVersion() : appliedVersion;
            if (response.getDone()) {
                listener.accept(response);
                succeed(response.getDetail());
                return;
            }
            if (!response.getUnpermitted()) {
                progressNanos = loop.nanoTime();
                request.setBegun(true);
                permitsFetched = 0;
            } else if (loop.nanoTime() - progressNanos >= TIMEOUT.toNanos()) {
                throw SqlState.UNAVAILABLE.error("the controllers do not get to it");
            }
            permittedNanos = loop.nanoTime();
            request.setPermit(response.getPermit());
            if (++permitsFetched > MAX_STRICT_PERMITS) {
                request.getPermitBuilder().clearLastRequestId();
            }
            ask(request.build());
        }

        private void succeed(String notice) {
            cluster.refreshCatalog().whenComplete((_, failure) -> {
                if (failure == null) {
                    end(() -> result.complete(notice));
                } else {
                    fail(MinitableException.from(failure));
                }
            });
        }

        private void fail(MinitableException error) {
            end(() -> result.completeExceptionally(
                    error.is(SqlState.UNAVAILABLE) || (request.hasChangeCatalog() && mayHaveApplied(error))
                            ? SqlState.OUTCOME_UNKNOWN.error(
                                    "the command may or may not have been carried out: " + error.getMessage())
                            : error));
        }

        /** A refusal of one copy says nothing of another. */
        private boolean mayHaveApplied(MinitableException refusal) {
            return appliedVersion != 0 && !refusal.is(SqlState.OUTCOME_UNKNOWN);
        }

        /** Tells the caller once no copy of the request can begin anything. */
        private void end(Runnable tell) {
            if (ended) {
                return;
            }
            ended = true;
            call.cancel(false);
            boolean isShown = appliedVersion != 0 && cluster.catalog().version() >= appliedVersion;
            CompletableFuture<?> over = !request.hasPermit() || isShown ? Futures.done() : doubt().lapse;
            over.thenRun(tell);
        }

        private Doubt doubt() {
            CompletableFuture<Long> outcome = new CompletableFuture<>();
            Duration life = Permits.LIFE.minusNanos(loop.nanoTime() - permittedNanos);
            Doubt doubt = new Doubt(
                    request.getChangeCatalog(),
                    outcome,
                    life.isPositive() ? CompletableFuture.anyOf(outcome, loop.after(life)) : Futures.done());
            doubts.add(doubt);
            outcome.thenAccept(
                    version -> loop.schedule(version == 0 ? Duration.ZERO : APPLIED_KEPT, () -> doubts.remove(doubt)));
            withdraw(outcome);
            return doubt;
        }

        /** Controllers that went back in time are reminded only of this node's latest catalog, and would never know the request's. */
        private void withdraw(CompletableFuture<Long> outcome) {
            OperationRequest withdrawal = request.clone()
                    .setWithdraw(Empty.getDefaultInstance())
                    .setCatalogVersion(cluster.catalog().version())
                    .build();
            controllers
                    .call(ControlMethods.OPERATE, withdrawal, TIMEOUT)
                    .thenCompose(response -> cluster.refreshCatalog().thenApply(_ -> response.getAppliedVersion()))
                    .whenComplete((version, failure) -> {
                        if (failure == null) {
                            appliedVersion = version;
                            outcome.complete(version);
                        } else {
                            loop.schedule(PAUSE, () -> withdraw(outcome));
                        }
                    });
        }
    }
}
