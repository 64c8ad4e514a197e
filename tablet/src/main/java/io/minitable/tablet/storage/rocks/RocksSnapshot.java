package io.minitable.tablet.storage.rocks;

import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot. Any thread may open a cursor of its own. */
final class RocksSnapshot implements StoreSnapshot {
    private final RocksDatabase database;
    private final Snapshot snapshot;
    private final Runnable release;
    private final List<RocksCursor> cursors = new ArrayList<>();
    private volatile boolean closed;

    RocksSnapshot(RocksDatabase database, RocksDB rocks) {
        this.database = database;
        Snapshot taken = rocks.getSnapshot();
        snapshot = taken;
        release = database.releaseOnce(open -> open.releaseSnapshot(taken));
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        requireOpen();
        return database.call(rocks -> {
            try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
                return rocks.get(database.family(space), options, key);
            }
        });
    }

    @Override
    public synchronized StoreCursor cursor(Span span) {
        requireOpen();
        // A pinned snapshot may be read any number of times.
        cursors.removeIf(RocksCursor::isClosed);
        RocksCursor cursor = RocksCursor.open(database, snapshot, span);
        cursors.add(cursor);
        return cursor;
    }

    private void requireOpen() {
        if (closed) {
            throw new StoreException(StoreException.Kind.CLOSED, "the snapshot was closed", null);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        cursors.forEach(StoreCursor::close);
        release.run();
    }
}
