package io.minitable.tablet.state;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.ChangeRecord;
import io.minitable.protocol.TabletRecord;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.ForwardingCursor;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreReader;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * How captured changes lie in the store: under their table, a short period of time, their key and their timestamp.
 *
 * <p>With the period before the key, the oldest changes are dropped as one span. With the key before the exact time, a
 * key range is read with one seek a period, and the log splits with its tablet without being copied. The order in which
 * changes are written does not matter. A commit may even be drained into a period that was dropped, and goes with the next cut.
 */
public final class ChangeLog {
    /** A period is 2^16 microseconds, about 66 ms. */
    private static final int PERIOD_BITS = 16;

    private static final int PREFIX_BYTES = 2 * Long.BYTES;

    private ChangeLog() {}

    /** The start of the period that holds the timestamp. The log can be cut only at such a point. */
    public static long periodStart(long timestamp) {
        return timestamp >>> PERIOD_BITS << PERIOD_BITS;
    }

    /** A table's changes from the period of {@code timestamp} on. */
    public static Span since(long tableId, long timestamp) {
        return new Span(Space.CHANGES, position(tableId, timestamp, Key.EMPTY), position(tableId, -1L, Key.EMPTY));
    }

    /** A table's changes before the period of {@code timestamp}. */
    public static Span before(long tableId, long timestamp) {
        return new Span(Space.CHANGES, position(tableId, 0, Key.EMPTY), position(tableId, timestamp, Key.EMPTY));
    }

    /** The end of the last period before that of {@code timestamp} in which the table has a change, or 0. */
    public static long endBefore(StoreReader reader, long tableId, long timestamp) {
        try (StoreCursor cursor = reader.cursor(before(tableId, timestamp))) {
            long reached = 0;
            long unreached = cursor.valid() ? timestamp >>> PERIOD_BITS : 0;
            while (unreached - reached > 1) {
                long middle = (reached + unreached) / 2;
                cursor.seek(position(tableId, middle << PERIOD_BITS, Key.EMPTY));
                if (cursor.valid()) {
                    reached = middle;
                } else {
                    unreached = middle;
                }
            }
            return unreached << PERIOD_BITS;
        }
    }

    static void write(Batch batch, TabletRecord tablet, Change change) {
        ChangeRecord.Builder record =
                ChangeRecord.newBuilder().setHash(change.hash()).setHistory(history(tablet, change.key()));
        if (change.before() != null) {
            record.setBefore(UnsafeByteOperations.unsafeWrap(change.before().value()))
                    .setBeforeTimestamp(change.before().commitTimestamp());
        }
        if (change.after() != null) {
            record.setAfter(UnsafeByteOperations.unsafeWrap(change.after().value()));
        }
        byte[] position = position(tablet.getTableId(), change.timestamp(), change.key());
        byte[] storeKey = ByteBuffer.allocate(position.length + Long.BYTES)
                .put(position)
                .putLong(change.timestamp())
                .array();
        batch.put(Space.CHANGES, storeKey, record.build().toByteArray());
    }

    static Changes read(StoreReader reader, TabletRecord tablet, ChangeCollector collector) {
        try (Walk walk = new Walk(reader, tablet.getTableId(), collector.keys(), collector.from())) {
            for (; walk.valid() && periodStart(walk.timestamp()) <= collector.to(); walk.next()) {
                Key key = walk.rowKey();
                if (collector.endsBefore(key)) {
                    break;
                }
                if (collector.wants(walk.timestamp())) {
                    ChangeRecord record = Formats.parse(ChangeRecord.parser(), walk.value());
                    if (record.getHistory() == history(tablet, key)) {
                        collector.offer(decode(key, walk.timestamp(), record));
                    }
                }
            }
        }
        return collector.finish();
    }

    /** The number that marks a key's records as this tablet's. Absorbed keys keep theirs, so their records stay valid. */
    private static long history(TabletRecord tablet, Key key) {
        for (int i = 0; i < tablet.getHistoriesCount(); i++) {
            if (Messages.range(tablet.getHistories(i).getKeys()).contains(key)) {
                return tablet.getHistories(i).getHistory();
            }
        }
        return tablet.getHistory();
    }

    static void putHistories(TabletRecord tablet, KeyRangeMap<Long> histories) {
        KeyRange keys = Messages.range(tablet.getKeys());
        histories.put(keys, tablet.getHistory());
        tablet.getHistoriesList()
                .forEach(absorbed -> Messages.range(absorbed.getKeys())
                        .intersection(keys)
                        .ifPresent(part -> histories.put(part, absorbed.getHistory())));
    }

    private static Change decode(Key key, long timestamp, ChangeRecord record) {
        return new Change(
                key,
                record.getHash(),
                timestamp,
                record.hasBefore()
                        ? new StoredRow(
                                key,
                                record.getBeforeTimestamp(),
                                record.getBefore().toByteArray())
                        : null,
                record.hasAfter()
                        ? new StoredRow(key, timestamp, record.getAfter().toByteArray())
                        : null);
    }

    private static byte[] position(long tableId, long timestamp, Key key) {
        return ByteBuffer.allocate(PREFIX_BYTES + key.bytes().length)
                .putLong(tableId)
                .putLong(periodStart(timestamp))
                .put(key.bytes())
                .array();
    }

    /** The stored changes of one key range, period by period. */
    static final class Walk extends ForwardingCursor {
        private final StoreCursor cursor;
        private final long tableId;
        private final KeyRange keys;

        Walk(StoreReader reader, long tableId, KeyRange keys, long from) {
            this.cursor = reader.cursor(since(tableId, from));
            this.tableId = tableId;
            this.keys = keys;
            skipOtherKeys();
        }

        private void skipOtherKeys() {
            while (cursor.valid() && !keys.contains(rowKey())) {
                boolean pastKeys = rowKey().compareTo(keys.start()) >= 0;
                byte[] target = position(tableId, timestamp() + (pastKeys ? 1L << PERIOD_BITS : 0), keys.start());
                // A key below the start can sort above it once its timestamp is appended.
                if (Arrays.compareUnsigned(target, cursor.key()) > 0) {
                    cursor.seek(target);
                } else {
                    cursor.next();
                }
            }
        }

        Key rowKey() {
            return Key.wrap(Arrays.copyOfRange(key(), PREFIX_BYTES, key().length - Long.BYTES));
        }

        long timestamp() {
            return ByteBuffer.wrap(key()).getLong(key().length - Long.BYTES);
        }

        @Override
        protected StoreCursor delegate() {
            return cursor;
        }

        @Override
        public void next() {
            cursor.next();
            skipOtherKeys();
        }

        @Override
        public void seek(byte[] key) {
            cursor.seek(key);
            skipOtherKeys();
        }
    }
}
