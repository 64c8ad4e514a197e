package io.minitable.rpc.tails;

import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A way to ask tablet servers for a column's tail. Any thread may use it. */
public interface TailCaller {
    /** How long a server may take to reply. */
    Duration TIMEOUT = Duration.ofSeconds(1);

    /** Calls each server itself. */
    static TailCaller direct(Rpc rpc) {
        return (server, request) -> rpc.call(server, QueryMethods.TAILS, request, TIMEOUT);
    }

    /** Asks one server itself. */
    CompletableFuture<TailsReply> call(String server, TailsRequest request);

    /**
     * Asks many. A reply may be from before the call, so the caller checks how far it holds.
     *
     * @param requests by server. They differ only in what the caller knows already.
     * @param wantedThrough the timestamp that the replies should reach
     */
    default Map<String, CompletableFuture<TailsReply>> callAll(Map<String, TailsRequest> requests, long wantedThrough) {
        Map<String, CompletableFuture<TailsReply>> replies = new LinkedHashMap<>();
        requests.forEach((server, request) -> replies.put(server, call(server, request)));
        return replies;
    }
}
