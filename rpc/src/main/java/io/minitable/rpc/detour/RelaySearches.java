package io.minitable.rpc.detour;

import io.minitable.rpc.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Looks for relays to silent peers, a few at a time. When a zone is lost, every client has hundreds of silent peers, and each ping
 * that it sends them through a relay makes that relay try to connect. So a search asks a few nodes, and goes on to others only if those are out of
 * reach themselves. On the loop only.
 */
final class RelaySearches {
    private static final int SEARCHES_AT_ONCE = 3;
    private static final int CANDIDATES = 4;
    private static final int FURTHER_CANDIDATES = 12;

    private final String self;
    private final Map<String, Peer> peers;
    private final KnownNodes nodes;
    private final RandomGenerator random;
    private final BiFunction<Peer, String, CompletableFuture<Boolean>> pingThrough;
    private final Function<String, CompletableFuture<Boolean>> pingDirectly;

    /** At most one for each peer. */
    private final Deque<Search> waiting = new ArrayDeque<>();

    private int running;

    private record Search(Peer target, BooleanSupplier isNeedless, CompletableFuture<Optional<String>> relay) {}

    RelaySearches(
            String self,
            Map<String, Peer> peers,
            KnownNodes nodes,
            RandomGenerator random,
            BiFunction<Peer, String, CompletableFuture<Boolean>> pingThrough,
            Function<String, CompletableFuture<Boolean>> pingDirectly) {
        this.self = self;
        this.peers = peers;
        this.nodes = nodes;
        this.random = random;
        this.pingThrough = pingThrough;
        this.pingDirectly = pingDirectly;
    }

    /** Gives the first relay through which the peer answers. A new silence goes before those that no relay has got round so far. */
    CompletableFuture<Optional<String>> find(Peer target, BooleanSupplier isNeedless) {
        Search search = new Search(target, isNeedless, new CompletableFuture<>());
        if (target.lost) {
            waiting.addLast(search);
        } else {
            waiting.addFirst(search);
        }
        advance();
        return search.relay;
    }

    private void advance() {
        while (running < SEARCHES_AT_ONCE && !waiting.isEmpty()) {
            Search search = waiting.removeFirst();
            (search.isNeedless.getAsBoolean() ? Futures.done() : run(search))
                    .whenComplete((_, _) -> search.relay.complete(Optional.empty()));
            if (!search.relay.isDone()) {
                running++;
                search.relay.thenRun(() -> {
                    running--;
                    advance();
                });
            }
        }
    }

    private CompletableFuture<Void> run(Search search) {
        Set<String> first = candidates(search.target);
        CompletableFuture<Void> asked = ask(search, first);
        return Futures.all(first.stream().map(pingDirectly).toList())
                .thenCompose(
                        reached -> reached.contains(true) || search.relay.isDone() || search.isNeedless.getAsBoolean()
                                ? asked
                                : ask(search, furtherCandidates(search.target, first)));
    }

    private CompletableFuture<Void> ask(Search search, Set<String> relays) {
        return CompletableFuture.allOf(relays.stream()
                .map(relay -> pingThrough
                        .apply(search.target, relay)
                        .thenApply(works -> works && search.relay.complete(Optional.of(relay))))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Prefers those that need no new connection, since handshakes are the last thing that a stalled server needs. */
    private Set<String> candidates(Peer target) {
        Set<String> chosen = new LinkedHashSet<>();
        target.neighbours.stream()
                .filter(address -> !address.equals(target.address) && isInReach(address))
                .limit(CANDIDATES / 2)
                .forEach(chosen::add);
        boolean triesStrangers = chosen.isEmpty() || target.lost;
        fill(chosen, chosen.size() + 1, relaysInUse(), target);
        if (triesStrangers) {
            fill(chosen, CANDIDATES, new TreeSet<>(peers.keySet()), target);
            fill(chosen, CANDIDATES, nodes.servers(), target);
        }
        return chosen;
    }

    private List<String> relaysInUse() {
        return peers.values().stream()
                .flatMap(peer -> Stream.ofNullable(peer.relay))
                .distinct()
                .sorted()
                .toList();
    }

    /** A process that is cut from some tablet servers may be cut from all, so the other kinds of node come first. */
    private Set<String> furtherCandidates(Peer target, Set<String> tried) {
        Set<String> chosen = new LinkedHashSet<>(tried);
        fill(chosen, tried.size() + FURTHER_CANDIDATES, nodes.spares(), target);
        fill(chosen, tried.size() + FURTHER_CANDIDATES, nodes.servers(), target);
        chosen.removeAll(tried);
        return chosen;
    }

    private void fill(Set<String> chosen, int size, Collection<String> addresses, Peer target) {
        if (chosen.size() < size) {
            List<String> usable = new ArrayList<>(addresses);
            usable.removeIf(address ->
                    chosen.contains(address) || !isInReach(address) || !nodes.wouldRelay(address, target.address));
            Collections.shuffle(usable, random);
            chosen.addAll(usable.subList(0, Math.min(usable.size(), size - chosen.size())));
        }
    }

    private boolean isInReach(String address) {
        Peer peer = peers.get(address);
        return !address.equals(self) && (peer == null || (peer.relay == null && !peer.lost && !peer.isOverdue()));
    }
}
