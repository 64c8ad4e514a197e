package io.minitable.rpc.detour;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Roster;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Rpc;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses, for each peer of one process, between the direct link and a relay. A peer that keeps answering is never pinged. */
public final class Detours {
    private static final System.Logger LOG = System.getLogger(Detours.class.getName());
    private static final Method<Empty, Empty> PING =
            new Method<>("rpc.ping", Method.Lane.PROBE, Empty.parser(), Empty.parser());
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
    private static final Duration PING_TIMEOUT = Duration.ofMillis(400);
    private static final Duration LATE_PING_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration REDIAL_PAUSE = Duration.ofMillis(100);
    private static final Duration ONE_WAY_TIMEOUT = Duration.ofSeconds(1);
    private static final int RESTING_CHECKS = 4;

    /** A peer that is not called for ten minutes is forgotten. */
    private static final int IDLE_CHECKS = 3_000;

    /** A link has to work for about ten seconds on end before it is used again, so one that comes and goes is left alone. */
    private static final int ANSWERS_TO_RETURN = 10;

    /** A process whose own timers ran 0.2 s late gives a silent peer 2 s more, since the answer may wait in that same queue. */
    private static final int PATIENCE_PER_LATENESS = 10;

    private final Loop loop;
    private final Rpc direct;
    private final Consumer<String> hangUp;
    private final RelaySearches searches;
    private final Relays relays;
    private final Counter changes;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final KnownNodes nodes = new KnownNodes();

    /**
     * Starts to check the peers on the loop that {@code direct} belongs to.
     *
     * @param self this process's address, if it has one
     * @param hangUp fails the direct calls to an address that are in flight
     */
    public Detours(
            String self, Loop loop, Rpc direct, Consumer<String> hangUp, RandomGenerator random, MeterRegistry meters) {
        this.loop = loop;
        this.direct = direct;
        this.hangUp = hangUp;
        this.searches = new RelaySearches(
                self,
                peers,
                nodes,
                random,
                (peer, relay) -> ping(peer.address, relay, PING_TIMEOUT),
                relay -> ping(relay, null, PING_TIMEOUT));
        this.relays = new Relays(direct, address -> nodes.relaysTo(address, peers.containsKey(address)));
        this.changes = Counter.builder("minitable.rpc.detour.changes")
                .description("Times that this node changed its way to a peer")
                .register(meters);
        Gauge.builder("minitable.rpc.detours", () -> current().size())
                .description("Peers that this node calls through a third one, as its own link to them is cut")
                .register(meters);
        rpcOn(loop, direct).serve(PING, CompletableFuture::completedFuture);
        loop.every(CHECK_INTERVAL, () -> peers.values().forEach(this::check));
    }

    /** The calls of the code on one loop, given that loop's direct ones. */
    public Rpc rpcOn(Loop loop, Rpc directOnLoop) {
        return new RoutedRpc(loop, directOnLoop);
    }

    private void check(Peer peer) {
        boolean called = peer.called;
        peer.called = false;
        if (peer.answered) {
            peer.answered = false;
            peer.answeredChecks++;
            peer.lost = false;
            peer.silentChecks = 0;
        } else if (called || peer.silentChecks > 0) {
            peer.silentChecks++;
        }
        peer.idleChecks = called ? 0 : peer.idleChecks + 1;
        if (peer.idleChecks > IDLE_CHECKS) {
            peers.remove(peer.address);
        } else if (peer.restingChecks > 0 && peer.lost) {
            peer.restingChecks--;
        } else if (!peer.pinging && peer.isOverdue()) {
            whilePinging(peer, findWay(peer));
        } else if (!peer.pinging && peer.relay != null && --peer.restingChecks < 0) {
            whilePinging(peer, tryToReturn(peer));
        }
    }

    private static void whilePinging(Peer peer, CompletableFuture<Void> pings) {
        peer.pinging = true;
        pings.whenComplete((_, _) -> {
            peer.pinging = false;
            peer.restingChecks = RESTING_CHECKS;
        });
    }

    /** Any answer meanwhile shows that the present way works, however long the ping waits behind other calls. */
    private CompletableFuture<Void> findWay(Peer peer) {
        int answeredChecks = peer.answeredChecks;
        CompletableFuture<Boolean> present = ping(peer.address, peer.relay, LATE_PING_TIMEOUT);
        BooleanSupplier hasAnswered =
                () -> present.getNow(false) || peer.answered || peer.answeredChecks != answeredChecks;
        return present.runAfterEither(loop.after(PING_TIMEOUT), () -> {})
                .thenCompose(_ -> hasAnswered.getAsBoolean()
                        ? CompletableFuture.completedFuture(true)
                        : searches.find(peer, hasAnswered).thenCompose(relay -> choose(peer, hasAnswered, relay)))
                .thenAccept(found -> {
                    peer.lost = !found;
                    peer.silentChecks = 0;
                });
    }

    /**
     * A peer that only stalled has answered the first ping by the time that it answers a relay's. One that was only starting answers
     * the direct ping that follows. That ping times out on the thread that serves the peer's connection, and so shows how late
     * that thread is.
     */
    private CompletableFuture<Boolean> choose(Peer peer, BooleanSupplier hasAnswered, Optional<String> relay) {
        long dueNanos = loop.nanoTime() + PING_TIMEOUT.toNanos();
        return ping(peer.address, null, PING_TIMEOUT)
                .thenCompose(works -> works || relay.isEmpty()
                        ? CompletableFuture.completedFuture(works)
                        : ping(
                                peer.address,
                                null,
                                Duration.ofNanos(Math.clamp(
                                        PATIENCE_PER_LATENESS * (loop.nanoTime() - dueNanos),
                                        1,
                                        LATE_PING_TIMEOUT.toNanos()))))
                .thenCompose(works -> works || relay.isEmpty() || hasAnswered.getAsBoolean() || !peer.wasLongAway()
                        ? CompletableFuture.completedFuture(works)
                        : redial(peer))
                .thenApply(directWorks -> {
                    if (hasAnswered.getAsBoolean()) {
                        return true;
                    }
                    if (directWorks || relay.isPresent()) {
                        change(peer, directWorks ? null : relay.get());
                    }
                    return directWorks || relay.isPresent();
                });
    }

    /** When a partition ends, a relay may connect while this process's attempt still waits a second to repeat its first packet. */
    private CompletableFuture<Boolean> redial(Peer peer) {
        hangUp.accept(peer.address);
        return loop.after(REDIAL_PAUSE).thenCompose(_ -> ping(peer.address, null, PING_TIMEOUT));
    }

    private CompletableFuture<Void> tryToReturn(Peer peer) {
        return ping(peer.address, null, PING_TIMEOUT).thenAccept(works -> {
            peer.directAnswers = works ? peer.directAnswers + 1 : 0;
            if (peer.directAnswers >= ANSWERS_TO_RETURN) {
                change(peer, null);
            }
        });
    }

    private CompletableFuture<Boolean> ping(String target, @Nullable String relay, Duration timeout) {
        return call(direct, relay, target, PING, Empty.getDefaultInstance(), timeout)
                .handle((_, failure) -> failure == null);
    }

    private void change(Peer peer, @Nullable String relay) {
        String before = peer.relay;
        if (before == null && relay == null) {
            return;
        }
        peer.relay = relay;
        peer.directAnswers = 0;
        changes.increment();
        if (relay == null) {
            LOG.log(Level.INFO, "The link to {0} works again", peer.address);
        } else {
            LOG.log(Level.WARNING, "The link to {0} is cut, so calls go through {1}", peer.address, relay);
            hangUp.accept(peer.address);
        }
    }

    private SortedMap<String, String> current() {
        SortedMap<String, String> relayByTarget = new TreeMap<>();
        peers.forEach((address, peer) ->
                Optional.ofNullable(peer.relay).ifPresent(relay -> relayByTarget.put(address, relay)));
        return relayByTarget;
    }

    private static <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            Rpc rpc, @Nullable String relay, String target, Method<Q, R> method, Q request, Duration timeout) {
        return relay == null
                ? rpc.call(target, method, request, timeout)
                : Relays.call(rpc, relay, target, method, request, timeout);
    }

    private final class RoutedRpc implements Rpc {
        private final Loop callersLoop;
        private final Rpc rpc;

        RoutedRpc(Loop callersLoop, Rpc rpc) {
            this.callersLoop = callersLoop;
            this.rpc = rpc;
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                String address, Method<Q, R> method, Q request, Duration timeout) {
            Peer peer = calling(address);
            CompletableFuture<R> result = new CompletableFuture<>();
            Detours.call(rpc, peer.relay, address, method, request, timeout).whenComplete((response, failure) -> {
                if (!peer.answered
                        && (failure == null || !(MinitableException.from(failure) instanceof NoAnswerException))) {
                    peer.answered = true;
                }
                Futures.settle(result, response, failure == null ? null : MinitableException.from(failure));
            });
            return result;
        }

        @Override
        public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {
            if (calling(address).relay == null) {
                rpc.send(address, method, message);
            } else {
                var _ = call(address, method, message, ONE_WAY_TIMEOUT);
            }
        }

        private Peer calling(String address) {
            Peer peer = peers.computeIfAbsent(address, Peer::new);
            if (!peer.called) {
                peer.called = true;
            }
            return peer;
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> void serve(
                Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            rpc.serve(method, handler);
            relays.serve(callersLoop, method, handler);
        }

        @Override
        public void onRefusal(Consumer<String> listener) {
            rpc.onRefusal(address -> {
                Peer peer = peers.get(address);
                if (peer == null || peer.relay == null) {
                    listener.accept(address);
                }
            });
        }

        @Override
        public void readWaitingSockets() {
            rpc.readWaitingSockets();
        }

        @Override
        public void readAllPromptly() {
            rpc.readAllPromptly();
        }

        @Override
        public void holdClients(boolean isHeld) {
            rpc.holdClients(isHeld);
        }

        @Override
        public long clientBacklogNanos() {
            return rpc.clientBacklogNanos();
        }

        @Override
        public void nameControllers(Collection<String> addresses) {
            nodes.addControllers(addresses);
        }

        @Override
        public void nameNodes(Roster roster, boolean isServer) {
            nodes.adopt(roster, isServer);
        }

        @Override
        public void introduce(Roster some) {
            nodes.introduce(some);
        }

        @Override
        public List<String> controllers() {
            return nodes.presentControllers();
        }

        @Override
        public void nameNeighbours(String address, List<String> neighbours) {
            peers.computeIfAbsent(address, Peer::new).neighbours = neighbours;
        }

        @Override
        public boolean isSilent(String address) {
            Peer peer = peers.get(address);
            return peer != null && peer.lost;
        }

        @Override
        public SortedMap<String, String> detours() {
            return current();
        }
    }
}
