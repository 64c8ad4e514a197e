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
import java.util.random.RandomGenerator;

/**
 * Looks for relays to silent peers, a few at a time. When a zone is lost, every client has hundreds of silent peers, and each ping
 * that it sends them through a relay makes that relay try to connect. On the loop only.
 */
final class RelaySearches {
    private static final int SEARCHES_AT_ONCE = 3;
    private static final int CANDIDATES = 4;

    private final String self;
    private final Map<String, Peer> peers;
    private final KnownNodes nodes;
    private final RandomGenerator random;
    private final BiFunction<Peer, String, CompletableFuture<Boolean>> pingThrough;

    /** At most one for each peer. */
    private final Deque<Search> waiting = new ArrayDeque<>();

    private int running;

    private record Search(Peer target, BooleanSupplier isNeedless, CompletableFuture<Optional<String>> relay) {}

    RelaySearches(
            String self,
            Map<String, Peer> peers,
            KnownNodes nodes,
            RandomGenerator random,
            BiFunction<Peer, String, CompletableFuture<Boolean>> pingThrough) {
        this.self = self;
        this.peers = peers;
        this.nodes = nodes;
        this.random = random;
        this.pingThrough = pingThrough;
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
            Set<String> relays = search.isNeedless.getAsBoolean() ? Set.of() : candidates(search.target);
            if (!relays.isEmpty()) {
                running++;
                search.relay.thenRun(() -> {
                    running--;
                    advance();
                });
            }
            Futures.all(relays.stream()
                            .map(relay -> pingThrough
                                    .apply(search.target, relay)
                                    .thenApply(works -> works && search.relay.complete(Optional.of(relay))))
                            .toList())
                    .whenComplete((_, _) -> search.relay.complete(Optional.empty()));
        }
    }

    /** Prefers those that need no new connection, since handshakes are the last thing that a stalled server needs. */
    private Set<String> candidates(Peer target) {
        Set<String> chosen = new LinkedHashSet<>();
        target.neighbours.stream()
                .filter(address -> !address.equals(target.address) && isInReach(address))
                .limit(CANDIDATES / 2)
                .forEach(chosen::add);
        if (chosen.isEmpty() || target.lost) {
            fill(chosen, new TreeSet<>(peers.keySet()), target);
            fill(chosen, nodes.servers(), target);
        }
        return chosen;
    }

    private void fill(Set<String> chosen, Collection<String> addresses, Peer target) {
        if (chosen.size() < CANDIDATES) {
            List<String> usable = new ArrayList<>(addresses);
            usable.removeIf(address ->
                    chosen.contains(address) || !isInReach(address) || !nodes.wouldRelay(address, target.address));
            Collections.shuffle(usable, random);
            chosen.addAll(usable.subList(0, Math.min(usable.size(), CANDIDATES - chosen.size())));
        }
    }

    private boolean isInReach(String address) {
        Peer peer = peers.get(address);
        return !address.equals(self) && (peer == null || (peer.relay == null && !peer.lost && !peer.isOverdue()));
    }
}
