package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.TabletMethods;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads many rows by key, with few requests. Each row is read linearizably, but not all at one time. On the loop only. */
final class RowReads {
    /** A tablet server reads up to this many without taking a snapshot. */
    private static final int KEYS_A_REQUEST = 8;

    private final TableSchema schema;
    private final Routes routes;
    private final Table.RowSizes sizes;
    /** What all the requests have in common. */
    private final GetRequest template;

    private final Function<TabletCall<GetRequest, GetResponse>, CompletableFuture<GetResponse>> caller;
    private final Map<Key, Row> found = new HashMap<>();
    private final CompletableFuture<Map<Key, Row>> result = new CompletableFuture<>();
    private int unread;

    RowReads(
            TableSchema schema,
            Routes routes,
            Table.RowSizes sizes,
            GetRequest template,
            Function<TabletCall<GetRequest, GetResponse>, CompletableFuture<GetResponse>> caller) {
        this.schema = schema;
        this.routes = routes;
        this.sizes = sizes;
        this.template = template;
        this.caller = caller;
    }

    /** The rows that exist. */
    CompletableFuture<Map<Key, Row>> read(Collection<Key> keys) {
        unread = keys.size();
        ask(keys);
        return result;
    }

    private void ask(Collection<Key> keys) {
        Map<Routes.@Nullable Route, List<Key>> byTablet = new LinkedHashMap<>();
        keys.forEach(key -> byTablet.computeIfAbsent(routes.find(key), _ -> new ArrayList<>())
                .add(key));
        for (List<Key> together : byTablet.values()) {
            for (int from = 0; from < together.size(); from += KEYS_A_REQUEST) {
                new Request(together.subList(from, Math.min(from + KEYS_A_REQUEST, together.size()))).send();
            }
        }
        if (unread == 0) {
            result.complete(found);
        }
    }

    /** Asks the first key's tablet for as many of the keys as it turns out to have, and then others for the rest. */
    private final class Request {
        private final List<Key> keys;
        private final List<Key> elsewhere = new ArrayList<>();

        Request(List<Key> keys) {
            this.keys = keys;
        }

        void send() {
            caller.apply(new TabletCall<>(
                            keys.getFirst(),
                            TabletMethods.GET,
                            this::to,
                            response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                            Attempts.PATIENCE))
                    .whenComplete((response, failure) -> {
                        if (failure != null) {
                            result.completeExceptionally(failure);
                        } else if (!result.isDone()) {
                            response.getRowsList()
                                    .forEach(row -> found.put(
                                            Key.from(row.getKey()), Row.of(schema, row, response.getCells())));
                            unread -= keys.size() - elsewhere.size();
                            ask(elsewhere);
                        }
                    });
        }

        private GetRequest to(TabletRoute tablet) {
            KeyRange range = Messages.range(tablet.getKeys());
            GetRequest.Builder request =
                    template.toBuilder().setTableId(routes.tableId()).setTabletId(tablet.getTabletId());
            elsewhere.clear();
            for (Key key : keys) {
                if (range.contains(key)) {
                    request.addKeys(key.toByteString());
                } else {
                    elsewhere.add(key);
                }
            }
            return request.setMinValueBytes(sizes.leastValueBytes())
                    .setMaxBytes(Math.clamp((long) sizes.averageBytes() * request.getKeysCount(), 0, Integer.MAX_VALUE))
                    .build();
        }
    }
}
