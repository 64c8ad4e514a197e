package io.minitable.query.fetch;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.minitable.protocol.RelayedTailsReply;
import io.minitable.protocol.RelayedTailsRequest;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.rpc.tails.TailCaller;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Asks a few servers directly, and many through relays. The servers fall into groups of about 16 to 32 by the hash of
 * their address, and one member relays for its group. Gateways that ask the same servers choose alike without talking to each other, so a
 * server is asked by one relay however many gateways there are. Each column has other relays.
 */
public final class RelayedTailCaller implements TailCaller {
    private static final int LEAST_GROUP_SERVERS = 16;

    /** Twice what a relay waits for a server. One that has not answered by then is late itself, and the next member is asked too. */
    private static final Duration HEDGE_AFTER = Duration.ofMillis(100);

    private final Environment environment;

    public RelayedTailCaller(Environment environment) {
        this.environment = environment;
    }

    @Override
    public CompletableFuture<TailsReply> call(String server, TailsRequest request) {
        return TailCaller.direct(environment.rpc()).call(server, request);
    }

    @Override
    public Map<String, CompletableFuture<TailsReply>> callAll(Map<String, TailsRequest> requests, long wantedThrough) {
        // A power of two changes seldom as servers come and go.
        int groupCount = Integer.highestOneBit(requests.size()) / LEAST_GROUP_SERVERS;
        if (groupCount < 2) {
            return TailCaller.super.callAll(requests, wantedThrough);
        }
        Map<String, CompletableFuture<TailsReply>> replies = new LinkedHashMap<>();
        requests.keySet().stream()
                .collect(Collectors.groupingBy(
                        server -> Math.floorMod(hash(server, 0), groupCount), TreeMap::new, Collectors.toList()))
                .values()
                .forEach(group -> {
                    CompletableFuture<RelayedTailsReply> all = askRelays(group, bundle(group, requests, wantedThrough));
                    for (int i = 0; i < group.size(); i++) {
                        int position = i;
                        replies.put(group.get(i), all.thenApply(reply -> reply.getReplies(position)));
                    }
                });
        return replies;
    }

    private static RelayedTailsRequest bundle(
            List<String> group, Map<String, TailsRequest> requests, long wantedThrough) {
        RelayedTailsRequest.Builder bundle = RelayedTailsRequest.newBuilder().setWantedThrough(wantedThrough);
        for (String server : group) {
            TailsRequest request = requests.getOrDefault(server, TailsRequest.getDefaultInstance());
            bundle.setRequest(request)
                    .addServersBuilder()
                    .setAddress(server)
                    .setKnownVersion(request.getKnownVersion())
                    .setKnownThrough(request.getKnownThrough());
        }
        return bundle.build();
    }

    /** The first answer of the group's first two relays. It fails if the second does. */
    private CompletableFuture<RelayedTailsReply> askRelays(List<String> group, RelayedTailsRequest request) {
        int seed = Long.hashCode(request.getRequest().getTableId()) * 31
                + request.getRequest().getColumn();
        List<String> relays = group.stream()
                .collect(Comparators.least(2, Comparator.comparingInt(server -> hash(server, seed | 1 << 31))));
        CompletableFuture<RelayedTailsReply> answer = new CompletableFuture<>();
        CompletableFuture<Void> hedge = environment.loop().after(HEDGE_AFTER);
        askRelay(relays.getFirst(), request)
                .thenAccept(answer::complete)
                .whenComplete((_, _) -> Futures.complete(hedge));
        hedge.thenRun(() -> {
            if (!answer.isDone()) {
                askRelay(relays.getLast(), request)
                        .whenComplete((reply, failure) -> Futures.settle(answer, reply, failure));
            }
        });
        return answer;
    }

    private CompletableFuture<RelayedTailsReply> askRelay(String relay, RelayedTailsRequest request) {
        return environment.rpc().call(relay, QueryMethods.RELAY_TAILS, request, TIMEOUT);
    }

    private static int hash(String server, int seed) {
        return Hashing.murmur3_32_fixed(seed)
                .hashString(server, StandardCharsets.UTF_8)
                .asInt();
    }
}
