package io.minitable.tablet.storage.rocks;

import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A RocksDB iterator that reports a failed read instead of looking finished. */
final class RocksCursor implements StoreCursor {
    private final RocksDatabase database;
    private final RocksIterator iterator;
    private final Runnable release;
    private byte @Nullable [] key;

    private RocksCursor(RocksDatabase database, RocksDB rocks, @Nullable Snapshot snapshot, Span span) {
        this.database = database;
        Slice end = new Slice(span.end());
        // A long scan would otherwise push the indexes and filters out of the cache.
        ReadOptions options = new ReadOptions()
                .setSnapshot(snapshot)
                .setIterateUpperBound(end)
                .setFillCache(false);
        RocksIterator opened = rocks.newIterator(database.family(span.space()), options);
        iterator = opened;
        release = database.releaseOnce(_ -> {
            opened.close();
            options.close();
            end.close();
        });
    }

    static RocksCursor open(RocksDatabase database, @Nullable Snapshot snapshot, Span span) {
        RocksCursor cursor = database.call(rocks -> new RocksCursor(database, rocks, snapshot, span));
        try {
            cursor.seek(span.start());
            return cursor;
        } catch (StoreException e) {
            cursor.close();
            throw e;
        }
    }

    @Override
    public boolean valid() {
        return key != null;
    }

    @Override
    public byte[] key() {
        return Objects.requireNonNull(key);
    }

    @Override
    public byte[] value() {
        return database.call(_ -> open().value());
    }

    @Override
    public void next() {
        database.run(_ -> {
            open().next();
            moved();
        });
    }

    @Override
    public void seek(byte[] target) {
        database.run(_ -> {
            open().seek(target);
            moved();
        });
    }

    private RocksIterator open() {
        if (!iterator.isOwningHandle()) {
            throw new StoreException(StoreException.Kind.CLOSED, "the cursor was closed", null);
        }
        return iterator;
    }

    private void moved() throws RocksDBException {
        key = iterator.isValid() ? iterator.key() : null;
        if (key == null) {
            iterator.status();
        }
    }

    @Override
    public void close() {
        release.run();
    }
}
