package io.minitable.control.leader;

import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Holds the nodes' long polls until the catalog changes. */
final class CatalogPolls {
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(10);

    private final Term term;
    private final Map<Long, CompletableFuture<ReadCatalogResponse>> held = new LinkedHashMap<>();
    private long pollsBegun;
    private long heldAtVersion;

    CatalogPolls(Term term) {
        this.term = term;
    }

    CompletableFuture<ReadCatalogResponse> read(ReadCatalogRequest request) {
        long knownVersion = request.getKnownVersion();
        if (term.state().catalog().accountsFor(knownVersion) && !term.state().accountsFor(knownVersion)) {
            // The node cannot see that its catalog is a forgotten one, and would replace it before it has reminded
            // anyone.
            throw term.tryAgain();
        }
        if (!request.getWait()) {
            return term.log().barrier().thenApply(_ -> response(knownVersion));
        }
        if (term.state().catalog().version() > knownVersion) {
            return CompletableFuture.completedFuture(response(knownVersion));
        }
        wake();
        CompletableFuture<ReadCatalogResponse> poll = new CompletableFuture<>();
        long number = pollsBegun++;
        held.put(number, poll);
        term.environment().loop().schedule(LONGEST_HOLD, () -> {
            if (held.remove(number) != null) {
                poll.complete(response(knownVersion));
            }
        });
        return poll;
    }

    /** Answers the held polls if the catalog has changed. */
    void wake() {
        long version = term.state().catalog().version();
        if (version != heldAtVersion) {
            ReadCatalogResponse response = response(heldAtVersion);
            heldAtVersion = version;
            release(poll -> poll.complete(response));
        }
    }

    void close() {
        release(poll -> poll.completeExceptionally(new NotLeaderException(null)));
    }

    private void release(Consumer<CompletableFuture<ReadCatalogResponse>> answer) {
        List<CompletableFuture<ReadCatalogResponse>> polls = List.copyOf(held.values());
        held.clear();
        polls.forEach(answer);
    }

    private ReadCatalogResponse response(long knownVersion) {
        ReadCatalogResponse.Builder response =
                ReadCatalogResponse.newBuilder().setClusterId(term.state().clusterId());
        Catalog catalog = term.state().catalog();
        return (catalog.version() > knownVersion ? response.setCatalog(catalog.state()) : response).build();
    }
}
