package io.minitable.gateway.write;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.gateway.statement.HeldBlock;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.HeldRows;
import io.minitable.gateway.statement.Locks;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.HeldLog.Entry;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.rewrite.KeyRanges;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.tree.Table.Stored;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Stands in for a table's tablets while a transaction is open, so that its statements run as they would on those, and give the same
 * counts and errors. A key is locked, and its version read, before a change to it is judged. So the verdict stands until the commit.
 */
final class SpooledRows implements HeldRows {
    /** How many rows that are read by their keys are on the heap before they are counted. */
    private static final int POINTS_AT_ONCE = 64;

    private final Locks locks;
    private final Stored table;
    private final boolean hasRivals;
    private final HeldLog log;
    private final ReadSize readSize = new ReadSize(64, Spool.BATCH_ROWS);

    /** The position of the first entry that has a net change. */
    private long firstWrite = Long.MAX_VALUE;

    private SpooledRows(StatementContext context, Stored table) {
        this.locks = context.held().locks();
        this.table = table;
        this.hasRivals = !isNew() && !TemporaryName.is(table.name());
        this.log = new HeldLog(
                context.session().quota().spool(), context.services().memory());
    }

    /** Where the session's transaction holds its writes to the table. */
    static SpooledRows of(StatementContext context, Table source) {
        var table = new Stored(source.name(), source.id(), source.schema());
        return of(context.held().open(table, () -> new SpooledRows(context, table)));
    }

    static SpooledRows of(HeldBlock.Written written) {
        return (SpooledRows) written.rows();
    }

    /** Whether the transaction has made the table, which then has no stored rows. */
    private boolean isNew() {
        return HeldDefinitions.isHeld(table.id());
    }

    boolean isLocked(Key key) {
        return isNew() || log.has(key);
    }

    /** Locks the changes' keys, and notes their versions. Of the new rows of a table without a key, one stands for all. */
    void lock(StatementContext context, Supplier<Batches> changes) {
        if (isNew()) {
            return;
        }
        Table source = context.source(table);
        try (Spool wanted = keysOf(context, changes.get())) {
            if (hasRivals) {
                locks.lockRows(
                        context, source, taker -> wanted.reader().forEach(batch -> taker.accept(stillUnlocked(batch))));
                context.requireUnchanged(table);
            }
            wanted.reader()
                    .forEach(batch -> readSize.readAll(context, source, stillUnlocked(batch), (keys, rows) -> {
                        for (int i = 0; i < keys.size(); i++) {
                            log.append(new Entry(keys.get(i), NetChanges.versionOf(rows.get(i)), null));
                        }
                    }));
        }
    }

    /** Apart from their rows, so that a wait for their locks holds no memory that the rival's commit needs. */
    private Spool keysOf(StatementContext context, Batches changes) {
        var hasLock = new AtomicBoolean(log.length() > 0);
        Spool keys = Spool.of(context);
        try (Claim claim = context.services().memory().claim(Use.CHANGES)) {
            context.cancellation().obtain(claim, changes.heapBytes(1));
            changes.forEach(batch -> batch.stream()
                    .filter(change -> !hasLock.getAndSet(true) || !hasFreshKey(change))
                    .forEach(change -> keys.add(Change.check(change.key()))));
            return keys;
        } catch (RuntimeException failure) {
            keys.close();
            throw failure;
        }
    }

    private List<Key> stillUnlocked(List<Change> batch) {
        return batch.stream()
                .map(Change::key)
                .filter(key -> !log.has(key))
                .distinct()
                .toList();
    }

    private boolean hasFreshKey(Change change) {
        return change.write().kind() == Mutation.Kind.PUT && table.schema().hasHiddenKey();
    }

    /**
     * Locks only the keys whose stored rows pass the test, as PostgreSQL locks no row that a statement leaves alone. Returns whether it
     * has both locked some and left others, which may then have changed while it waited.
     */
    boolean lockWhere(StatementContext context, Batches changes, BiPredicate<Change, Optional<Row>> test) {
        var isAnyLeft = new AtomicBoolean();
        try (Spool passed = Spool.of(context)) {
            changes.forEach(batch -> {
                List<Change> unlocked =
                        batch.stream().filter(change -> !isLocked(change.key())).toList();
                Iterator<Change> next = unlocked.iterator();
                readSize.readAll(context, context.source(table), Lists.transform(unlocked, Change::key), (_, rows) -> {
                    for (Optional<Row> row : rows) {
                        Change change = next.next();
                        if (test.test(change, row)) {
                            passed.add(Change.check(change.key()));
                        } else {
                            isAnyLeft.set(true);
                        }
                    }
                });
            });
            if (!passed.isEmpty()) {
                lock(context, passed::reader);
            }
            if (isAnyLeft.get()) {
                locks.noteRead();
            }
            return isAnyLeft.get() && !passed.isEmpty();
        }
    }

    /** Holds the change, if it applies to the row that its key has now. One that needs a lock, and has none, does not. */
    boolean add(Change change) {
        Optional<Entry> last = log.last(change.key());
        long version = last.map(Entry::version).orElse(isNew() ? 0 : Entry.UNLOCKED);
        Optional<Change> earlier = last.map(Entry::net).map(Change::of);
        boolean applies = earlier.map(net -> NetChanges.follows(net, change))
                .orElseGet(
                        () -> version == Entry.UNLOCKED ? hasFreshKey(change) : Premise.holds(change.write(), version));
        if (applies) {
            Change net = earlier.map(first -> NetChanges.join(first, change, table.schema()))
                    .orElseGet(() -> change.isPatch() ? NetChanges.pinned(change, version) : change);
            long position = log.length();
            log.append(new Entry(change.key(), version, net.write()));
            firstWrite = Math.min(firstWrite, position);
        }
        return applies;
    }

    /** The row that the transaction sees at a key, given the stored one. */
    Optional<Row> see(Key key, Optional<Row> stored) {
        Optional<Entry> last = log.last(key);
        Optional<Change> net = last.map(Entry::net).map(Change::of);
        if (net.filter(Change::isPatch).isPresent() && last.orElseThrow().version() != NetChanges.versionOf(stored)) {
            throw locks.lost();
        }
        return net.map(change -> NetChanges.rowAfter(change, stored, table.schema()))
                .orElse(stored);
    }

    @Override
    public boolean retake(StatementContext context) {
        if (!hasRivals) {
            return true;
        }
        Table source = context.services()
                .client()
                .table(context.services().cluster().catalog().table(table.id()).orElseThrow(locks::lost));
        Batches locked = log.latest(entry -> Optional.of(entry)
                .filter(_ -> entry.version() != Entry.UNLOCKED)
                .map(_ -> new Write(Mutation.Kind.CHECK, entry.key(), ByteString.EMPTY, entry.version())));
        var isSame = new AtomicBoolean(true);
        for (List<Change> batch = locked.takeBatch(); !batch.isEmpty() && isSame.get(); batch = locked.takeBatch()) {
            List<Key> keys = Lists.transform(batch, Change::key);
            if (!locks.tryLockRows(context, source, keys)) {
                return false;
            }
            Iterator<Change> checks = batch.iterator();
            readSize.readAll(context, source, keys, (_, rows) -> {
                for (Optional<Row> row : rows) {
                    isSame.compareAndSet(true, Premise.holds(checks.next().write(), NetChanges.versionOf(row)));
                }
            });
        }
        return isSame.get();
    }

    @Override
    public boolean hasAny(KeySelection keys) {
        return keys.isPoints()
                ? keys.keys().stream().anyMatch(this::has)
                : !netsAmong(keys).takeBatch().isEmpty();
    }

    private Batches netsAmong(KeySelection keys) {
        return log.latest(
                entry -> Optional.ofNullable(entry.net()).filter(net -> KeyRanges.contains(keys.ranges(), net.key())));
    }

    @Override
    public void read(StatementContext context, KeySelection keys, BiConsumer<Key, Optional<Row>> reader) {
        if (keys.isPoints()) {
            for (List<Key> some : Lists.partition(keys.keys(), POINTS_AT_ONCE)) {
                read(
                        context,
                        some.stream()
                                .flatMap(key -> log.last(key).map(Entry::net).map(Change::of).stream())
                                .toList(),
                        reader);
            }
            return;
        }
        netsAmong(keys).forEach(batch -> {
            context.cancellation().check();
            read(context, batch, reader);
        });
    }

    /** Only a patch needs its stored row. */
    private void read(StatementContext context, List<Change> nets, BiConsumer<Key, Optional<Row>> reader) {
        List<Key> patched = new ArrayList<>();
        for (Change net : nets) {
            if (net.isPatch()) {
                patched.add(net.key());
            } else {
                reader.accept(net.key(), NetChanges.rowAfter(net, Optional.empty(), table.schema()));
            }
        }
        readSize.readAll(context, context.source(table), patched, (keys, rows) -> {
            for (int i = 0; i < keys.size(); i++) {
                reader.accept(keys.get(i), see(keys.get(i), rows.get(i)));
            }
        });
    }

    /** The changes to commit. A row that was inserted and deleted again needs only its lock. */
    Batches nets() {
        return log.latest(entry -> Optional.ofNullable(entry.net()).filter(net -> net.kind() != Mutation.Kind.CHECK));
    }

    @Override
    public boolean has(Key key) {
        return hasWrites() && log.last(key).map(Entry::net).isPresent();
    }

    @Override
    public boolean hasWrites() {
        return firstWrite < log.length();
    }

    @Override
    public long sizeBytes() {
        return log.length();
    }

    @Override
    public void rollBackTo(long sizeBytes) {
        log.truncate(sizeBytes);
        firstWrite = hasWrites() ? firstWrite : Long.MAX_VALUE;
    }

    @Override
    public void close() {
        log.close();
    }
}
