package io.minitable.lab.writes;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Three Cassandra processes on loopback addresses of their own, which acknowledge a write only once its commit log is synced. */
final class CassandraNodes implements AutoCloseable {
    private static final int NODES = 3;
    private static final Duration START_TIME = Duration.ofMinutes(3);

    private static final List<String> OPENED_PACKAGES = List.of(
            "java.base/java.io",
            "java.base/java.lang",
            "java.base/java.lang.reflect",
            "java.base/java.math",
            "java.base/java.net",
            "java.base/java.nio",
            "java.base/java.util",
            "java.base/java.util.concurrent",
            "java.base/java.util.concurrent.atomic",
            "java.base/jdk.internal.loader",
            "java.base/jdk.internal.misc",
            "java.base/jdk.internal.ref",
            "java.base/jdk.internal.reflect",
            "java.base/sun.nio.ch",
            "java.management.rmi/com.sun.jmx.remote.internal.rmi",
            "java.rmi/sun.rmi.registry",
            "java.rmi/sun.rmi.server",
            "jdk.management/com.sun.management.internal");

    private final Path programs;
    private final Path dir;
    private final int port;
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    CassandraNodes(Path programs, Path dir, int port) {
        this.programs = programs;
        this.dir = dir;
        this.port = port;
    }

    /** Returns the first node's address, once all take clients. */
    InetSocketAddress start() throws IOException {
        for (int node = 1; node <= NODES; node++) {
            processes.add(launch(node));
        }
        long deadlineNanos = System.nanoTime() + START_TIME.toNanos();
        for (int node = 1; node <= NODES; node++) {
            while (!Files.readString(logOf(node)).contains("Starting listening for CQL clients")) {
                if (!processes.get(node - 1).isAlive() || System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("Cassandra did not start:\n" + Files.readString(logOf(node)));
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            }
        }
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    /** The memtables and files are the faster kinds of version 5. A writer's thread waits for the sync, so there are many. */
    private String settingsOf(int node) {
        long token = Long.divideUnsigned(-1L, NODES) * (node - 2);
        return """
            listen_address: %1$s
            rpc_address: %1$s
            initial_token: %2$d
            native_transport_port: %3$d
            storage_port: %4$d
            seed_provider:
              - class_name: org.apache.cassandra.locator.SimpleSeedProvider
                parameters: [seeds: "127.0.0.1:%4$d"]
            num_tokens: 1
            auto_bootstrap: false
            partitioner: org.apache.cassandra.dht.Murmur3Partitioner
            endpoint_snitch: SimpleSnitch
            crypto_provider: [class_name: org.apache.cassandra.security.JREProvider]
            commitlog_sync: group
            commitlog_sync_group_window: 2ms
            commitlog_disk_access_mode: auto
            commitlog_total_space: 1024MiB
            concurrent_writes: 128
            write_request_timeout: 60s
            range_request_timeout: 60s
            batch_size_warn_threshold: 1024KiB
            batch_size_fail_threshold: 2048KiB
            unlogged_batch_across_partitions_warn_threshold: 1000
            storage_compatibility_mode: NONE
            memtable_allocation_type: offheap_objects
            memtable: {configurations: {default: {class_name: TrieMemtable}}}
            sstable: {selected_format: bti}
            trickle_fsync: true
            """.formatted("127.0.0." + node, token, port, port + 1);
    }

    private Path logOf(int node) {
        return dir.resolve("cassandra-" + node + ".log");
    }

    private Process launch(int node) throws IOException {
        Path own = Files.createDirectories(dir.resolve("cassandra-" + node));

        Path settings = Files.writeString(own.resolve("cassandra.yaml"), settingsOf(node));
        Path logging = Files.writeString(own.resolve("logback.xml"), """
                <configuration>
                  <appender name="out" class="ch.qos.logback.core.ConsoleAppender"><encoder><pattern>%msg%n</pattern></encoder></appender>
                  <root level="INFO"><appender-ref ref="out"/></root>
                </configuration>
                """);
        List<String> command = new ArrayList<>(List.of(
                programs.resolve("jdk/bin/java").toString(),
                "-Xms3g",
                "-Xmx3g",
                "-Xmn1500m",
                "-XX:+UseG1GC",
                "-XX:MaxTenuringThreshold=2",
                "-javaagent:" + programs.resolve("lib/com.github.jbellis.jamm.jar"),
                "-Djava.io.tmpdir=" + own,
                "-Dlogback.configurationFile=" + logging,
                "-Dchronicle.analytics.disable=true",
                "-Dcassandra.config=" + settings.toUri(),
                "-Dcassandra.storagedir=" + own,
                "-Dcassandra-foreground=yes",
                "-Dcassandra.ring_delay_ms=5000",
                "--class-path",
                programs.resolve("lib") + "/*"));
        OPENED_PACKAGES.forEach(name -> command.add("--add-opens=" + name + "=ALL-UNNAMED"));
        command.add("org.apache.cassandra.service.CassandraDaemon");
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logOf(node).toFile())
                .start();
    }

    List<ProcessHandle> processes() {
        return processes.stream().map(Process::toHandle).toList();
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
