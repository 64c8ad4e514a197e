package io.minitable.tablet.storage.rocks;

import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A RocksDB iterator that reports a failed read instead of looking finished. Its monitor keeps it from being released
 * while in use. That also keeps the database open, without the lock that all the threads of a scan would contend for.
 */
final class RocksCursor implements StoreCursor {
    private final RocksDatabase database;
    private final RocksIterator iterator;
    private final Runnable release;

    /** Copying through this costs less than having native code make each array. */
    private final byte[] scratch = new byte[1024];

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
            synchronized (this) {
                opened.close();
            }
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
    public synchronized byte[] value() {
        return copy(open()::value);
    }

    @Override
    public synchronized void next() {
        open().next();
        moved();
    }

    @Override
    public synchronized void seek(byte[] target) {
        open().seek(target);
        moved();
    }

    /** The reader fills an array as far as it can, and returns the whole length. */
    private byte[] copy(ToIntFunction<byte[]> reader) {
        int length = reader.applyAsInt(scratch);
        byte[] bytes = Arrays.copyOf(scratch, length);
        if (length > scratch.length) {
            int _ = reader.applyAsInt(bytes);
        }
        return bytes;
    }

    private RocksIterator open() {
        if (isClosed()) {
            throw new StoreException(StoreException.Kind.CLOSED, "the cursor was closed", null);
        }
        return iterator;
    }

    private void moved() {
        key = iterator.isValid() ? copy(iterator::key) : null;
        if (key == null) {
            try {
                iterator.status();
            } catch (RocksDBException e) {
                throw database.translate(e);
            }
        }
    }

    boolean isClosed() {
        return !iterator.isOwningHandle();
    }

    @Override
    public void close() {
        release.run();
    }
}
