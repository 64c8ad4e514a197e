package io.minitable.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;

/**
 * The stored form of keys. Each column is a tag and then its {@link Cells cell}, changed so that bytes sort as values
 * do: integers have their sign bit flipped, and strings end in 00, with 00 inside them written as 00 FF.
 */
final class KeyEncoding {
    static final byte TEXT = 1;
    static final byte BYTES = 2;
    private static final byte INTEGER = 3;
    private static final byte BOOLEAN = 4;
    private static final byte UUID_TAG = 5;
    private static final byte ESCAPE = (byte) 0xFF;
    private static final byte SIGN_BIT = (byte) 0x80;
    private static final Hasher64 XXH3 = Hashing.xxh3_64();

    private KeyEncoding() {}

    static byte[] encode(List<?> values) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(96);
        for (Object value : values) {
            byte tag = tagOf(value.getClass());
            byte[] cell = Cells.encodeForKey(value);
            out.write(tag);
            if (tag == TEXT || tag == BYTES) {
                writeString(cell, out);
            } else {
                cell[0] ^= tag == INTEGER ? SIGN_BIT : (byte) 0;
                out.writeBytes(cell);
            }
        }
        return out.toByteArray();
    }

    static byte tagOf(Class<?> type) {
        if (type == String.class) {
            return TEXT;
        }
        if (type == byte[].class) {
            return BYTES;
        }
        if (type == Boolean.class) {
            return BOOLEAN;
        }
        return type == UUID.class ? UUID_TAG : INTEGER;
    }

    private static void writeString(byte[] cell, ByteArrayOutputStream out) {
        int from = 0;
        for (int i = 0; i < cell.length; i++) {
            if (cell[i] == 0) {
                out.write(cell, from, i + 1 - from);
                out.write(ESCAPE);
                from = i + 1;
            }
        }
        out.write(cell, from, cell.length - from);
        out.write(0);
    }

    static List<Object> decode(byte[] key, List<ColumnType> types) {
        List<Object> values = new ArrayList<>(types.size());
        for (Reader reader = new Reader(key); reader.hasNext(); ) {
            values.add(Cells.decodeFromKey(types.get(values.size()), reader.next()));
        }
        return values;
    }

    static long hash(byte[] key) {
        if (isOnePlainText(key)) {
            return XXH3.hashBytesToLong(key, 1, key.length - 2);
        }
        Reader reader = new Reader(key);
        byte[] cell = reader.next();
        if (!reader.hasNext()) {
            return XXH3.hashBytesToLong(cell);
        }
        // A column takes at least two bytes of the key, and at most three more with its length.
        ByteBuffer framed = ByteBuffer.allocate(key.length * 3);
        framed.putInt(cell.length).put(cell);
        while (reader.hasNext()) {
            cell = reader.next();
            framed.putInt(cell.length).put(cell);
        }
        return XXH3.hashBytesToLong(framed.array(), 0, framed.position());
    }

    static boolean hasColumnsOf(byte[] key, List<ColumnType> types) {
        Reader reader = new Reader(key);
        for (ColumnType type : types) {
            if (!reader.hasNext() || key[reader.position] != tagOf(type.kind().javaClass())) {
                return false;
            }
            reader.skip();
        }
        return !reader.hasNext();
    }

    /** That of a key's last column, or 0 if it has none. */
    static byte lastTag(byte[] key) {
        byte tag = 0;
        for (Reader reader = new Reader(key); reader.hasNext(); reader.skip()) {
            tag = key[reader.position];
        }
        return tag;
    }

    /** Where the first {@code columns} of a key end. */
    static int lengthOf(byte[] key, int columns) {
        Reader reader = new Reader(key);
        for (int column = 0; column < columns; column++) {
            reader.skip();
        }
        return reader.position;
    }

    /** A position after all the keys that go on from these first bytes with a tag or with text, neither of which is as high. */
    static byte[] endOfPrefix(byte[] key, int length) {
        byte[] end = Arrays.copyOf(key, length + 1);
        end[length] = ESCAPE;
        return end;
    }

    /** Such a key holds its one cell as it is, between a tag and the only zero, so hashing it needs no copy. */
    private static boolean isOnePlainText(byte[] key) {
        int end = 1;
        while (end < key.length && key[end] != 0) {
            end++;
        }
        return end == key.length - 1 && key[0] == TEXT;
    }

    static String describe(byte[] key) {
        StringJoiner columns = new StringJoiner(", ");
        try {
            for (Reader reader = new Reader(key); reader.hasNext(); ) {
                columns.add(
                        switch (key[reader.position]) {
                            case TEXT -> new String(reader.next(), UTF_8);
                            case INTEGER ->
                                Cells.decodeFromKey(ColumnType.BIGINT, reader.next())
                                        .toString();
                            case BOOLEAN ->
                                Cells.decodeFromKey(ColumnType.BOOLEAN, reader.next())
                                        .toString();
                            case UUID_TAG ->
                                Cells.decodeFromKey(ColumnType.UUID, reader.next())
                                        .toString();
                            default -> "\\x" + HexFormat.of().formatHex(reader.next());
                        });
            }
            return columns.toString();
        } catch (MinitableException betweenKeys) {
            return "\\x" + HexFormat.of().formatHex(key);
        }
    }

    /** Gives back the cells of a key, one by one. */
    private static final class Reader {
        private final byte[] key;
        private int position;

        Reader(byte[] key) {
            this.key = key;
        }

        boolean hasNext() {
            return position < key.length;
        }

        byte[] next() {
            return switch (hasNext() ? key[position++] : 0) {
                case TEXT, BYTES -> string();
                case BOOLEAN -> fixed(1);
                case UUID_TAG -> fixed(16);
                case INTEGER -> {
                    byte[] cell = fixed(Long.BYTES);
                    cell[0] ^= SIGN_BIT;
                    yield cell;
                }
                default -> throw malformed();
            };
        }

        /** As {@link #next}, without copying a string. */
        void skip() {
            if (hasNext() && (key[position] == TEXT || key[position] == BYTES)) {
                do {
                    position = nextZero() + 1;
                } while (atEscape());
            } else {
                next();
            }
        }

        private byte[] fixed(int length) {
            if (position + length > key.length) {
                throw malformed();
            }
            position += length;
            return Arrays.copyOfRange(key, position - length, position);
        }

        private byte[] string() {
            byte[] run = upToZero();
            if (!atEscape()) {
                return run;
            }
            ByteArrayOutputStream cell = new ByteArrayOutputStream();
            cell.writeBytes(run);
            while (atEscape()) {
                position++;
                cell.write(0);
                cell.writeBytes(upToZero());
            }
            return cell.toByteArray();
        }

        private boolean atEscape() {
            return hasNext() && key[position] == ESCAPE;
        }

        private byte[] upToZero() {
            byte[] run = Arrays.copyOfRange(key, position, nextZero());
            position += run.length + 1;
            return run;
        }

        private int nextZero() {
            for (int end = position; end < key.length; end++) {
                if (key[end] == 0) {
                    return end;
                }
            }
            throw malformed();
        }

        private static MinitableException malformed() {
            return SqlState.INVALID_PARAMETER_VALUE.error("the bytes are not a key");
        }
    }
}
