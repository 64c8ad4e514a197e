package io.minitable.query.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.MessageLite;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.PinLease;
import io.minitable.protocol.PinRequest;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.rpc.net.ProcessEnvironment;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PinningTest {
    private static final long TABLE = 1;
    private static final KeyRange LEFT = new KeyRange(Key.EMPTY, Key.of(5L));
    private static final KeyRange RIGHT = new KeyRange(Key.of(5L), Key.EMPTY);

    @AutoClose
    private final ProcessEnvironment process = ProcessEnvironment.startClient(Optional.empty());

    /** The controllers know of tablet 1 on the left, and tablet 2 on the right. */
    private abstract static class Servers implements Rpc {
        final Set<Long> released = ConcurrentHashMap.newKeySet();

        abstract PinResponse.Builder answer(PinRequest request);

        @Override
        @SuppressWarnings("unchecked")
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                String address, Method<Q, R> method, Q request, Duration timeout) {
            return CompletableFuture.completedFuture(request).thenApply(_ -> (R)
                    (request instanceof PinRequest pin
                            ? answer(pin).build()
                            : locate(((LocateRequest) request).getTableId())));
        }

        /** Any other table has one tablet. */
        private static LocateResponse locate(long tableId) {
            LocateResponse.Builder routes = LocateResponse.newBuilder();
            return (tableId == TABLE
                            ? routes.addRoutes(route(1, LEFT, 1)).addRoutes(route(2, RIGHT, 1))
                            : routes.addRoutes(
                                    route(10 * tableId, KeyRange.ALL, 1).setTableId(tableId)))
                    .build();
        }

        static TabletRoute.Builder route(long tabletId, KeyRange keys, long epoch) {
            return TabletRoute.newBuilder()
                    .setTableId(TABLE)
                    .setTabletId(tabletId)
                    .setKeys(Messages.of(keys))
                    .setEpoch(epoch)
                    .addReplicas(NodeRef.newBuilder().setId(1).setAddress("server:1"))
                    .setLeaderId(1);
        }

        @Override
        public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {
            if (message instanceof PinLease lease && lease.getReleased()) {
                released.add(lease.getPinId());
            }
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> void serve(
                Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            throw new UnsupportedOperationException();
        }
    }

    /** Tablet 1 has absorbed tablet 2, and splits tablet 3 off between its answers for the two. */
    private static final class Reshaping extends Servers {
        @Override
        PinResponse.Builder answer(PinRequest request) {
            PinResponse.Builder response = PinResponse.newBuilder().setAt(100);
            boolean isLeft = request.getKey().isEmpty();
            if (request.getTabletId() == 2) {
                return response.setRedirect(Redirect.newBuilder().addRoutes(route(1, KeyRange.ALL, 2)));
            } else if (request.getTabletId() == 3) {
                return response.setTablet(route(3, RIGHT, 3));
            } else if (request.getStep().hasHold()) {
                return response.setTablet(isLeft ? route(1, KeyRange.ALL, 2) : route(1, LEFT, 3));
            }
            return isLeft
                    ? response.setTablet(route(1, LEFT, 3))
                    : response.setRedirect(Redirect.newBuilder().addRoutes(route(3, RIGHT, 3)));
        }
    }

    /** Tablet 2 gives this error for as long as the test says. */
    private abstract static class Refusing extends Servers {
        final Set<Long> heldOnLeft = ConcurrentHashMap.newKeySet();
        private final String hint;

        Refusing(String hint) {
            this.hint = hint;
        }

        abstract boolean refuses();

        @Override
        PinResponse.Builder answer(PinRequest request) {
            if (request.getTabletId() == 2 && refuses()) {
                throw SqlState.OVERLOADED.error("not now", hint);
            } else if (request.getTabletId() == 1 && request.getStep().hasHold()) {
                heldOnLeft.add(request.getStep().getPinId());
            }
            return plainAnswer(request);
        }
    }

    @Test
    void aSnapshotHasAllKeysThoughOneTabletAnswersBeforeAndAfterItsSplit() {
        assertPinsAllKeys(new Reshaping());
    }

    @Test
    void aReaderLetsGoForARivalThatFillsOneServerAndWaitsForTheOther() {
        assertPinsAllKeys(new Refusing(TabletMethods.NO_ROOM_FOR_PIN) {
            @Override
            boolean refuses() {
                return Collections.disjoint(heldOnLeft, released);
            }
        });
    }

    @Test
    void itKeepsWhatItHasWhileAServerIsOnlyBusy() {
        var servers = new Refusing("Retry shortly.") {
            private int refusals;

            @Override
            boolean refuses() {
                return ++refusals <= 10;
            }
        };

        assertPinsAllKeys(servers);

        assertThat(servers.heldOnLeft).hasSize(1);
    }

    @Test
    void anExtraTableThatIsGoneCostsOnlyItself() {
        Environment environment = with(new Servers() {
            @Override
            PinResponse.Builder answer(PinRequest request) {
                if (request.getTableId() == TABLE + 1) {
                    throw SqlState.UNDEFINED_TABLE.error("the table was dropped");
                }
                return request.getTableId() == TABLE
                        ? plainAnswer(request)
                        : PinResponse.newBuilder()
                                .setTablet(route(request.getTabletId(), KeyRange.ALL, 1)
                                        .setTableId(request.getTableId()));
            }
        });
        try (MinitableClient client = clientIn(environment)) {
            List<Table> needed = List.of(open(client, TABLE));
            List<Table> extra = List.of(open(client, TABLE + 1), open(client, TABLE + 2));
            try (Snapshot snapshot = new Snapshots(environment).takeWhole(needed, extra, new Cancellation())) {
                assertThat(snapshot.covers(TABLE, List.of(KeyRange.ALL))).isTrue();
                assertThat(snapshot.covers(TABLE + 1, List.of(KeyRange.ALL))).isFalse();
                assertThat(snapshot.covers(TABLE + 2, List.of(KeyRange.ALL))).isTrue();
            }
        }
    }

    @Test
    void aSnapshotLiesNoLowerThanTheStartOfAName() {
        Environment environment = with(new Servers() {
            @Override
            PinResponse.Builder answer(PinRequest request) {
                return plainAnswer(request);
            }
        });
        try (MinitableClient client = clientIn(environment)) {
            ClusterClock none = Reflection.newProxy(ClusterClock.class, (_, _, _) -> ClusterClock.Bounds.NONE);
            client.awaitStart(150, none).join();
            var oneTablet = new Snapshots.Wanted(open(client, TABLE), List.of(KeyRange.only(Key.of(1L))));
            try (Snapshot snapshot = new Snapshots(environment).take(List.of(oneTablet), new Cancellation())) {
                assertThat(snapshot.timestamp()).isEqualTo(150);
            }
        }
    }

    private static PinResponse.Builder plainAnswer(PinRequest request) {
        return PinResponse.newBuilder()
                .setAt(100)
                .setTablet(Servers.route(request.getTabletId(), request.getTabletId() == 1 ? LEFT : RIGHT, 1));
    }

    private Environment with(Rpc rpc) {
        return Reflection.newProxy(
                Environment.class,
                (_, method, arguments) -> method.getName().equals("rpc") ? rpc : method.invoke(process, arguments));
    }

    private static MinitableClient clientIn(Environment environment) {
        return MinitableClient.on(environment, List.of("controller:1"), ClientOptions.DEFAULTS);
    }

    private static Table open(MinitableClient client, long id) {
        return client.table(Catalog.Table.of(TableDescriptor.newBuilder()
                .setId(id)
                .setSchema(Messages.of(TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id")))
                .build()));
    }

    private void assertPinsAllKeys(Rpc rpc) {
        Environment environment = with(rpc);
        try (MinitableClient client = clientIn(environment);
                Snapshot snapshot = new Snapshots(environment)
                        .take(List.of(Snapshots.Wanted.whole(open(client, TABLE))), new Cancellation())) {
            assertThat(snapshot.covers(TABLE, List.of(KeyRange.ALL))).isTrue();
        }
    }
}
