package io.minitable.client;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Key;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * How a batch of a commit's writes lies over the tablets, as far as the client knows.
 *
 * @param fitsOneRound whether each tablet's writes fit one request, and their sampled ones are few or all on one tablet
 */
record BatchShape(TableWrite home, int parts, boolean fitsOneRound) {
    /** A tablet lengthens the lead of a part with more, which it can do only once that is staged. */
    private static final int MAX_SAMPLED_BYTES = 64 << 10;

    private static final class Load {
        int writes;
        int bytes;
    }

    /** Takes at least one write, and first finds the routes that are not known. On the loop only. */
    static CompletableFuture<BatchShape> of(List<TableWrite> writes, Coordinator coordinator) {
        Map<Routes.Route, Load> loads = new HashMap<>();
        TableWrite home = null;
        double sampledBytes = 0;
        boolean fits = true;
        for (TableWrite each : writes) {
            Routes routes = each.table().session().steps().routes();
            Routes.Route route = routes.find(each.write().key());
            if (route == null) {
                return locate(each.write().key(), routes, coordinator).thenCompose(_ -> of(writes, coordinator));
            }
            Load load = loads.computeIfAbsent(route, _ -> new Load());
            fits = fits && !WriteQueues.isFull(load.writes, load.bytes);
            if (fits) {
                load.writes++;
                load.bytes += each.write().bytes();
            }
            home = StagedParts.betterHome(home, each);
            sampledBytes += each.table().sampledFraction() * each.write().bytes();
        }
        fits &= loads.size() == 1 || sampledBytes <= MAX_SAMPLED_BYTES;
        return CompletableFuture.completedFuture(new BatchShape(requireNonNull(home), loads.size(), fits));
    }

    private static CompletableFuture<Void> locate(Key key, Routes routes, Coordinator coordinator) {
        CompletableFuture<Void> found = new CompletableFuture<>();
        locate(key, routes, new Attempts<>(coordinator.servers(), routes, coordinator.timeout()), found);
        return found;
    }

    private static void locate(
            Key key, Routes routes, Attempts<WriteResponse> attempts, CompletableFuture<Void> found) {
        if (routes.find(key) == null) {
            attempts.locateThen(key, () -> locate(key, routes, attempts, found), found::completeExceptionally);
        } else {
            Futures.complete(found);
        }
    }
}
