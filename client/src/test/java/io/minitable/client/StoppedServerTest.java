package io.minitable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TabletVersion;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StoppedServerTest {
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("url", ColumnType.TEXT)), "url");

    private final World world = new World(1);
    private final VirtualProcess leader = world.start("leader", Settings.defaults());
    private final VirtualProcess successor = world.start("successor", Settings.defaults());

    private final Table table = MinitableClient.on(
                    world.start("client", Settings.defaults()), List.of("successor"), ClientOptions.DEFAULTS)
            .table(new Catalog.Table(TableDescriptor.newBuilder().setId(1).build(), SCHEMA));

    /** The leader answers at once, but never for the key "stuck". */
    @BeforeEach
    void learnTheRoutes() {
        LocateResponse.Builder routes = LocateResponse.newBuilder();
        for (KeyRange keys : KeyRange.ALL.splitAt(Key.of("m"))) {
            routes.addRoutes(TabletRoute.newBuilder()
                    .setTableId(1)
                    .setTabletId(routes.getRoutesCount() + 1L)
                    .setKeys(Messages.of(keys))
                    .addReplicas(leader.self())
                    .addReplicas(successor.self()));
        }
        successor.rpc().serve(RoutingMethods.LOCATE, _ -> CompletableFuture.completedFuture(routes.build()));
        for (VirtualProcess server : List.of(leader, successor)) {
            server.rpc()
                    .serve(
                            TabletMethods.WRITE,
                            request -> server.equals(leader)
                                            && Key.from(request.getMutations(0).getKey())
                                                    .equals(Key.of("stuck"))
                                    ? new CompletableFuture<>()
                                    : CompletableFuture.completedFuture(WriteResponse.newBuilder()
                                            .addCommitTimestamps(1)
                                            .build()));
        }
        var _ = world.await(table.delete(table.key("a")));
    }

    @Test
    void aWriteThatWasSentJustBeforeTheLastAnswerWaitsNoSecondTime() {
        CompletableFuture<WriteResult> quick = table.delete(table.key("a"));
        world.runFor(Duration.ofNanos(50_000));
        CompletableFuture<WriteResult> stuck = table.delete(table.key("stuck"));
        var _ = world.await(quick);

        leader.pause();
        world.runFor(Attempts.PATIENCE.multipliedBy(3).dividedBy(2));

        assertThat(stuck).isCompleted();
    }

    @Test
    void writesLeaveADeposedServerThatStillAnswersButLate() {
        successor
                .rpc()
                .serve(
                        TabletMethods.VERSION,
                        _ -> CompletableFuture.completedFuture(TabletVersion.getDefaultInstance()));
        leader.rpc()
                .serve(
                        TabletMethods.GET,
                        _ -> leader.after(Duration.ofMillis(70)).thenApply(_ -> GetResponse.getDefaultInstance()));
        leader.pause();
        var _ = world.await(table.delete(table.key("a")));
        leader.resume();

        CompletableFuture<WriteResult> stuck = table.delete(table.key("stuck"));
        for (int round = 0; round < 15; round++) {
            var _ = table.get(table.key("z"));
            var _ = table.delete(table.key("a"));
            world.runFor(Duration.ofMillis(20));
        }

        assertThat(stuck).isCompleted();
    }

    @Test
    void aWriteDoesNotWaitOutASilenceThatAnotherHasAlreadyWaitedFor() {
        leader.pause();
        var _ = world.await(table.delete(table.key("a")));
        CompletableFuture<WriteResult> later = table.delete(table.key("z"));
        world.runFor(Attempts.PATIENCE.dividedBy(2));

        assertThat(later).isCompleted();
    }
}
