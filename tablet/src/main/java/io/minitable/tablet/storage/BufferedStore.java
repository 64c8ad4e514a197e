package io.minitable.tablet.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers batches into runs of some thousand edits, and passes each on in the background, sorted, as one batch. A row in
 * random order costs a cache miss at each level of RocksDB's skip list, and another when it is flushed; in a sorted run
 * it costs a third of that. Of the progress and retry records that every entry rewrites, only the latest are passed on.
 *
 * <p>Runs are passed on whole and in order, so a crash still loses only a suffix of the batches. Whoever cannot go on
 * without a run passes it on itself, so nothing ever waits for the background to be scheduled.
 */
public final class BufferedStore implements Store {
    /** With more than this many runs' bytes waiting, the thread that writes has to help. */
    private static final int MAX_WAITING_RUNS = 3;

    /** Each snapshot ends a run early, so only this many small ones in a row show that the store is quiet. */
    private static final int QUIET_RUNS = 64;

    private static final int KEYS_WORTH_A_CURSOR = 32;

    /** Never added to. */
    private static final EditBuffer NO_EDITS = new EditBuffer();

    private final Store store;
    private final Executor background;
    private final long runBytes;
    private final HeldRows held = new HeldRows();

    /** Held while the store is written to. It is taken before this object's monitor, which guards the buffers. */
    private final Lock passing = new ReentrantLock();

    private final Deque<Run> waiting = new ArrayDeque<>();
    private EditBuffer gathering = new EditBuffer();
    private @Nullable EditBuffer spare;
    private int smallRuns;
    private long waitingBytes;
    private long lastRunNumber;
    private volatile long passedRunNumber;
    private boolean acceptedWrites = true;

    /** The spans of the files that wait in line, oldest first. */
    private final Deque<Span> awaitedFiles = new ArrayDeque<>();

    /** Edits that are closed to additions, and the snapshot or file that is due right after them. */
    private record Run(
            long number, EditBuffer edits, @Nullable Runnable sequel) {}

    /** A task that {@code background} is given may throw a {@link StoreException}; its run then stays in line. */
    public BufferedStore(Store store, Executor background, long runBytes) {
        this.store = store;
        this.background = background;
        this.runBytes = runBytes;
    }

    /** For the thread that writes. It waits for no disk if a {@link RowLoader} has loaded the row. */
    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        PackedEdits.Edit edit = space == Space.ROWS ? held.find(key) : null;
        return edit == null ? getUnheld(space, key) : edit.value();
    }

    private byte @Nullable [] getUnheld(Space space, byte[] key) {
        PackedEdits.Edit edit = findBuffered(space, key);
        return edit == null ? store.get(space, key) : edit.value();
    }

    /** Its gets may block. */
    StoreReader forAnyThread() {
        return new StoreReader() {
            @Override
            public byte @Nullable [] get(Space space, byte[] key) {
                return getUnheld(space, key);
            }

            @Override
            public List<byte @Nullable []> getAll(Space space, List<byte[]> keys) {
                return keys.size() < KEYS_WORTH_A_CURSOR
                        ? StoreReader.super.getAll(space, keys)
                        : getNeighbours(space, keys);
            }

            @Override
            public StoreCursor cursor(Span span) {
                return BufferedStore.this.cursor(span);
            }
        };
    }

    /** It looks for all of them in the buffers first. Those that are not there have been passed on before the cursor opens. */
    private List<byte @Nullable []> getNeighbours(Space space, List<byte[]> keys) {
        List<PackedEdits.@Nullable Edit> buffered = new ArrayList<>(keys.size());
        keys.forEach(key -> buffered.add(findBuffered(space, key)));
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        try (var passedOn = new NeighbourReader(store, space)) {
            for (PackedEdits.Edit edit : buffered) {
                values.add(edit == null ? passedOn.get(keys.get(values.size())) : edit.value());
            }
        }
        return values;
    }

    synchronized PackedEdits.@Nullable Edit findBuffered(Space space, byte[] key) {
        PackedEdits.Edit edit = gathering.find(space, key);
        for (var runs = waiting.descendingIterator(); edit == null && runs.hasNext(); ) {
            edit = runs.next().edits().find(space, key);
        }
        return edit;
    }

    /** A row as the store below has it. */
    byte @Nullable [] getPassedOn(byte[] key) {
        return store.get(Space.ROWS, key);
    }

    /** The same, if that reads no file. */
    Optional<Found> getPassedOnFromMemory(byte[] key) {
        return store.getFromMemory(Space.ROWS, key);
    }

    HeldRows held() {
        return held;
    }

    @Override
    public void write(Consumer<Batch> writer) {
        RecordedBatch batch = new RecordedBatch();
        writer.accept(batch);
        while (waitingBytes() > MAX_WAITING_RUNS * runBytes) {
            passOnUpTo(passedRunNumber + 1);
        }
        if (batch.deletesSpans()) {
            // Deleting a span searches its whole run.
            passOnSoon();
        }
        batch.replay(held);
        if (gather(batch) >= runBytes || batch.deletesSpans()) {
            passOnSoon();
        }
    }

    /** The file takes its place in the line of runs. Gets find its rows only after a {@link #drain}. */
    @Override
    public RowFile newRowFile(Span span) {
        RowFile file = store.newRowFile(span);
        return new RowFile() {
            @Override
            public void add(byte[] key, byte[] value) {
                file.add(key, value);
            }

            @Override
            public void seal() {
                file.seal();
            }

            @Override
            public void ingest() {
                held.forget(span);
                awaitFile(span);
                passOnInBackground(endRun(() -> {
                    file.ingest();
                    forgetOldestFile();
                }));
            }

            @Override
            public void discard() {
                file.discard();
            }
        };
    }

    private synchronized void awaitFile(Span span) {
        awaitedFiles.addLast(span);
    }

    private synchronized void forgetOldestFile() {
        awaitedFiles.removeFirst();
    }

    /** Whether a file that waits in line may bring this row, which no batch will then announce. */
    synchronized boolean awaitsFile(byte[] key) {
        return !awaitedFiles.isEmpty() && awaitedFiles.stream().anyMatch(span -> span.contains(Space.ROWS, key));
    }

    /** Writers that heed this never have to help. */
    public StoreHealth.Backlog backlog() {
        long runs = Math.ceilDiv(waitingBytes(), runBytes);
        if (runs > MAX_WAITING_RUNS) {
            return StoreHealth.Backlog.FULL;
        }
        return runs == MAX_WAITING_RUNS ? StoreHealth.Backlog.HIGH : StoreHealth.Backlog.NONE;
    }

    private synchronized long gather(RecordedBatch batch) {
        batch.replay(gathering);
        return gathering.bytes();
    }

    /** The bytes of the runs that the store has not been given yet. */
    public synchronized long waitingBytes() {
        return waitingBytes;
    }

    /** Ends the present run early. Until a run is passed on, {@link #approximateBytes} leaves it out. */
    public void passOnSoon() {
        passOnInBackground(endRun(null));
    }

    private void passOnInBackground(long runNumber) {
        if (passedRunNumber < runNumber) {
            background.execute(() -> passOnUpTo(runNumber));
        }
    }

    private synchronized long endRun(@Nullable Runnable sequel) {
        if (gathering.bytes() == 0 && sequel != null && smallRuns < QUIET_RUNS) {
            // Snapshots come in bursts, and each would take a buffer that has grown to its size.
            waiting.addLast(new Run(++lastRunNumber, NO_EDITS, sequel));
        } else if (gathering.bytes() > 0 || sequel != null) {
            waiting.addLast(new Run(++lastRunNumber, gathering, sequel));
            waitingBytes += gathering.bytes();
            gathering = spare == null ? new EditBuffer() : spare;
            spare = null;
        }
        return lastRunNumber;
    }

    /** Blocks until the store below has been given everything so far. */
    public void drain() {
        passOnUpTo(endRun(null));
    }

    private void passOnUpTo(long runNumber) {
        while (passedRunNumber < runNumber && oldestRun() != null) {
            whilePassing(() -> {
                Run run = oldestRun();
                if (run != null && run.number() <= runNumber) {
                    passOn(run);
                }
            });
        }
    }

    private synchronized @Nullable Run oldestRun() {
        return waiting.peekFirst();
    }

    private void passOn(Run run) {
        if (run.edits().bytes() > 0) {
            store.write(run.edits()::replayInKeyOrder);
        }
        if (run.sequel() != null) {
            run.sequel().run();
        }
        retireOldestRun();
    }

    /** A busy store uses the same two buffers in turn, and a quiet one lets them go. */
    private synchronized void retireOldestRun() {
        Run run = waiting.removeFirst();
        passedRunNumber = run.number();
        waitingBytes -= run.edits().bytes();
        smallRuns = run.edits().bytes() >= runBytes / 8 ? 0 : Math.min(QUIET_RUNS, smallRuns + 1);
        if (smallRuns < QUIET_RUNS && run.edits().bytes() > 0) {
            run.edits().clear();
            spare = spare != null && spare.capacity() > run.edits().capacity() ? spare : run.edits();
        }
    }

    private void whilePassing(Runnable work) {
        passing.lock();
        try {
            work.run();
        } finally {
            passing.unlock();
        }
    }

    @Override
    public StoreCursor cursor(Span span) {
        drain();
        return store.cursor(span);
    }

    @Override
    public synchronized StoreSnapshot snapshot() {
        long runNumber = lastRunNumber + 1;
        DeferredSnapshot snapshot = new DeferredSnapshot(() -> passOnUpTo(runNumber));
        passOnInBackground(endRun(() -> snapshot.take(store::snapshot)));
        return snapshot;
    }

    @Override
    public void flush() {
        drain();
        store.flush();
    }

    @Override
    public long approximateBytes(Span span) {
        return store.approximateBytes(span);
    }

    @Override
    public void reclaim(Span span) {
        drain();
        store.reclaim(span);
    }

    @Override
    public Compaction compact() {
        return store.compact();
    }

    @Override
    public long probe() {
        return store.probe();
    }

    @Override
    public void scrub() {
        store.scrub();
    }

    @Override
    public LockPages lockPages() {
        return store.lockPages();
    }

    @Override
    public Duration scrubAge() {
        return store.scrubAge();
    }

    @Override
    public StoreHealth health() {
        return store.health();
    }

    @Override
    public boolean isCorrupt() {
        return store.isCorrupt();
    }

    @Override
    public boolean isUnreadable() {
        return store.isUnreadable();
    }

    /** While a run is being passed on, the last answer stands, as a new one would have to wait for it. */
    @Override
    public boolean acceptsWrites() {
        if (passing.tryLock()) {
            try {
                acceptedWrites = store.acceptsWrites();
            } finally {
                passing.unlock();
            }
        }
        return acceptedWrites;
    }

    @Override
    public boolean needsRestart() {
        return store.needsRestart();
    }

    @Override
    public List<DamagedStore> openSetAside() {
        return store.openSetAside();
    }

    @Override
    public void reset() {
        held.deleteAll();
        whilePassing(() -> {
            forget();
            store.reset();
        });
    }

    @Override
    public void close() {
        whilePassing(() -> {
            forget();
            store.close();
        });
    }

    private synchronized void forget() {
        gathering = new EditBuffer();
        waiting.clear();
        awaitedFiles.clear();
        waitingBytes = 0;
        passedRunNumber = lastRunNumber;
    }
}
