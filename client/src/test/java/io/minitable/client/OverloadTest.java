package io.minitable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients against a leader that takes requests in the order of their arrival, a millisecond each, and its follower. */
class OverloadTest {
    private static final int TABLETS = 50;
    private static final int CLIENTS = 30;
    private static final long SERVICE_NANOS = 1_000_000;
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");

    private final World world = new World(1);
    private final VirtualProcess leader = world.start("leader", Settings.defaults());
    private final VirtualProcess follower = world.start("follower", Settings.defaults());
    private final List<TabletRoute> routes = new ArrayList<>();
    private final List<Table> tables = IntStream.range(0, CLIENTS)
            .mapToObj(i -> MinitableClient.on(
                            world.start("client" + i, Settings.defaults()),
                            List.of(follower.self().getAddress()),
                            ClientOptions.DEFAULTS)
                    .table(new Catalog.Table(
                            TableDescriptor.newBuilder().setId(1).build(), SCHEMA)))
            .toList();
    private Function<WriteRequest, CompletableFuture<WriteResponse>> leaderWrites = this::commitInTurn;
    private long busyUntilNanos;
    private int received;

    @BeforeEach
    void serve() {
        for (long tablet = 0; tablet < TABLETS; tablet++) {
            routes.add(TabletRoute.newBuilder()
                    .setTableId(1)
                    .setTabletId(tablet)
                    .setKeys(Messages.of(new KeyRange(Key.of(tablet), Key.of(tablet + 1))))
                    .setLeaderId(1)
                    .addReplicas(leader.self().toBuilder().setId(1))
                    .addReplicas(follower.self().toBuilder().setId(2))
                    .build());
        }
        follower.rpc()
                .serve(
                        RoutingMethods.LOCATE,
                        _ -> CompletableFuture.completedFuture(
                                LocateResponse.newBuilder().addAllRoutes(routes).build()));
        follower.rpc()
                .serve(
                        TabletMethods.WRITE,
                        write -> CompletableFuture.completedFuture(WriteResponse.newBuilder()
                                .setRedirect(toLeader(write.getTabletId()))
                                .build()));
        follower.rpc()
                .serve(
                        TabletMethods.GET,
                        get -> CompletableFuture.completedFuture(GetResponse.newBuilder()
                                .setRedirect(toLeader(get.getTabletId()))
                                .build()));
        leader.rpc().serve(TabletMethods.WRITE, write -> {
            received++;
            return leaderWrites.apply(write);
        });
        leader.rpc().serve(TabletMethods.GET, _ -> {
            received++;
            return inTurn(GetResponse.getDefaultInstance());
        });
        var _ = load(Duration.ofSeconds(1));
    }

    private Redirect toLeader(long tabletId) {
        return Redirect.newBuilder().addRoutes(routes.get((int) tabletId)).build();
    }

    private CompletableFuture<WriteResponse> commitInTurn(WriteRequest write) {
        return inTurn(WriteResponse.newBuilder()
                .addAllCommitTimestamps(Collections.nCopies(write.getMutationsCount(), 1L))
                .build());
    }

    private <T> CompletableFuture<T> inTurn(T response) {
        busyUntilNanos = Math.max(busyUntilNanos, world.nowNanos()) + SERVICE_NANOS;
        return leader.loop()
                .after(Duration.ofNanos(busyUntilNanos - world.nowNanos()))
                .thenApply(_ -> response);
    }

    /** Writes and some reads at two thirds of what the leader can do, whether or not they are answered. */
    private List<CompletableFuture<?>> load(Duration time) {
        List<CompletableFuture<?>> results = new ArrayList<>();
        Duration gap = Duration.ofNanos(SERVICE_NANOS * 3 / 2);
        for (int i = 0; i < time.dividedBy(gap); i++) {
            Table table = tables.get(i % CLIENTS);
            Key key = table.key((long) i / CLIENTS % TABLETS);
            results.add(i % 7 == 0 ? table.get(key) : table.erase(key));
            world.runFor(gap);
        }
        return results;
    }

    @Test
    void writesGatherBehindTwoRequestsOnceOneHasWaitedLong() {
        busyUntilNanos = world.nowNanos() + Duration.ofMillis(950).toNanos();
        world.runFor(Duration.ofMillis(10));
        received = 0;
        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        for (long pauseMillis : List.of(500L, 50L, 50L, 50L, 50L, 50L, 50L)) {
            writes.add(tables.getFirst().put(List.of(0L)));
            world.runFor(Duration.ofMillis(pauseMillis));
        }

        writes.forEach(world::await);

        assertThat(received).isEqualTo(3);
    }

    @Test
    void aServerThatFellBehindCatchesUpUnderTheSameLoadAndNothingFails() {
        busyUntilNanos = world.nowNanos() + Duration.ofSeconds(4).toNanos();
        received = 0;

        List<CompletableFuture<?>> results = load(Duration.ofSeconds(16));
        world.runFor(Duration.ofMillis(100));

        assertThat(results).allMatch(result -> result.state() == CompletableFuture.State.SUCCESS);
        assertThat(received).isLessThan(results.size() * 21 / 20);
    }

    @Test
    void aTabletThatIsSlowerThanTheRestOfItsServerStillGetsItsWritesDone() {
        leaderWrites = write -> write.getTabletId() == 0
                ? leader.loop().after(Duration.ofSeconds(3)).thenCompose(_ -> commitInTurn(write))
                : commitInTurn(write);

        CompletableFuture<WriteResult> slow = tables.getFirst().erase(Key.of(0L));
        var _ = load(Duration.ofSeconds(4));

        assertThat(slow).isCompleted();
    }

    @Test
    void aRequestThatWasLostIsSentAgainWithOrWithoutOtherTraffic() {
        for (boolean otherTraffic : List.of(false, true)) {
            leaderWrites = _ -> {
                leaderWrites = this::commitInTurn;
                return new CompletableFuture<>();
            };
            CompletableFuture<WriteResult> lost = tables.getFirst().erase(Key.of(0L));
            world.runFor(Duration.ofMillis(10));
            if (otherTraffic) {
                var _ = load(Duration.ofMillis(1_100));
            } else {
                world.runFor(Duration.ofMillis(1_100));
            }

            assertThat(lost).isCompleted();
        }
    }

    @Test
    void aRequestThatIsRefusedForOverloadSoonComesOnlyOnceASecond() {
        leaderWrites = _ -> CompletableFuture.failedFuture(SqlState.OVERLOADED.error("too many writes in hand"));
        CompletableFuture<WriteResult> refused = tables.getFirst().erase(Key.of(0L));
        world.runFor(Duration.ofSeconds(2));
        received = 0;
        world.runFor(Duration.ofSeconds(10));
        assertThat(received).isLessThanOrEqualTo(10);

        leaderWrites = this::commitInTurn;
        world.runFor(Duration.ofMillis(1_100));
        assertThat(refused).isCompleted();
    }
}
