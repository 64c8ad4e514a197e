package io.minitable.replication.log;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.minitable.protocol.Empty;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupLogRecord;
import io.minitable.replication.disk.Frames;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Pace;
import io.minitable.rpc.RestartNeeded;
import io.minitable.rpc.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the records of all groups on the loop, and writes and syncs them together on a worker. */
public final class SharedLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedLog.class);
    private static final Duration STALL = Duration.ofMillis(700);

    private static final Duration HANG = Duration.ofSeconds(5);
    private static final Duration ROOM_NOTICED = Duration.ofMillis(2500);
    static final long NO_GROUP = -1;

    private static final Duration NOTABLY_SLOW = Duration.ofMillis(250);

    private final Environment environment;
    private final LogLimits limits;
    private final Segments segments;
    private final Worker writer;
    private final Worker reader;
    private final Timer syncTimer;
    private final Pace pace;
    private final long run;
    private final Drops drops = new Drops(this);

    private Supplier<CompletableFuture<Void>> saveState = Futures::done;
    private List<Batch> unwritten = new ArrayList<>();
    private List<Waiter> waiters = new ArrayList<>();
    private LongSupplier holdNanos = () -> 0;
    private Runnable onSynced = () -> {};
    private long floor;
    private long reservedFloor;
    private long recordedFloor;
    private long syncedFloor;
    private long wholeRun;
    private int firstSegment;
    private long nextPosition;
    private long syncedPosition;
    private long lastEntryPosition;
    private boolean bookmarked;
    private int recordsInSegment;
    private boolean writing;
    private boolean retrying;
    private boolean closed;
    private long unsyncedBytes;
    private long cachedBytes;
    private long freeBytes = Long.MAX_VALUE;
    private long bytesSinceCheck;
    private long noRoomSinceNanos;
    private long writingSinceNanos;
    private long recentSyncNanos;
    private long recentSyncs;
    private long lastSyncNanos;
    private long slowUntilNanos;

    SharedLog(Environment environment, String name, LogLimits limits, Segments segments) {
        this.environment = environment;
        this.limits = limits;
        this.segments = segments;
        this.run = environment.random().nextLong() | 1;
        this.slowUntilNanos = environment.loop().nanoTime();
        this.pace = Pace.lingering(
                environment.loop(),
                environment.settings().orZero().duration("replication.sync_delay", Duration.ofNanos(300_000)));
        this.writer = environment.newWorker(name + "-log-write", 1);
        this.reader = environment.newWorker(name + "-log-read", 1);
        noteFreeSpace(segments.freeBytes());
        this.syncTimer = Timer.builder("minitable.replication.log.sync")
                .description("Writes of the shared log, each with its sync")
                .tag("host", name)
                .register(environment.meters());
        gauge(name, "bookmarked", "Whether a kill would leave a bookmark", () -> bookmarked ? 1 : 0);
        gauge(name, "segments", "Files in the shared log", this::segmentCount);
        gauge(name, "unsynced.bytes", "Records that wait for the disk", () -> unsyncedBytes);
        gauge(name, "cached.bytes", "Commands that are kept on the heap", () -> cachedBytes);
    }

    private void gauge(String host, String name, String description, Supplier<Number> value) {
        Gauge.builder("minitable.replication.log." + name, value)
                .description(description)
                .tag("host", host)
                .register(environment.meters());
    }

    /** Takes the {@link Pace#hurryWhile condition} for putting no sync off, and the time for which one is to be held from now. */
    public void followWriters(BooleanSupplier areHurried, LongSupplier holdNanos) {
        pace.hurryWhile(areHurried);
        this.holdNanos = holdNanos;
    }

    public Drops drops() {
        return drops;
    }

    public LogLimits limits() {
        return limits;
    }

    /** Names what to do before a record that cannot be read halts the node: the state may be its last good copy. */
    public void beforeHalting(Supplier<CompletableFuture<Void>> save) {
        saveState = save;
    }

    /** Tells this start of the process from all others. */
    public long run() {
        return run;
    }

    /** Whether that run was the last to write here, and is known to have synced nothing that recovery did not find. */
    public boolean holdsAllOf(long earlierRun) {
        return earlierRun != 0 && earlierRun == wholeRun;
    }

    /** The time at or below which the node's leaders commit nothing new. */
    public long floor() {
        return floor;
    }

    /** The time that the floor has reached, and will have reached again after a crash. */
    public long syncedFloor() {
        return Math.min(floor, syncedFloor);
    }

    /** Raises the floor, and stores it before any later record unless it is within the reserve. */
    public void raiseFloor(long time) {
        floor = Math.max(floor, time);
        reserveFloor(time);
    }

    /**
     * Stores the floor that the next start begins with, so that until then the floor can rise this far without a sync. A log that takes no
     * entries stores it only with its next record.
     */
    public void reserveFloor(long time) {
        if (time > reservedFloor) {
            reservedFloor = time;
            if (!isBacklogged()) {
                lastEntryPosition =
                        append(GroupLogRecord.newBuilder().setGroupId(NO_GROUP)).position();
            }
        }
    }

    /** The listener runs after each sync, once those who waited for it have been told. */
    public void onSynced(Runnable listener) {
        onSynced = listener;
    }

    /** The position up to which every record is durable. */
    public long syncedPosition() {
        return syncedPosition;
    }

    public int segmentCount() {
        return Segments.segment(nextPosition) - firstSegment + 1;
    }

    /** The oldest segment that retention alone would keep. */
    public int firstRetainedSegment() {
        return Segments.segment(nextPosition) - retainedSegments();
    }

    /** Once half of the reserve is gone, the room is worth more than what replicas that lag would save. */
    public int retainedSegments() {
        return freeBytes < limits.reserveBytes() / 2 ? 1 : limits.retainedSegments();
    }

    /** Whether new entries have to wait: the disk is behind, nearly out of space, or the log cannot be trimmed. */
    public boolean isBacklogged() {
        return isBehind() || hasNoRoom();
    }

    int drawMark() {
        return environment.random().nextInt();
    }

    private boolean isBehind() {
        return unsyncedBytes > limits.cacheBytes() || segmentCount() > limits.maxSegments() + limits.retainedSegments();
    }

    /** Whether entries that cannot wait would still leave room for terms, votes and a small flush. */
    public boolean hasLastRoomFor(long bytes) {
        return !isBehind() && freeBytes - bytesSinceCheck - bytes >= limits.reserveBytes() / 64;
    }

    public boolean isDiskFull() {
        return freeBytes < limits.reserveBytes();
    }

    /** Whether the little space that is left is kept for terms, votes and entries that cannot wait. */
    public boolean hasNoRoom() {
        return freeBytes < limits.reserveBytes() / 4;
    }

    /** Whether other nodes, whose disks filled at the same time, would have said so by now. */
    public boolean hasLongHadNoRoom() {
        return hasNoRoom() && environment.loop().nanoTime() - noRoomSinceNanos > ROOM_NOTICED.toNanos();
    }

    /** Whether one write has been under way for so long that the disk seems to hang. */
    public boolean isStalled() {
        return writingNanos() > STALL.toNanos();
    }

    /** Whether the write under way, or a recent one, takes so long that others should be patient. */
    public boolean isSlow() {
        return writingNanos() > NOTABLY_SLOW.toNanos() || environment.loop().nanoTime() - slowUntilNanos < 0;
    }

    /** For how long the write under way has gone on, if that is so long that the node can promise nothing. Otherwise zero. */
    public Duration hungFor() {
        long nanos = writingNanos();
        return nanos > HANG.toNanos() ? Duration.ofNanos(nanos) : Duration.ZERO;
    }

    /** How long the last write took, with its sync. */
    public long lastSyncNanos() {
        return lastSyncNanos;
    }

    /** For how long the write under way has gone on, or 0. */
    public long writingNanos() {
        return writing && !closed ? environment.loop().nanoTime() - writingSinceNanos : 0;
    }

    /** The mean time of the syncs since the last call, with any that is under way. */
    public Duration takeSyncTime() {
        Duration mean = Duration.ofNanos((recentSyncNanos + writingNanos()) / Math.max(1, recentSyncs));
        recentSyncNanos = 0;
        recentSyncs = 0;
        return mean;
    }

    /** Looks again at the free space and the bookmark, in the background. */
    public void checkDisk() {
        haltOnFailure(reader.call(segments::freeBytes).thenAccept(this::noteFreeSpace));
        haltOnFailure(reader.call(segments::keepBookmark).thenAccept(kept -> bookmarked = kept));
    }

    /** Only a start reads the log, so the node starts again if a page that the last one could not read has come back. */
    public void retryUnreadPages() {
        if (segments.hasUnreadPages() && !retrying) {
            retrying = true;
            haltOnFailure(reader.call(segments::doesAnUnreadPageReadAgain).thenAccept(reads -> {
                retrying = false;
                if (reads && !closed) {
                    throw environment.halt(
                            "a part of the log that could not be read has come back", new RestartNeeded());
                }
            }));
        }
    }

    /** Whether recovery could not read all of the files that are still in use. */
    public boolean hasUnreadPages() {
        return segments.hasUnreadPages();
    }

    private void noteFreeSpace(long bytes) {
        boolean wasFull = isDiskFull();
        boolean hadNoRoom = hasNoRoom();
        freeBytes = bytes;
        bytesSinceCheck = unsyncedBytes;
        if (hasNoRoom() && !hadNoRoom) {
            noRoomSinceNanos = environment.loop().nanoTime();
            LOGGER.warn("The disk has only {} MB free. The log takes no writes until there is room", bytes >> 20);
        } else if (isDiskFull() && !wasFull) {
            LOGGER.warn("The disk has only {} MB free, and counts as full", bytes >> 20);
        } else if (wasFull && !isDiskFull()) {
            LOGGER.info("The disk has room again: {} MB", bytes >> 20);
        }
    }

    /** Deletes the segments before one, once everything written so far is synced. Those that {@link Drops} need stay. */
    public void deleteBefore(int unneeded, boolean keepsUnread) {
        int segment = Math.min(unneeded, drops.firstSegment());
        int from = firstSegment;
        if (segment > from) {
            firstSegment = segment;
            // The reader deletes, so that reads which were asked for earlier still find their files.
            whenSynced(
                    nextPosition - 1,
                    () -> haltOnFailure(reader.run(
                            () -> IntStream.range(from, segment).forEach(old -> segments.retire(old, keepsUnread)))));
        }
    }

    /** Takes no more records to the disk. */
    public CompletableFuture<Void> close() {
        closed = true;
        return writer.run(segments::removeBookmark);
    }

    void resume(int firstSegment, long position, long wholeRun, long storedFloor) {
        this.floor = storedFloor;
        this.reservedFloor = storedFloor;
        this.recordedFloor = storedFloor;
        this.syncedFloor = storedFloor;
        this.wholeRun = wholeRun;
        this.firstSegment = firstSegment;
        this.nextPosition = position;
        this.syncedPosition = position;
        this.recordsInSegment = segments.isOutdated(Segments.segment(position)) ? limits.segmentRecords() : 0;
    }

    Place append(GroupLogRecord.Builder record) {
        if (Segments.offset(nextPosition) >= limits.segmentBytes() || recordsInSegment >= limits.segmentRecords()) {
            var _ = add(GroupLogRecord.newBuilder().setEndOfSegment(Empty.getDefaultInstance()));
            nextPosition = Segments.position(Segments.segment(nextPosition) + 1, Segments.HEADER_BYTES);
            recordsInSegment = 0;
            unwritten.add(new Batch(nextPosition, new ArrayList<>()));
        }
        if (!writing) {
            writing = true;
            writingSinceNanos = environment.loop().nanoTime();
            writeSoon();
        } else if (record.hasEntry()) {
            pace.markBusy();
        }
        lastEntryPosition = record.hasEntry() ? nextPosition : lastEntryPosition;
        return add(record);
    }

    boolean hasEntryAfter(long position) {
        return lastEntryPosition > position;
    }

    private Place add(GroupLogRecord.Builder builder) {
        if (unwritten.isEmpty()) {
            unwritten.add(new Batch(nextPosition, new ArrayList<>()));
        }
        List<GroupLogRecord> records = unwritten.getLast().records();
        if (reservedFloor > recordedFloor || records.isEmpty()) {
            builder.setFloor(reservedFloor);
            recordedFloor = reservedFloor;
        }
        records.add(builder.setBeginsWrite(records.isEmpty())
                .setRun(records.isEmpty() ? run : 0)
                .build());
        Place place = new Place(nextPosition, Frames.size(records.getLast()));
        nextPosition += place.sizeBytes();
        unsyncedBytes += place.sizeBytes();
        bytesSinceCheck += place.sizeBytes();
        recordsInSegment++;
        return place;
    }

    boolean isSynced(long position) {
        return position < syncedPosition;
    }

    void whenSynced(long position, Runnable task) {
        if (isSynced(position)) {
            task.run();
        } else {
            waiters.add(new Waiter(position, task));
        }
    }

    void read(List<Entry> entries, Consumer<List<GroupEntry>> consumer) {
        haltOnFailure(reader.call(() -> segments.read(entries))
                .exceptionallyCompose(
                        failure -> saveState.get().thenCompose(_ -> CompletableFuture.failedFuture(failure)))
                .thenAccept(consumer));
    }

    /** Reads on the worker, where a failure does not halt the node. */
    <T> CompletableFuture<T> withSegments(Function<Segments, T> reading) {
        return reader.call(() -> reading.apply(segments));
    }

    void addCachedBytes(long bytes) {
        cachedBytes += bytes;
    }

    boolean isCacheFull() {
        return cachedBytes > limits.cacheBytes();
    }

    private void writeSoon() {
        long nanos = holdNanos.getAsLong();
        if (nanos > 0) {
            environment.loop().schedule(Duration.ofNanos(nanos), this::write);
        } else {
            pace.atNextTurn(this::write);
        }
    }

    private void write() {
        if (closed) {
            return;
        }
        List<Batch> batches = unwritten;
        unwritten = new ArrayList<>();
        long endPosition = nextPosition;
        long endFloor = recordedFloor;
        long bytes = unsyncedBytes;
        writingSinceNanos = environment.loop().nanoTime();
        haltOnFailure(writer.run(() -> {
                    batches.forEach(batch -> segments.write(batch.position(), batch.records()));
                    segments.setBookmark(run, endPosition);
                })
                .thenRun(() -> {
                    long nanos = environment.loop().nanoTime() - writingSinceNanos;
                    recentSyncNanos += nanos;
                    recentSyncs++;
                    lastSyncNanos = nanos;
                    syncTimer.record(nanos, TimeUnit.NANOSECONDS);
                    if (nanos > NOTABLY_SLOW.toNanos()) {
                        slowUntilNanos = environment.loop().nanoTime() + HANG.toNanos();
                        LOGGER.warn(
                                "Writing and syncing {} bytes of the log took {} ms",
                                bytes,
                                TimeUnit.NANOSECONDS.toMillis(nanos));
                    }
                    syncedPosition = endPosition;
                    unsyncedBytes -= bytes;
                    writing = !unwritten.isEmpty();
                    if (writing) {
                        writeSoon();
                    }
                    syncedFloor = endFloor;
                    wakeWaiters();
                    onSynced.run();
                }));
    }

    private void wakeWaiters() {
        List<Waiter> waiting = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : waiting) {
            whenSynced(waiter.position(), waiter.task());
        }
    }

    private void haltOnFailure(CompletableFuture<?> work) {
        var _ = work.exceptionally(failure -> {
            if (closed) {
                throw new CompletionException(failure);
            }
            throw environment.halt("the replication log failed", failure);
        });
    }

    /** Where a record lies. */
    record Place(long position, int sizeBytes) {}

    /** Records that follow each other in one segment. */
    private record Batch(long position, List<GroupLogRecord> records) {}

    private record Waiter(long position, Runnable task) {}
}
