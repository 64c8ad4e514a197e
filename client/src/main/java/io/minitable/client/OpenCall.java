package io.minitable.client;

import com.google.protobuf.MessageLite;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * One request at one server, until that answers. A server that is behind must not be given the same work again, or it
 * would never catch up. So an answer is taken however late it is, and a second copy goes only on evidence that the first
 * is not just waiting in line. On the loop only.
 */
final class OpenCall<R extends MessageLite> {
    private static final int LEAST_WAIT_SHARE = 10;

    /** A call is given at least so many times the delay that all servers have in common. */
    private static final int COMMON_DELAYS = 8;

    /** And so many times its server's slowest recent write, up to a limit. */
    private static final int SLOWEST_WRITES = 2;

    private static final long LONGEST_OVERLOAD_NANOS = Duration.ofSeconds(8).toNanos();

    private final Loop loop;
    private final Congestion congestion;
    private final Servers.Server server;
    private final long usualPatienceNanos;
    private final CompletableFuture<R> answer = new CompletableFuture<>();
    private int copies;

    /** The last copy is lost or stuck if the server answers a call from this time. Each copy is given twice as long. */
    private long overtakenByNanos;

    OpenCall(Servers servers, Servers.Server server, Duration patience) {
        this.loop = servers.loop();
        this.congestion = servers.congestion;
        this.server = server;
        this.usualPatienceNanos = patience.toNanos();
    }

    /**
     * Sends a copy if one is needed, and waits for the answer to any. The caller is to {@link #watch} the outcome.
     */
    <Q extends MessageLite> CompletableFuture<R> ask(Method<Q, R> method, Q request, Duration timeLeft) {
        long patienceNanos = patienceNanos();
        long timeoutNanos = Math.max(patienceNanos, timeLeft.toNanos());
        // With no other call to judge the server by, a copy is that call.
        if (!answer.isDone() && (copies == 0 || isOvertaken() || server.isUnaskedFor(patienceNanos))) {
            overtakenByNanos = loop.nanoTime() + (patienceNanos << Math.min(copies++, 5)) / 2;
            server.call(method, request, Duration.ofNanos(timeoutNanos))
                    .whenComplete((response, failure) -> Futures.settle(answer, response, failure));
        }
        return answer.copy();
    }

    /** Fails the outcome with a {@link NoAnswerException}, and stays open, once there is reason to ask another replica who leads. */
    void watch(long askedNanos, CompletableFuture<R> outcome) {
        // The server's silence counts from any call, or each write in a queue would wait out a stopped server in its
        // turn.
        long waitedNanos = loop.nanoTime() - askedNanos;
        long patienceNanos = patienceNanos();
        checkAfter(
                Math.max(
                        patienceNanos - Math.max(waitedNanos, server.unansweredNanos()),
                        patienceNanos / LEAST_WAIT_SHARE - waitedNanos),
                outcome);
    }

    /** An overloaded server is silent towards a client whose few requests all wait. If it has stopped, its {@link Vigil} finds that out. */
    private long patienceNanos() {
        return Math.max(
                congestion.patienceNanos(usualPatienceNanos, COMMON_DELAYS),
                Math.min(SLOWEST_WRITES * server.slowestWriteNanos(), LONGEST_OVERLOAD_NANOS));
    }

    boolean isAnswered() {
        return answer.isDone();
    }

    private boolean isOvertaken() {
        return server.hasServed(overtakenByNanos);
    }

    private void checkAfter(long nanos, CompletableFuture<R> outcome) {
        Loop.Timer timer = loop.schedule(Duration.ofNanos(Math.max(0, nanos)), () -> {
            long patienceNanos = patienceNanos();
            if (isOvertaken() || server.silentNanos() >= patienceNanos) {
                outcome.completeExceptionally(new NoAnswerException(server.address, "timed out", true));
            } else {
                checkAfter(Math.max(patienceNanos - server.silentNanos(), patienceNanos / LEAST_WAIT_SHARE), outcome);
            }
        });
        outcome.whenComplete((_, _) -> timer.cancel());
    }
}
