package io.minitable.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A position in a table's key space. Keys compare as unsigned bytes, in the order of their column values.
 *
 * <p>A row's key holds all the key columns. The bound of a range may be any bytes, such as a prefix.
 */
public final class Key implements Comparable<Key> {
    /** Sorts before every key. As the end of a {@link KeyRange} it means that there is no end. */
    public static final Key EMPTY = new Key(new byte[0]);

    public static final int MAX_BYTES = 8 * 1024;

    /** A history's keys have a time before those of its source. */
    public static final int MAX_STORED_BYTES = MAX_BYTES + 16;

    private final byte[] bytes;

    private Key(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Takes ownership of encoded bytes, which must not change afterwards. */
    public static Key wrap(byte[] encoded) {
        return new Key(encoded);
    }

    public static Key from(ByteString encoded) {
        return new Key(encoded.toByteArray());
    }

    /** The key, or leading part of a key, that has these column values. */
    public static Key of(Object... columnValues) {
        return new Key(KeyEncoding.encode(Arrays.asList(columnValues)));
    }

    /** Whether a well-formed key has one column for each of these types, encoded as that type is. */
    public boolean hasColumnsOf(List<ColumnType> types) {
        return KeyEncoding.hasColumnsOf(bytes, types);
    }

    /** The encoded bytes themselves, which must not be changed. */
    public byte[] bytes() {
        return bytes;
    }

    public ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    /** The unsigned hash that decides which samples hold this row. Fails unless this is a well-formed key. */
    public long hash() {
        return KeyEncoding.hash(bytes);
    }

    /** The values of the columns that this key holds, given their types. */
    public List<Object> values(List<ColumnType> types) {
        return KeyEncoding.decode(bytes, types);
    }

    /** The key that has only this one's column at the index. Fails if there is none. */
    public Key column(int index) {
        return new Key(
                Arrays.copyOfRange(bytes, KeyEncoding.lengthOf(bytes, index), KeyEncoding.lengthOf(bytes, index + 1)));
    }

    /** The position that ends the keys whose first {@code columns} are the same as this one's. */
    public Key endOfPrefix(int columns) {
        return new Key(KeyEncoding.endOfPrefix(bytes, KeyEncoding.lengthOf(bytes, columns)));
    }

    /** The same for those of them whose next column begins with a text, as this one's does. */
    public Key endOfPrefix(int columns, String text) {
        int unterminated = of(text).bytes.length - 1;
        return new Key(KeyEncoding.endOfPrefix(bytes, KeyEncoding.lengthOf(bytes, columns) + unterminated));
    }

    /** The key that has this one's columns and then the other's. */
    public Key followedBy(Key other) {
        byte[] both = Arrays.copyOf(bytes, bytes.length + other.bytes.length);
        System.arraycopy(other.bytes, 0, both, bytes.length, other.bytes.length);
        return new Key(both);
    }

    /** The smallest position after this one. */
    public Key successor() {
        return new Key(Arrays.copyOf(bytes, bytes.length + 1));
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** The columns for a log or an operator, separated by commas. Dates and times show as their numbers. */
    @Override
    public String toString() {
        return KeyEncoding.describe(bytes);
    }
}
