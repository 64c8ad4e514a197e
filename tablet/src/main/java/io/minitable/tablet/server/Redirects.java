package io.minitable.tablet.server;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Redirect;
import io.minitable.tablet.replica.Replicas;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Tells a client that asked the wrong replica what this node knows. */
public final class Redirects {
    private static final int MAX_ROUTES = 16;

    private Redirects() {}

    /** The smallest range that holds all the keys, of which there is at least one. */
    static KeyRange around(List<Key> keys) {
        return new KeyRange(Collections.min(keys), Collections.max(keys).successor());
    }

    public static Redirect to(Replicas replicas, long tableId, long tabletId, KeyRange keys) {
        return Redirect.newBuilder()
                .addAllRoutes(
                        Stream.concat(Stream.ofNullable(replicas.serving(tabletId)), replicas.serving(tableId, keys))
                                // One that waits for a snapshot may know newer members than its range goes with.
                                .filter(replica -> replica.tableId() == tableId
                                        && !replica.isSuperseded()
                                        && replica.group().status().hasState())
                                .distinct()
                                .limit(MAX_ROUTES)
                                .flatMap(replica -> replica.redirect().stream())
                                .toList())
                .build();
    }
}
