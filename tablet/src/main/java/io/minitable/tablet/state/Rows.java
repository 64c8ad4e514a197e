package io.minitable.tablet.state;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How rows lie in the store: under their table, their stratum and their key, with the commit timestamp in front of the
 * value. A stratum is a coarse bucket of the hash, so reading a small sample touches little else.
 */
public final class Rows {
    /** The lowest 1/64 of the hashes, the rest of the lowest 1/8, and all others. */
    static final List<HashBand> STRATA =
            List.of(HashBand.upTo(-1L >>> 6), new HashBand(1L << 58, -1L >>> 3), new HashBand(1L << 61, -1L));

    /** The smallest stratum: an even sample of any tablet that is cheap to read. */
    public static final HashBand SMALLEST_STRATUM = STRATA.getFirst();

    /** How many of a tablet's rows each row of the smallest stratum stands for. */
    public static final long ROWS_FOR_ONE_IN_SMALLEST = 64;

    private static final int PREFIX_BYTES = Long.BYTES + 1;

    private Rows() {}

    /** The spans that hold the band's rows of these keys, and others of the same strata. */
    public static List<Span> spans(long tableId, KeyRange keys, HashBand band) {
        if (!band.by().isRows()) {
            throw new IllegalArgumentException("no stratum holds the band " + band);
        }
        List<Span> spans = new ArrayList<>();
        for (int stratum = 0; stratum < STRATA.size(); stratum++) {
            if (STRATA.get(stratum).overlaps(band)) {
                spans.add(span(tableId, stratum, keys));
            }
        }
        return spans;
    }

    static Span span(long tableId, int stratum, KeyRange keys) {
        byte[] end = storeKey(tableId, keys.hasEnd() ? stratum : stratum + 1, keys.end());
        return new Span(Space.ROWS, storeKey(tableId, stratum, keys.start()), end);
    }

    /** The row's key in the store. */
    public static byte[] locate(long tableId, Key key, long hash) {
        return storeKey(tableId, stratum(hash), key);
    }

    static @Nullable StoredRow get(StoreReader reader, long tableId, Key key, long hash) {
        byte[] stored = reader.get(Space.ROWS, locate(tableId, key, hash));
        return stored == null ? null : decode(key, stored);
    }

    static void write(Batch batch, long tableId, Change change) {
        byte[] storeKey = locate(tableId, change.key(), change.hash());
        StoredRow row = change.after();
        if (row == null) {
            batch.delete(Space.ROWS, storeKey);
        } else {
            ByteBuffer stored = ByteBuffer.allocate(Long.BYTES + row.value().length);
            batch.put(
                    Space.ROWS,
                    storeKey,
                    stored.putLong(row.commitTimestamp()).put(row.value()).array());
        }
    }

    static Key keyOf(byte[] storeKey) {
        return Key.wrap(Arrays.copyOfRange(storeKey, PREFIX_BYTES, storeKey.length));
    }

    static int compareKeys(byte[] storeKey, byte[] other) {
        return Arrays.compareUnsigned(storeKey, PREFIX_BYTES, storeKey.length, other, PREFIX_BYTES, other.length);
    }

    static StoredRow decode(Key key, byte[] stored) {
        return new StoredRow(
                key, ByteBuffer.wrap(stored).getLong(), Arrays.copyOfRange(stored, Long.BYTES, stored.length));
    }

    private static int stratum(long hash) {
        int stratum = 0;
        while (!STRATA.get(stratum).contains(hash)) {
            stratum++;
        }
        return stratum;
    }

    static int stratumOf(byte[] storeKey) {
        return storeKey[Long.BYTES];
    }

    static byte[] storeKey(long tableId, int stratum, Key key) {
        return ByteBuffer.allocate(PREFIX_BYTES + key.bytes().length)
                .putLong(tableId)
                .put((byte) stratum)
                .put(key.bytes())
                .array();
    }
}
