package io.minitable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.LocateResponse;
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
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that gives 8,000 writes a second to 400 servers, through a link that they all share. The times are virtual. */
class CongestionTest {
    private static final int SERVERS = 400;
    private static final int WRITES_A_MILLISECOND = 8;
    private static final long MILLISECOND = 1_000_000;
    private static final TableSchema SCHEMA = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");

    private final World world = new World(1);
    private final List<VirtualProcess> processes = IntStream.range(0, SERVERS)
            .mapToObj(i -> world.start("server-" + i, Settings.defaults()))
            .toList();
    private final Table table = MinitableClient.on(
                    world.start("client", Settings.defaults()), List.of("server-0"), ClientOptions.DEFAULTS)
            .table(new Catalog.Table(TableDescriptor.newBuilder().setId(1).build(), SCHEMA));

    private final long[] extraNanos = new long[SERVERS];
    private long nanosAMessage;
    private long linkBusyUntilNanos;
    private long slowestNanos;
    private int questions;
    private int repeats;

    @BeforeEach
    void serve() {
        LocateResponse.Builder routes = LocateResponse.newBuilder();
        for (int i = 0; i < SERVERS; i++) {
            KeyRange keys =
                    new KeyRange(i == 0 ? Key.EMPTY : keyOf(i, 0), i + 1 < SERVERS ? keyOf(i + 1, 0) : Key.EMPTY);
            routes.addRoutes(TabletRoute.newBuilder()
                    .setTableId(1)
                    .setTabletId(i + 1L)
                    .setKeys(Messages.of(keys))
                    .addReplicas(processes.get(i).self())
                    .addReplicas(processes.get((i + 1) % SERVERS).self()));
            processes.get(i).rpc().serve(TabletMethods.WRITE, new Server(i)::write);
            processes.get(i).rpc().serve(TabletMethods.VERSION, _ -> {
                questions++;
                return new CompletableFuture<>();
            });
        }
        processes.getFirst().rpc().serve(RoutingMethods.LOCATE, _ -> CompletableFuture.completedFuture(routes.build()));
        writeFor(1);
    }

    private static Key keyOf(int server, int row) {
        return Key.of(1_000L * server + row);
    }

    /** The requests that reach it together take the link once. */
    private final class Server {
        private final int number;
        private long reachedNanos = -MILLISECOND;
        private long passedNanos;

        Server(int number) {
            this.number = number;
        }

        CompletableFuture<WriteResponse> write(WriteRequest request) {
            repeats += request.getAttempt() > 1 ? 1 : 0;
            if (world.nowNanos() - reachedNanos >= MILLISECOND) {
                reachedNanos = world.nowNanos();
                linkBusyUntilNanos = Math.max(linkBusyUntilNanos, reachedNanos) + nanosAMessage;
                passedNanos = linkBusyUntilNanos;
            }
            return processes
                    .get(number)
                    .after(Duration.ofNanos(Math.max(0, passedNanos - world.nowNanos()) + extraNanos[number]))
                    .thenApply(_ -> WriteResponse.newBuilder()
                            .addAllCommitTimestamps(Collections.nCopies(request.getMutationsCount(), 1L))
                            .build());
        }
    }

    /** Gives the milliseconds of the slowest write that ended meanwhile, but for those to server 0. */
    private long writeFor(int seconds) {
        return writeFor(Duration.ofSeconds(seconds));
    }

    private long writeFor(Duration time) {
        slowestNanos = 0;
        for (int millisecond = 0; millisecond < time.toMillis(); millisecond++) {
            for (int write = 0; write < WRITES_A_MILLISECOND; write++) {
                int server = world.random().nextInt(SERVERS);
                long givenNanos = world.nowNanos();
                table.erase(keyOf(server, world.random().nextInt(1_000)))
                        .thenRun(() ->
                                slowestNanos = Math.max(slowestNanos, server == 0 ? 0 : world.nowNanos() - givenNanos));
            }
            world.runFor(Duration.ofMillis(1));
        }
        return slowestNanos / MILLISECOND;
    }

    @Test
    void writesShareMessagesWhileTheLinkIsFullAndLeaveItsQueueShort() {
        nanosAMessage = MILLISECOND / 3;
        writeFor(4);
        questions = 0;
        repeats = 0;

        assertThat(writeFor(3)).isLessThan(400);
        assertThat(linkBusyUntilNanos - world.nowNanos()).isLessThan(60 * MILLISECOND);
        assertThat(questions).isZero();
        assertThat(repeats).isZero();

        nanosAMessage = 0;
        writeFor(3);
        assertThat(writeFor(1)).isLessThan(15);
    }

    @Test
    void aPauseOfTheLinkLeavesNoLimitBehind() {
        // The first ends a period, so that the second has one to itself.
        for (long millis : List.of(100L, 350L)) {
            linkBusyUntilNanos = world.nowNanos() + millis * MILLISECOND;
            var _ = writeFor(Duration.ofMillis(millis));
        }
        var _ = writeFor(Duration.ofMillis(20));

        assertThat(writeFor(1)).isLessThan(15);
    }

    @Test
    void oneSlowServerHoldsUpNoOtherAndIsAskedAbout() {
        extraNanos[0] = 300 * MILLISECOND;

        assertThat(writeFor(2)).isLessThan(15);
        assertThat(questions).isPositive();
    }

    @Test
    void whenAllServersTurnSlowWritesAreNotHeldBackForLongAndNobodyIsSuspected() {
        Arrays.fill(extraNanos, 150 * MILLISECOND);
        writeFor(20);
        questions = 0;

        assertThat(writeFor(1)).isLessThan(250);
        assertThat(questions).isZero();
    }
}
