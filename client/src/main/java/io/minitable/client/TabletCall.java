package io.minitable.client;

import com.google.protobuf.MessageLite;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Method;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A read of the tablet that holds a key, which is repeated until its leader answers.
 *
 * @param request makes the request for the tablet that is believed to hold the key
 * @param redirect finds the redirect in a response, if it has one
 * @param answerTimeout how long a server may be silent before another replica is asked
 * @param endsWith whether to give up at an error that might pass
 */
public record TabletCall<Q extends MessageLite, R extends MessageLite>(
        Key key,
        Method<Q, R> method,
        Function<TabletRoute, Q> request,
        Function<R, Optional<Redirect>> redirect,
        Duration answerTimeout,
        Predicate<MinitableException> endsWith) {

    public TabletCall(
            Key key,
            Method<Q, R> method,
            Function<TabletRoute, Q> request,
            Function<R, Optional<Redirect>> redirect,
            Duration answerTimeout) {
        this(key, method, request, redirect, answerTimeout, _ -> false);
    }

    void attempt(Routes routes, Attempts<R> attempts, CompletableFuture<R> result) {
        if (result.isDone()) {
            return;
        }
        Runnable again = () -> attempt(routes, attempts, result);
        Routes.Route route = routes.find(key);
        if (route == null) {
            attempts.locateThen(key, again, result::completeExceptionally);
            return;
        }
        NodeRef node = route.target();
        attempts.ask(route, method, request.apply(route.tablet()), answerTimeout)
                .whenComplete((response, callFailure) -> {
                    Throwable failure = routes.outcome(route, callFailure);
                    Optional<Redirect> hint = failure == null ? redirect.apply(response) : Optional.empty();
                    if (failure == null && hint.isEmpty()) {
                        result.complete(response);
                        return;
                    }
                    MinitableException cause = failure == null
                            ? Attempts.redirected(hint.orElseThrow())
                            : MinitableException.from(failure);
                    routes.missed(route, node, hint.orElse(Redirect.getDefaultInstance()), cause);
                    if (endsWith.test(cause)) {
                        result.completeExceptionally(cause);
                    } else {
                        attempts.retry(key, cause, again, result::completeExceptionally);
                    }
                });
    }
}
