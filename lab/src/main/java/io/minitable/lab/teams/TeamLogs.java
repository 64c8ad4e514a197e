package io.minitable.lab.teams;

import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.Settings;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.ReplicationHost;
import io.minitable.replication.SnapshotSink;
import io.minitable.replication.StateMachine;
import io.minitable.replication.StateStore;
import io.minitable.replication.disk.FileDisk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.net.ProcessEnvironment;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Three servers in one process, with real sockets and synced logs, take 10,000 rows a second for 99 tablets in turns of 4 ms.
 * The arguments are a folder, a first port, and the number of logs: 99 for one a tablet, or 3 for one a leader.
 */
public final class TeamLogs {
    private static final int SERVERS = 3;
    private static final int TABLETS = 99;
    private static final long TURN_NANOS = 4_000_000;
    private static final int ROWS_A_TURN = 13;
    private static final int OPERATION_BYTES = 13;

    private final int logs;
    private final List<Server> servers = new ArrayList<>();
    private final AtomicLong committed = new AtomicLong();
    private volatile boolean writing = true;

    private record Server(ProcessEnvironment environment, ReplicationHost<Long> host, List<RangeLog> machines) {
        <T> T ask(Supplier<CompletableFuture<T>> work) {
            return environment.loop().submit(work).join();
        }
    }

    private TeamLogs(int logs) {
        this.logs = logs;
    }

    public static void main(String[] arguments) throws InterruptedException {
        TeamLogs run = new TeamLogs(Integer.parseInt(arguments[2]));
        run.start(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        Thread.sleep(3_000);
        for (int number = 0; number < SERVERS; number++) {
            run.scheduleTurn(number);
        }
        Thread.sleep(20_000);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long cpuNanos = system.getProcessCpuTime();
        long rows = run.committed.get();
        Thread.sleep(10_000);
        double micros = (system.getProcessCpuTime() - cpuNanos) / 1e3 / (run.committed.get() - rows);
        run.writing = false;
        Thread.sleep(500);
        double handOverMillis = run.handOver(300);
        Thread.sleep(500);
        System.out.printf(
                "%d logs: %.1f us a row; %.2f ms a hand-over; every replica has every row: %b%n",
                run.logs, micros, handOverMillis, run.servers.stream().allMatch(run::hasEveryRow));
        run.servers.forEach(server -> server.ask(server.host()::shutDown));
    }

    private void start(Path folder, int firstPort) {
        List<NodeRef> nodes = new ArrayList<>();
        for (int number = 0; number < SERVERS; number++) {
            nodes.add(NodeRef.newBuilder()
                    .setId(number + 1)
                    .setName("t" + number)
                    .setAddress("127.0.0.1:" + (firstPort + number))
                    .build());
        }
        for (NodeRef node : nodes) {
            ProcessEnvironment environment = ProcessEnvironment.start(
                    node, new Settings(Map.of()), new SimpleMeterRegistry(), (reason, cause) -> {
                        throw new IllegalStateException(reason, cause);
                    });
            environment.listen(
                    new InetSocketAddress(java.net.InetAddress.getLoopbackAddress(), firstPort + servers.size()));
            ReplicationHost<Long> host = CompletableFuture.supplyAsync(
                            () -> ReplicationHost.start(
                                    environment, "team", new FileDisk(folder.resolve(node.getName())), new NoStore()),
                            environment.loop())
                    .join();
            servers.add(new Server(environment, host, new ArrayList<>()));
        }
        for (int log = 0; log < logs; log++) {
            GroupMembers.Builder founders = GroupMembers.newBuilder();
            for (int place = 0; place < SERVERS; place++) {
                founders.addVoters(nodes.get((log + place) % SERVERS));
            }
            long groupId = log + 1L;
            for (Server server : servers.reversed()) {
                RangeLog machine = new RangeLog(founders.build());
                server.machines().add(machine);
                server.environment().loop().execute(() -> {
                    server.host().expectNewGroupsFrom(1);
                    var _ = server.host().create(groupId, machine);
                });
            }
        }
    }

    /** Each server writes to the logs that it leads, with one entry for each log that has rows in the turn. */
    private void scheduleTurn(int number) {
        Server server = servers.get(number);
        server.environment().loop().schedule(Duration.ofNanos(TURN_NANOS - System.nanoTime() % TURN_NANOS), () -> {
            Map<Integer, ByteString> entries = new TreeMap<>();
            for (int row = 0; row < ROWS_A_TURN; ) {
                int tablet = server.environment().random().nextInt(TABLETS);
                if (server.host().group(tablet % logs + 1).orElseThrow().isLeader()) {
                    entries.merge(tablet % logs, operation(RangeLog.WRITE, tablet, 0), ByteString::concat);
                    row++;
                } else if (server.environment().random().nextInt(1000) == 0) {
                    break;
                }
            }
            entries.forEach((log, entry) -> server.host()
                    .group(log + 1)
                    .orElseThrow()
                    .propose(entry)
                    .thenRun(() -> committed.addAndGet(entry.size() / (OPERATION_BYTES + RangeLog.ROW_BYTES))));
            if (writing) {
                scheduleTurn(number);
            }
        });
    }

    /** Passes one tablet from log to log, and gives the mean time for which it could not be written. */
    private double handOver(int times) {
        long startNanos = System.nanoTime();
        for (int time = 0; time < times; time++) {
            long rows = commit(time % logs, operation(RangeLog.LEAVE, 0, 0));
            var _ = commit((time + 1) % logs, operation(RangeLog.ADOPT, 0, rows));
        }
        return (System.nanoTime() - startNanos) / 1e6 / times;
    }

    private long commit(int log, ByteString entry) {
        Server leader = servers.stream()
                .filter(server -> server.ask(() -> CompletableFuture.completedFuture(
                        server.host().group(log + 1).orElseThrow().isLeader())))
                .findFirst()
                .orElseThrow();
        return leader.ask(() -> leader.host().group(log + 1).orElseThrow().propose(entry));
    }

    private boolean hasEveryRow(Server server) {
        return server.ask(() -> CompletableFuture.completedFuture(server.machines().stream()
                        .flatMap(machine -> machine.rowsByTablet.values().stream())
                        .mapToLong(rows -> rows[0])
                        .sum()
                == committed.get()));
    }

    private static ByteString operation(byte kind, int tablet, long argument) {
        ByteBuffer bytes = ByteBuffer.allocate(OPERATION_BYTES + (kind == RangeLog.WRITE ? RangeLog.ROW_BYTES : 0));
        return ByteString.copyFrom(
                bytes.put(kind).putInt(tablet).putLong(argument).array());
    }

    private static final class NoStore implements StateStore<Long> {
        @Override
        public Map<Long, StateMachine<Long>> load() {
            return Map.of();
        }

        @Override
        public CompletableFuture<Void> flush() {
            return Futures.done();
        }

        @Override
        public Optional<SnapshotSink<Long>> receive(long groupId, ByteString header) {
            return Optional.empty();
        }

        @Override
        public void destroy(long groupId) {}
    }
}
