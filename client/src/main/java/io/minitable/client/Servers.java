package io.minitable.client;

import com.google.protobuf.MessageLite;
import io.minitable.core.MinitableException;
import io.minitable.core.RecentPeak;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Calls tablet servers, and learns from all their answers whether one is slow or has stopped. On the loop only. */
final class Servers {
    /** Those not called for longest are forgotten, which costs at most a needless copy of a request. */
    private static final int MAX_SERVERS = 10_000;

    /** Calls that are made within this time leave together. */
    private static final long MESSAGE_NANOS = 500_000;

    private static final long QUICK_NANOS = Duration.ofMillis(50).toNanos();
    private static final long LATELY_NANOS = Duration.ofMillis(100).toNanos();
    private static final Duration SLOW_WRITE_PERIOD = Duration.ofSeconds(5);

    final Congestion congestion;
    final YoungCalls youngCalls;

    private final Environment environment;
    private final LinkedHashMap<String, Server> byAddress = new LinkedHashMap<>(16, 0.75f, true);

    private volatile BooleanSupplier mayAsk = () -> true;
    private volatile Supplier<List<Long>> shunnedTabletIds = List::of;

    /** When any server last answered quickly. */
    private long anyQuickNanos;

    final class Server {
        final String address;
        final Vigil vigil = new Vigil(loop(), this, congestion);

        /** What it last asked that writes carry. */
        long ticket;

        private long lastSentNanos;
        private long lastHeardNanos;
        private long lastQuickNanos;

        /** When the first call since its last answer was sent, if there is one. */
        private OptionalLong askedNanos = OptionalLong.empty();

        /** When the latest of the calls that it has answered was sent. */
        private long servedUpToNanos;

        /** The same for its writes. */
        private long wroteUpToNanos;

        private final RecentPeak slowestWrite = new RecentPeak(SLOW_WRITE_PERIOD);

        private Server(String address) {
            this.address = address;
            lastSentNanos = loop().nanoTime();
            lastHeardNanos = lastSentNanos;
            lastQuickNanos = lastSentNanos;
            servedUpToNanos = lastSentNanos;
            wroteUpToNanos = lastSentNanos - Duration.ofDays(1).toNanos();
        }

        <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                Method<Q, R> method, Q request, Duration timeout) {
            long sentNanos = loop().nanoTime();
            boolean beginsMessage = sentNanos - lastSentNanos > MESSAGE_NANOS;
            lastSentNanos = sentNanos;
            if (askedNanos.isEmpty()) {
                askedNanos = OptionalLong.of(sentNanos);
            }
            CompletableFuture<R> answer = environment.rpc().call(address, method, request, timeout);
            answer.whenComplete((response, failure) -> {
                if (failure == null || !(MinitableException.from(failure) instanceof NoAnswerException)) {
                    lastHeardNanos = loop().nanoTime();
                    askedNanos = OptionalLong.empty();
                    servedUpToNanos += Math.max(0, sentNanos - servedUpToNanos);
                    if (lastHeardNanos - sentNanos < QUICK_NANOS) {
                        lastQuickNanos = lastHeardNanos;
                        anyQuickNanos = lastHeardNanos;
                    }
                    if (request instanceof WriteRequest) {
                        var _ = slowestWrite.note(lastHeardNanos - sentNanos, lastHeardNanos);
                    }
                    if (beginsMessage) {
                        congestion.noteAnsweredMessage();
                    }
                    if (response instanceof WriteResponse write && write.getCommitTimestampsCount() > 0) {
                        congestion.noteAnsweredWrite(sentNanos, wroteUpToNanos, lastHeardNanos);
                        wroteUpToNanos += Math.max(0, sentNanos - wroteUpToNanos);
                    }
                }
            });
            return answer;
        }

        /** The longest that it has taken to answer a write, in the last seconds. */
        long slowestWriteNanos() {
            return slowestWrite.note(0, loop().nanoTime());
        }

        /** Whether it has answered a call that was sent at or after this time. */
        boolean hasServed(long sentNanos) {
            return servedUpToNanos - sentNanos >= 0;
        }

        /** For how long it has been asked without answering anything. */
        long unansweredNanos() {
            return askedNanos.isPresent() ? loop().nanoTime() - askedNanos.getAsLong() : 0;
        }

        /** Whether some server has lately answered quickly, and this one has not. */
        boolean isLate() {
            long nowNanos = loop().nanoTime();
            return nowNanos - anyQuickNanos < LATELY_NANOS && nowNanos - lastQuickNanos >= LATELY_NANOS;
        }

        long silentNanos() {
            return loop().nanoTime() - lastHeardNanos;
        }

        boolean isUnaskedFor(long nanos) {
            return loop().nanoTime() - lastSentNanos >= nanos;
        }
    }

    Servers(Environment environment) {
        this.environment = environment;
        this.congestion = new Congestion(environment.loop());
        this.anyQuickNanos = environment.loop().nanoTime() - LATELY_NANOS;
        this.youngCalls = new YoungCalls(environment.loop());
    }

    Loop loop() {
        return environment.loop();
    }

    /** Any thread may call. */
    void askOnlyWhile(BooleanSupplier condition) {
        mayAsk = condition;
    }

    /** Any thread may call. */
    void shun(Supplier<List<Long>> tabletIds) {
        shunnedTabletIds = tabletIds;
    }

    /** Why the tablet must not be asked now. */
    Optional<String> objectionTo(TabletRoute tablet) {
        if (!mayAsk.getAsBoolean()) {
            return Optional.of("this gateway is drained, and cannot reach the controllers");
        }
        return shunnedTabletIds.get().contains(tablet.getTabletId())
                ? Optional.of("it is being forced")
                : Optional.empty();
    }

    /** Makes a call that is no evidence of what has become of the others to that server. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callAside(
            String address, Method<Q, R> method, Q request, Duration timeout) {
        return environment.rpc().call(address, method, request, timeout);
    }

    /** Offers the servers that share a tablet with a silent one as relays, in case it is only the link to that one that is cut. */
    void suggestRelays(NodeRef silent, TabletRoute tablet) {
        environment
                .rpc()
                .nameNeighbours(
                        silent.getAddress(),
                        tablet.getReplicasList().stream()
                                .map(NodeRef::getAddress)
                                .toList());
    }

    Server at(String address) {
        Server server = byAddress.computeIfAbsent(address, Server::new);
        if (byAddress.size() > MAX_SERVERS) {
            byAddress.pollFirstEntry();
        }
        return server;
    }
}
