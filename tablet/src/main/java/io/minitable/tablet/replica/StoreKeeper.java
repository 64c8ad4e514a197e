package io.minitable.tablet.replica;

import com.google.common.math.LongMath;
import io.micrometer.core.instrument.Gauge;
import io.minitable.core.MinitableException;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.RestartNeeded;
import io.minitable.rpc.Worker;
import io.minitable.tablet.storage.BufferedStore;
import io.minitable.tablet.storage.RowLoader;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreHealth;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does the store's blocking work off the loop, and watches its health. */
public final class StoreKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(StoreKeeper.class);
    private static final Duration POLL = Duration.ofMillis(50);

    /** How far the sizes of tablets and of the change log may lag behind the writes. */
    private static final Duration LONGEST_RUN = Duration.ofSeconds(1);

    private static final Duration FLUSH_INTERVAL = Duration.ofMinutes(1);
    private static final int IDLE_POLLS = 10;
    private static final int NOTABLE_BACKLOG_POLLS = 5;
    private static final Duration FLUSH_RETRY = Duration.ofMillis(500);

    private static final int STUCK_CHECKS = 5;

    /** RocksDB looks for room every five seconds. */
    private static final int RESUME_CHECKS = 30;

    /** Longer than a store waits before it gives up a file, if it can. */
    private static final int UNREADABLE_CHECKS = 70;

    private static final long NOTABLE_BYTES = 1 << 20;

    private final Environment environment;
    private final BufferedStore store;
    private final TabletSettings settings;
    private final RowLoader loader;
    private final Worker flusher;
    private final Worker scrubber;
    private final Janitor janitor;
    private final HangWatch hangs;
    private final RepeatedDamage damages;
    private final Worker receiver;
    private StoreHealth health;
    private boolean writable = true;
    private boolean stopped;
    private int unwritableChecks;
    private int unreadableChecks;
    private int stoppedChecks;
    private int flushes;
    private boolean flushedLately;
    private CompletableFuture<Void> dueFlush = Futures.done();
    private boolean closed;
    private int backloggedPolls;
    private int idlePolls;

    /** What drains were admitted for since the last poll. */
    private long drainedBytes;

    /** Whether anyone has wanted to write since the last poll. An idle store is looked at less often. */
    private boolean asked;

    public StoreKeeper(Environment environment, Store store, TabletSettings settings) {
        this.environment = environment;
        Worker inserter = environment.newWorker("tablet-insert", 1);
        this.store = new BufferedStore(
                store,
                task -> inserter.run(task::run).whenComplete((_, failure) -> haltUnlessWatched("written to", failure)),
                settings.store().runBytes());
        this.settings = settings;
        this.loader = new RowLoader(
                environment, this.store, settings.proposalInterval().dividedBy(2));
        this.flusher = environment.newWorker("tablet-flush", 1);
        this.scrubber = environment.newWorker("tablet-scrub", 1);
        this.janitor = new Janitor(environment, this);
        this.hangs = new HangWatch(environment, store);
        this.damages = new RepeatedDamage(environment.loop());
        this.receiver = environment.newWorker("tablet-receive", 2);
        this.health = store.health();
    }

    /**
     * Begins to watch, and runs the action on the loop whenever the store is found corrupt. Full buffers are flushed through
     * the log, which otherwise would not know of it, and would ask for a small flush of its own soon after.
     */
    public void watch(Runnable onCorruption, Supplier<CompletableFuture<Void>> flushThroughLog) {
        environment.loop().every(POLL, () -> {
            if (!closed) {
                poll(onCorruption);
                flushIfDue(flushThroughLog);
            }
        });
        scrubLater();
        janitor.watch();
        environment.loop().every(HangWatch.INTERVAL, this::checkProgress);
        environment.loop().every(LONGEST_RUN, () -> {
            if (canWrite()) {
                store.passOnSoon();
            }
        });
        environment.loop().every(FLUSH_INTERVAL, this::flushIfIdle);
        Gauge.builder("minitable.tablet.store.free.bytes", this, StoreKeeper::freeBytes)
                .description("Free space on the disk of the tablet store")
                .register(environment.meters());
        Gauge.builder(
                        "minitable.tablet.store.scrub.age.seconds",
                        () -> store.scrubAge().toSeconds())
                .description("For how long the present pass over the checksums of the store's files has run")
                .register(environment.meters());
        Gauge.builder("minitable.tablet.store.waiting.bytes", store::waitingBytes)
                .description("Applied edits that wait to be sorted into the store")
                .register(environment.meters());
        Gauge.builder("minitable.tablet.store.backlogged", this, keeper -> keeper.takesNewWork() ? 0 : 1)
                .description("1 while new writes are held for flushes and compactions")
                .register(environment.meters());
    }

    private void poll(Runnable onCorruption) {
        if (store.isCorrupt()) {
            onCorruption.run();
            damages.note();
            asked = true;
        }
        if (!asked && writable && health.backlog() == StoreHealth.Backlog.NONE && ++idlePolls % IDLE_POLLS != 0) {
            return;
        }
        asked = false;
        noteHealth(store.health());
        stopped = !store.acceptsWrites() && !store.isCorrupt();
        writable = !stopped && !damages.isResting() && health.backlog() != StoreHealth.Backlog.FULL;
    }

    private void checkProgress() {
        if (closed) {
            return;
        }
        boolean wasStuck = isStuck();
        hangs.check(flushes > 0 && !stopped, health.backlog() != StoreHealth.Backlog.NONE && !isDiskFull());
        unreadableChecks = store.isUnreadable() ? unreadableChecks + 1 : 0;
        unwritableChecks = writable ? 0 : unwritableChecks + 1;
        stoppedChecks = stopped && !isDiskFull() && !store.isUnreadable() ? stoppedChecks + 1 : 0;
        if (stoppedChecks > RESUME_CHECKS) {
            throw environment.halt("the disk filled up during a flush, and has room again", new RestartNeeded());
        }
        if (store.needsRestart()) {
            throw environment.halt("a read error stopped a flush or compaction, and has passed", new RestartNeeded());
        }
        if (isStuck() && !wasStuck) {
            LOG.warn("The store makes no progress, so this server gives up what it leads. It has {}", health.work());
        }
    }

    /** Whether the store hangs, has stopped, cannot read a file, or has long taken no entries. */
    public boolean isStuck() {
        return stopped
                || store.isUnreadable()
                || unwritableChecks > STUCK_CHECKS
                || !hungFor().isZero();
    }

    /** For how long the store's files have hung or have long been unreadable, or zero. */
    public Duration hungFor() {
        return unreadableChecks > UNREADABLE_CHECKS
                ? HangWatch.INTERVAL.multipliedBy(unreadableChecks)
                : hangs.hungFor();
    }

    /** Whether a read of some file has not returned for long. */
    public boolean readsHang() {
        return hangs.readsHang();
    }

    private void flushIfDue(Supplier<CompletableFuture<Void>> flush) {
        if (health.flushDue() && dueFlush.isDone() && canWrite()) {
            dueFlush = flush.get();
        }
    }

    private void noteHealth(StoreHealth now) {
        if (now.backlog() != StoreHealth.Backlog.NONE) {
            backloggedPolls++;
        } else {
            if (backloggedPolls >= NOTABLE_BACKLOG_POLLS) {
                LOG.warn(
                        "New writes were held for about {} ms, as the store had {}",
                        POLL.multipliedBy(backloggedPolls).toMillis(),
                        health.work());
            }
            backloggedPolls = 0;
        }
        health = now;
        drainedBytes = 0;
    }

    public BufferedStore store() {
        return store;
    }

    /** Whether a snapshot with this much of rows had better go on in files. Small ones would crowd level 0. */
    boolean isWorthFiles(long rowBytes) {
        return rowBytes >= settings.store().runBytes();
    }

    IncomingRows receiveInFiles(List<Span> spans, TransferPace pace, Runnable requireWanted) {
        return new IncomingRows(this, receiver, pace, spans, settings.store().writeBufferBytes(), requireWanted);
    }

    public RowLoader loader() {
        return loader;
    }

    /** Whether committed entries can be applied without blocking or failing. */
    boolean canWrite() {
        asked = true;
        return !closed
                && writable
                && !store.isCorrupt()
                && !store.isUnreadable()
                && store.backlog() != StoreHealth.Backlog.FULL;
    }

    boolean isOpen() {
        return !closed && !stopped && !store.isCorrupt();
    }

    boolean canFlush() {
        return isOpen() && hasRoomToFlush();
    }

    private boolean hasRoomToFlush() {
        return StoreHealth.hasRoomToFlush(health.bufferedBytes() + store.waitingBytes(), health.freeBytes());
    }

    /** Whether there is room for users' writes and for snapshots, beside what is already committed. */
    boolean takesNewWork() {
        // A full disk takes only deletes, which add little for compactions to do.
        return (isDiskFull() ? !awaitsChangeLog() : health.backlog() == StoreHealth.Backlog.NONE)
                && store.backlog() == StoreHealth.Backlog.NONE
                && canWrite();
    }

    /** A delete of a sampled row writes that row to the change log, and must not outrun the cuts that free it again. */
    private boolean awaitsChangeLog() {
        return health.freeBytes() < settings.reservedDiskBytes() / 2
                && health.changeBytes() > settings.reservedDiskBytes() / 4;
    }

    /**
     * Whether an entry that drains about so many bytes may be proposed or applied now. A drain writes far faster than clients can. So on a disk that is
     * nearly full it waits for a flush before its file would be too large to merge, and on a full one for the change log to be freed too.
     */
    boolean admitsDrain(long bytes) {
        asked = true;
        long reservedBytes = settings.reservedDiskBytes();
        long unflushedBytes = health.bufferedBytes() + store.waitingBytes() + drainedBytes;
        if (!hasRoomFor(unflushedBytes + reservedBytes) && unflushedBytes > reservedBytes / 8) {
            flushUnlessBusy();
            return false;
        }
        if (isDiskFull() && health.changeBytes() + unflushedBytes > reservedBytes / 4) {
            return false;
        }
        drainedBytes += bytes;
        return true;
    }

    CompletableFuture<Void> nextPoll() {
        return environment.loop().after(POLL);
    }

    boolean isBehind() {
        return health.behind();
    }

    /** Whether compactions are under way that have borrowed room, or will free some. */
    boolean isMakingRoom() {
        return janitor.isBusy();
    }

    public long freeBytes() {
        return health.freeBytes();
    }

    public long diskId() {
        return health.diskId();
    }

    /** What the store could grow to before writes are refused. It is at least 1. */
    public long capacityBytes() {
        return Math.max(
                1, LongMath.saturatedAdd(health.usedBytes(), health.freeBytes() - settings.reservedDiskBytes()));
    }

    /** The reserve is for flushes, compactions and deletions, which are what can make room again. */
    public boolean isDiskFull() {
        return health.freeBytes() < settings.reservedDiskBytes() || janitor.cannotCatchUp();
    }

    boolean hasRoomFor(long bytes) {
        return health.freeBytes() - bytes >= settings.reservedDiskBytes();
    }

    /** Completes once everything written so far is durable, however long the disk stays full. */
    public CompletableFuture<Void> flush() {
        flushedLately = true;
        // Flushes that fail one after another would keep RocksDB from resuming.
        if (stopped || !hasRoomToFlush()) {
            return flushLater();
        }
        flushes++;
        return flusher.run(store::flush).whenComplete((_, _) -> flushes--).exceptionallyCompose(failure -> {
            haltUnlessWatched("flushed", failure);
            return flushLater();
        });
    }

    void flushIfFull() {
        if (isDiskFull()) {
            flushUnlessBusy();
        }
    }

    private void flushUnlessBusy() {
        if (flushes == 0 && canFlush()) {
            flush();
        }
    }

    /** A full disk and a corrupt or unreadable file are dealt with by {@link #poll}. */
    void haltUnlessWatched(String work, @Nullable Throwable failure) {
        if (failure != null
                && !(MinitableException.from(failure).getCause() instanceof StoreException known
                        && known.kind() != StoreException.Kind.OTHER)) {
            throw environment.halt("the tablet store cannot be " + work, failure);
        }
    }

    /** A busy log asks for flushes by itself. On a quiet node they free memory and shorten the next start. */
    private void flushIfIdle() {
        if (!flushedLately && canWrite() && hasRoomToFlush()) {
            flush();
        }
        flushedLately = false;
    }

    private CompletableFuture<Void> flushLater() {
        CompletableFuture<Void> flushed = new CompletableFuture<>();
        environment.loop().schedule(FLUSH_RETRY, () -> flush().thenRun(() -> Futures.complete(flushed)));
        return flushed;
    }

    /** Frees the space of spans that were just deleted. */
    void reclaim(List<Span> spans) {
        spans.forEach(janitor::reclaim);
    }

    /** Frees what an earlier run had deleted in these spans, and had no time to free. */
    void reclaimLeftovers(List<Span> spans) {
        janitor.reclaimLarge(spans, NOTABLE_BYTES);
    }

    private void scrubLater() {
        environment
                .loop()
                .after(settings.scrubInterval())
                .thenCompose(_ -> scrubber.run(store::scrub))
                .whenComplete((_, failure) -> {
                    warn("Checking a file", failure);
                    scrubLater();
                });
    }

    void warn(String work, @Nullable Throwable failure) {
        if (failure != null && !closed) {
            LOG.warn("{} failed: {}", work, MinitableException.from(failure).getMessage());
        }
    }

    /** Stops writing, and flushes so that the next start has little to replay. */
    public CompletableFuture<Void> close() {
        closed = true;
        boolean fits = !stopped && hasRoomToFlush();
        return flusher.run(() -> {
            try (store) {
                if (fits) {
                    store.flush();
                }
            }
        });
    }
}
