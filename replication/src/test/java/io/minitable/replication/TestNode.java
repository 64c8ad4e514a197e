package io.minitable.replication;

import com.google.common.collect.Maps;
import io.minitable.core.Locality;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.disk.Bookmark;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One node through its lives. */
final class TestNode {
    private final World world;
    private final History history;
    private final Settings settings;
    private final List<String> arbiters;
    NodeRef self;
    MemoryDisk disk = new MemoryDisk();
    VirtualProcess process;
    LedgerStore store;
    ReplicationHost<Long> host;

    record Backup(NodeRef self, MemoryDisk disk, Map<Long, LedgerStore.Stored> flushed) {}

    TestNode(World world, History history, Settings settings, List<String> arbiters, String name) {
        this.arbiters = arbiters;
        this.world = world;
        this.history = history;
        this.settings = settings;
        boot(world.start(name, settings), Map.of());
    }

    boolean isUp() {
        return process.isAlive();
    }

    void crash() {
        process.crash();
        disk.crash(world.random());
    }

    /** Ends the process on a machine that keeps running. */
    void kill() {
        Optional<Bookmark> bookmark = disk.bookmark();
        crash();
        bookmark.ifPresent(disk::setBookmark);
    }

    void stopCleanly() {
        world.await(host.shutDown());
        crash();
    }

    void start() {
        boot(world.start(self, settings), store.flushed);
    }

    void restart() {
        crash();
        start();
    }

    Backup backUp() {
        return new Backup(self, disk.copy(), store.flushed);
    }

    /** Starts again from an old copy of the disk, on a machine that has kept running unless it had crashed. */
    void restore(Backup backup) {
        kill();
        Optional<Bookmark> bookmark = disk.bookmark();
        disk = backup.disk().copy();
        bookmark.ifPresent(disk::setBookmark);
        boot(world.start(backup.self(), settings), backup.flushed());
    }

    /** Takes a snapshot of the machine with its memory, and goes on in a new process. The result puts the snapshot back. */
    Runnable snapshotWithMemory() {
        VirtualProcess oldProcess = process;
        MemoryDisk oldDisk = disk;
        LedgerStore oldStore = store;
        ReplicationHost<Long> oldHost = host;
        process.freeze();
        disk = disk.copy();
        start();
        return () -> {
            crash();
            process = oldProcess;
            disk = oldDisk;
            store = oldStore;
            host = oldHost;
            process.thaw();
        };
    }

    /** Starts again with an empty disk, and so as a new node. */
    void wipe() {
        crash();
        disk = new MemoryDisk();
        boot(world.start(self.getName(), settings), Map.of());
    }

    ReplicatedGroup<Long> group(long groupId) {
        return host.group(groupId).orElseThrow();
    }

    double count(String event) {
        return process.meters()
                .counter("minitable.replication.events", "host", "test", "event", event)
                .count();
    }

    private void boot(VirtualProcess started, Map<Long, LedgerStore.Stored> flushed) {
        process = started;
        self = started.self();
        store = new LedgerStore(started, history, flushed);
        host = ReplicationHost.start(started, "test", disk, store);
        host.expectNewGroupsFrom(history.nextGroupId);
        host.watchForStalls();
        host.useArbiters("test", () -> Maps.toMap(arbiters, Locality::ofAddress));
    }
}
