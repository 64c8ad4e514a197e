package io.minitable.tablet.state;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreReader;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Reads all that can be read of a table in a damaged store. */
final class ReadableRows {
    /** How much longer than the last good key the keys are among which the end of a hole is sought. */
    private static final int EXTRA_BYTES = 32;

    private ReadableRows() {}

    /** Returns the number of holes. The rows come in no useful order. */
    static int scan(DamagedStore store, long tableId, KeyRange keys, Consumer<StoredRow> reader) {
        int holes = 0;
        for (Span span : Rows.spans(tableId, keys, HashBand.ALL)) {
            byte[] from = span.start();
            while (Arrays.compareUnsigned(from, span.end()) < 0) {
                try (StoreCursor entries = store.cursor(new Span(span.space(), from, span.end()))) {
                    for (; entries.valid(); entries.next()) {
                        reader.accept(Rows.decode(Rows.keyOf(entries.key()), entries.value()));
                        from = Arrays.copyOf(entries.key(), entries.key().length + 1);
                    }
                    from = span.end();
                } catch (StoreException damage) {
                    holes++;
                    Span hole =
                            new Span(span.space(), from, endOfHole(store, new Span(span.space(), from, span.end())));
                    readSingly(store, hole, reader);
                    from = hole.end();
                }
            }
        }
        return holes;
    }

    /** A hole in one file stops a cursor in all, but the later rows of these keys are in others. */
    private static void readSingly(DamagedStore store, Span hole, Consumer<StoredRow> reader) {
        NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        store.listKeys(hole, keys::add);
        for (byte[] key : keys) {
            storedAt(store, key).ifPresent(stored -> reader.accept(Rows.decode(Rows.keyOf(key), stored)));
        }
    }

    private static Optional<byte[]> storedAt(StoreReader store, byte[] key) {
        try {
            return Optional.ofNullable(store.get(Space.ROWS, key));
        } catch (StoreException damage) {
            return Optional.empty();
        }
    }

    /** The damage hides which key comes next, so keys are taken as numbers, and tried in steps that double and then halve. */
    private static byte[] endOfHole(StoreReader store, Span rest) {
        int width = rest.start().length + EXTRA_BYTES;
        BigInteger bad = new BigInteger(1, Arrays.copyOf(rest.start(), width));
        BigInteger good = new BigInteger(1, Arrays.copyOf(rest.end(), width));
        BigInteger step = BigInteger.ONE;
        while (good.subtract(bad).compareTo(BigInteger.ONE) > 0) {
            BigInteger probe = bad.add(step.min(good.subtract(bad).shiftRight(1)));
            if (canSeek(store, new Span(rest.space(), key(probe, width), rest.end()))) {
                good = probe;
            } else {
                bad = probe;
                step = step.shiftLeft(1);
            }
        }
        return key(good, width);
    }

    private static byte[] key(BigInteger number, int width) {
        byte[] bytes = number.setBit(Byte.SIZE * width).toByteArray();
        return Arrays.copyOfRange(bytes, bytes.length - width, bytes.length);
    }

    private static boolean canSeek(StoreReader store, Span span) {
        try {
            store.cursor(span).close();
            return true;
        } catch (StoreException damage) {
            return false;
        }
    }
}
