package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Redirect;
import io.minitable.rpc.Backoff;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.function.Consumer;

/** Decides whether and when an operation on a tablet is tried again. On the loop only. */
final class Attempts {
    /** How long to wait for one answer before asking another replica who leads. */
    static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(1);

    private final Routes routes;
    private final Backoff backoff;
    private int failures;

    Attempts(Routes routes, Loop loop, Duration timeout) {
        this.routes = routes;
        this.backoff = new Backoff(loop, timeout);
    }

    /** Whether the error says "not here" or "not now", rather than "no". */
    static boolean isPassing(MinitableException error) {
        return error.is(SqlState.UNAVAILABLE) || error.is(SqlState.OVERLOADED) || error.is(SqlState.OUTCOME_UNKNOWN);
    }

    static MinitableException redirected(Redirect redirect) {
        return SqlState.UNAVAILABLE.error(
                redirect.getRoutesCount() == 0 ? "the tablet is not where it was" : "the tablet has no leader");
    }

    /** Runs the attempt once the controllers have had a chance to say where the key is. */
    void locateThen(Key key, Runnable attempt, Consumer<MinitableException> giveUp) {
        routes.refresh(key).thenRun(() -> {
            if (routes.find(key) == null) {
                retry(key, SqlState.UNAVAILABLE.error("the controllers cannot be reached"), attempt, giveUp);
            } else {
                attempt.run();
            }
        });
    }

    /** Schedules the attempt, or gives up with the reason why there will be none. */
    void retry(Key key, MinitableException cause, Runnable attempt, Consumer<MinitableException> giveUp) {
        // One redirect is the ordinary way to learn of a new leader. More may mean that all our routes are stale.
        if (++failures > 1 && !cause.is(SqlState.OVERLOADED)) {
            routes.refresh(key);
        }
        if (routes.tableIsGone()) {
            routes.refresh(key).thenRun(() -> {
                if (routes.tableIsGone()) {
                    giveUp.accept(SqlState.UNDEFINED_TABLE.error("the table has been dropped or truncated"));
                } else {
                    retry(key, cause, attempt, giveUp);
                }
            });
        } else if (!isPassing(cause)) {
            giveUp.accept(cause);
        } else if (!backoff.retry(attempt)) {
            giveUp.accept(
                    cause.is(SqlState.OVERLOADED)
                            ? cause
                            : SqlState.UNAVAILABLE.error(
                                    "the tablet of key (" + key + ") did not answer in time: " + cause.getMessage()));
        }
    }
}
