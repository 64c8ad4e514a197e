package io.minitable.vector.derive;

import io.minitable.core.MinitableException;
import io.minitable.protocol.EngineVector;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Form;
import io.minitable.vector.block.StringBatch;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Unsupported;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What an expression gave for each of a list of inputs: a word, NULL or a failure. */
final class Outcomes {
    static final long NO_CODE = -1;

    private static final int BYTES_TO_TELL = 64 << 10;

    final long[] words;

    /** A bitmap of positions. The failures are among them. */
    final long[] nulls;

    final Map<Integer, MinitableException> failures = new HashMap<>();

    private final Carrier carrier;
    private final Dictionary strings;

    /** Short strings that repeat, such as the values of a JSON field, need neither the dictionary's hash nor its lock. */
    private final ShortKeys recentCodes;

    /** Once the dictionary is large, strings wait here for their codes, which are then found side by side and under one lock. */
    private @Nullable StringBatch pending;

    private int lastCode = -1;
    private IntConsumer growthListener = _ -> {};
    private int untoldBytes;
    private @Nullable ByteValues plain;
    private int[] plainRows = {};
    private long plainBytes;

    /** Strings are added to the dictionary. */
    Outcomes(int count, Carrier carrier, Dictionary strings) {
        this.words = Heap.longs(count);
        this.carrier = carrier;
        this.strings = strings;
        this.nulls = Bitmaps.none(count);
        this.recentCodes = new ShortKeys(carrier.form() == Form.BYTES ? count : 0);
    }

    /** Makes {@link #setString} keep each string at its position's row, with no code. */
    void keepPlain(ByteValues values, int[] rows) {
        plain = values;
        plainRows = rows;
    }

    boolean keepsPlain() {
        return plain != null;
    }

    /** The listener is told, now and then, of the bytes that {@link #setString} was given. */
    void onGrowth(IntConsumer listener) {
        growthListener = listener;
    }

    void setString(int position, byte[] source, int offset, int length) {
        if (plain != null) {
            plain.set(plainRows[position], source, offset, length);
            plainBytes += length;
            words[position] = NO_CODE;
        } else if (strings.isLarge()) {
            words[position] = NO_CODE;
            pending = pending == null ? new StringBatch() : pending;
            pending.add(position, source, offset, length);
            if (pending.isFull()) {
                codePending();
            }
        } else {
            words[position] = ShortKeys.takes(source, offset, length)
                    ? shortCode(source, offset, length)
                    : longCode(source, offset, length);
        }
        untoldBytes += length;
        if (untoldBytes >= BYTES_TO_TELL) {
            growthListener.accept(untoldBytes);
            untoldBytes = 0;
        }
    }

    /** Call it after the last {@link #setString}. */
    void codePending() {
        if (pending != null) {
            strings.addAll(pending, 0);
            pending.drainTo(words);
        }
    }

    private int shortCode(byte[] source, int offset, int length) {
        int code = recentCodes.find(source, offset, length, 0);
        if (code == ShortKeys.NONE) {
            code = strings.add(source, offset, length);
            recentCodes.putLast(code);
        }
        return code;
    }

    /** Texts in order of key often have the same part as the one before. */
    private int longCode(byte[] source, int offset, int length) {
        if (lastCode < 0 || !strings.has(lastCode, source, offset, length)) {
            lastCode = strings.add(source, offset, length);
        }
        return lastCode;
    }

    boolean isNull(int position) {
        return Bitmaps.get(nulls, position);
    }

    void setNull(int position) {
        Bitmaps.set(nulls, position);
    }

    /** Gives a position the word or the NULL of another. */
    void copy(int from, int to) {
        if (words[from] == NO_CODE) {
            codePending();
        }
        words[to] = words[from];
        nulls[to >>> 6] |= ((nulls[from >>> 6] >>> from) & 1) << to;
    }

    /** Gives the NULLs the word of some value, so that a loop over the words needs no test. Returns false if there is no value. */
    boolean fillNulls(int[] nullPositions) {
        int present = 0;
        while (present < nullPositions.length && nullPositions[present] == present) {
            present++;
        }
        for (int i = 0; present < words.length && i < nullPositions.length; i++) {
            words[nullPositions[i]] = words[present];
        }
        return present < words.length;
    }

    /** Takes those of some positions from others, which have the same dictionary. */
    void setAll(int[] positions, Outcomes theirs) {
        for (int i = 0; i < positions.length; i++) {
            words[positions[i]] = theirs.words[i];
            if (theirs.isNull(i)) {
                setNull(positions[i]);
            }
        }
        theirs.failures.forEach((i, failure) -> failures.put(positions[i], failure));
    }

    long stringBytes() {
        return strings.valueBytes() + plainBytes;
    }

    void fail(int position, MinitableException failure) {
        setNull(position);
        // Without its cause, since it may be cached.
        failures.put(position, new MinitableException(failure.state(), failure.getMessage(), failure.hint()));
    }

    /** Takes the engine's results for the inputs from position {@code from}. */
    void add(int from, int count, EngineVector results) {
        BitSet.valueOf(results.getNulls().asReadOnlyByteBuffer()).get(0, count).stream()
                .forEach(row -> setNull(from + row));
        ByteBuffer values = results.getValues().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        if (carrier.form() == Form.BYTES) {
            addStrings(from, count, values, results.getText().toByteArray());
            return;
        }
        int width = carrier.width();
        for (int position = from; position < from + count; position++) {
            words[position] = switch (width) {
                case 1 -> values.get();
                case 2 -> values.getShort();
                case 4 -> values.getInt();
                default -> values.getLong();
            };
            if (width == Carrier.WIDE_BYTES && values.getLong() != words[position] >> 63 && !isNull(position)) {
                throw new Unsupported("a numeric of many digits");
            }
        }
    }

    private void addStrings(int from, int count, ByteBuffer ends, byte[] text) {
        int start = 0;
        for (int position = from; position < from + count; position++) {
            int end = ends.getInt();
            if (!isNull(position)) {
                words[position] = codeOf(text, start, end - start);
            }
            start = end;
        }
    }

    private int codeOf(byte[] text, int offset, int length) {
        if (!carrier.isHex()) {
            return strings.add(text, offset, length);
        }
        byte[] cell = HexFormat.of().parseHex(new String(text, offset, length, StandardCharsets.US_ASCII));
        return strings.add(cell, 0, cell.length);
    }
}
