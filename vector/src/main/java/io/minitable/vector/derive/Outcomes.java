package io.minitable.vector.derive;

import io.minitable.core.MinitableException;
import io.minitable.protocol.EngineVector;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Form;
import io.minitable.vector.scan.Unsupported;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.IntConsumer;

/** What an expression gave for each of a list of inputs: a word, NULL or a failure. */
final class Outcomes {
    private static final int BYTES_TO_TELL = 64 << 10;

    final long[] words;

    /** The failures are among them. */
    final BitSet nulls = new BitSet();

    final Map<Integer, MinitableException> failures = new HashMap<>();

    private final Carrier carrier;
    private final Dictionary strings;
    private final RecentStrings recent;
    private IntConsumer growthListener = _ -> {};
    private int untoldBytes;

    /** Strings are added to the dictionary. */
    Outcomes(int count, Carrier carrier, Dictionary strings) {
        this.words = new long[count];
        this.carrier = carrier;
        this.strings = strings;
        this.recent = new RecentStrings(strings, carrier.form() == Form.BYTES ? count : 0);
    }

    /** The listener is told, now and then, of the bytes that {@link #setString} was given. */
    void onGrowth(IntConsumer listener) {
        growthListener = listener;
    }

    void setString(int position, byte[] source, int offset, int length) {
        words[position] = recent.codeOf(source, offset, length);
        untoldBytes += length;
        if (untoldBytes >= BYTES_TO_TELL) {
            growthListener.accept(untoldBytes);
            untoldBytes = 0;
        }
    }

    /** Takes those of some positions from others, which have the same dictionary. */
    void setAll(int[] positions, Outcomes theirs) {
        for (int i = 0; i < positions.length; i++) {
            words[positions[i]] = theirs.words[i];
            nulls.set(positions[i], theirs.nulls.get(i));
        }
        theirs.failures.forEach((i, failure) -> failures.put(positions[i], failure));
    }

    int stringBytes() {
        return strings.valueBytes();
    }

    void fail(int position, MinitableException failure) {
        nulls.set(position);
        // Without its cause, since it may be cached.
        failures.put(position, new MinitableException(failure.state(), failure.getMessage(), failure.hint()));
    }

    /** Takes the engine's results for the inputs from position {@code from}. */
    void add(int from, int count, EngineVector results) {
        BitSet.valueOf(results.getNulls().asReadOnlyByteBuffer()).stream().forEach(row -> nulls.set(from + row));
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
            if (width == Carrier.WIDE_BYTES && values.getLong() != words[position] >> 63 && !nulls.get(position)) {
                throw new Unsupported("a numeric of many digits");
            }
        }
    }

    private void addStrings(int from, int count, ByteBuffer ends, byte[] text) {
        int start = 0;
        for (int position = from; position < from + count; position++) {
            int end = ends.getInt();
            if (!nulls.get(position)) {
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
