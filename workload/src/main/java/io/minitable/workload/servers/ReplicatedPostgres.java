package io.minitable.workload.servers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A primary that waits for either of two standbys, so that a write is as durable as in Minitable. It takes three ports. */
public final class ReplicatedPostgres implements AutoCloseable {
    private final Path dir;
    private final Path walDir;
    private final PostgresServer primary;
    private final List<PostgresServer> standbys;
    private final List<String> tuning;

    /** It is tuned for a table of so many rows, and the settings come after that tuning. */
    public ReplicatedPostgres(Path programs, Path dir, Path walDir, int basePort, long rows, List<String> settings) {
        this.dir = dir;
        this.walDir = walDir;
        primary = new PostgresServer(programs, dir.resolve("primary"), basePort);
        standbys = List.of(
                new PostgresServer(programs, dir.resolve("standby1"), basePort + 1),
                new PostgresServer(programs, dir.resolve("standby2"), basePort + 2));
        // The table and its index stay in memory, and checkpoints, with their full-page writes, are rare.
        Stream<String> defaults = Stream.of(
                "shared_buffers = " + (256 + rows / 1200) + "MB",
                "max_wal_size = " + (1024 + rows / 2000) + "MB",
                "checkpoint_timeout = 30min",
                "wal_buffers = 64MB",
                "wal_level = logical",
                "max_connections = 300",
                "maintenance_work_mem = 512MB",
                "plan_cache_mode = force_generic_plan",
                "random_page_cost = 1.1",
                "jit = off");
        tuning = Stream.concat(defaults, settings.stream()).toList();
    }

    public void start() throws IOException {
        PostgresServer.prepare(dir);
        PostgresServer.prepare(walDir);
        primary.initialize("C", walDirOf(primary));
        primary.start(Stream.concat(
                        tuning.stream(),
                        Stream.of("synchronous_standby_names = 'ANY 1 (standby1, standby2)'", "wal_keep_size = 512MB"))
                .toList());
        for (PostgresServer standby : standbys) {
            standby.copyAsStandby(primary, walDirOf(standby));
            standby.start(List.of());
        }
    }

    private Path walDirOf(PostgresServer server) {
        return walDir.resolve(server.dir().getFileName() + "-wal");
    }

    public PostgresServer primary() {
        return primary;
    }

    public Map<String, List<ProcessHandle>> processes() {
        return new TreeMap<>(Map.of(
                "primary", List.of(primary.process()),
                "standby", standbys.stream().map(PostgresServer::process).toList()));
    }

    @Override
    public void close() throws IOException {
        for (PostgresServer standby : standbys) {
            standby.stop();
        }
        primary.stop();
    }
}
