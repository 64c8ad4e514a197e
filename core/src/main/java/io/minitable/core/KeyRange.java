package io.minitable.core;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The keys from {@code start} up to but not including {@code end}; never none. An empty end means no end. */
public record KeyRange(Key start, Key end) {
    public static final KeyRange ALL = new KeyRange(Key.EMPTY, Key.EMPTY);

    public KeyRange {
        if (!isBefore(start, end)) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("the key range [" + start + ", " + end + ") is empty");
        }
    }

    /** The range between the bounds, unless it would hold no key. */
    public static Optional<KeyRange> between(Key start, Key end) {
        return isBefore(start, end) ? Optional.of(new KeyRange(start, end)) : Optional.empty();
    }

    public static KeyRange only(Key key) {
        return new KeyRange(key, key.successor());
    }

    /** The keys whose first columns equal those of the prefix. */
    public static KeyRange withColumns(Key prefix) {
        return upToHighestByte(prefix.bytes());
    }

    /** As {@link #withColumns}, but if the prefix's last column is text or bytea, it only has to start the key's. */
    public static KeyRange startingWith(Key prefix) {
        byte tag = KeyEncoding.lastTag(prefix.bytes());
        if (tag != KeyEncoding.TEXT && tag != KeyEncoding.BYTES) {
            return withColumns(prefix);
        }
        byte[] start = Arrays.copyOf(prefix.bytes(), prefix.bytes().length - 1);
        return tag == KeyEncoding.TEXT
                ? upToHighestByte(start)
                : new KeyRange(Key.wrap(start), Key.wrap(incremented(start)));
    }

    /** The first position after all that begin with these bytes, of which a tag at least is not FF. */
    private static byte[] incremented(byte[] start) {
        int last = start.length - 1;
        while (start[last] == (byte) 0xFF) {
            last--;
        }
        byte[] end = Arrays.copyOf(start, last + 1);
        end[last]++;
        return end;
    }

    // FF is neither a column's tag nor a byte of UTF-8, so it sorts after whatever can follow.
    private static KeyRange upToHighestByte(byte[] start) {
        byte[] end = Arrays.copyOf(start, start.length + 1);
        end[start.length] = (byte) 0xFF;
        return new KeyRange(Key.wrap(start), Key.wrap(end));
    }

    private static boolean isBefore(Key key, Key end) {
        return end.isEmpty() || key.compareTo(end) < 0;
    }

    public boolean hasEnd() {
        return !end.isEmpty();
    }

    public boolean contains(Key key) {
        return start.compareTo(key) <= 0 && isBefore(key, end);
    }

    public boolean encloses(KeyRange other) {
        return start.compareTo(other.start) <= 0 && !other.endsAfter(this);
    }

    public boolean overlaps(KeyRange other) {
        return isBefore(start, other.end) && isBefore(other.start, end);
    }

    public boolean endsAfter(KeyRange other) {
        return other.hasEnd() && isBefore(other.end, end);
    }

    public Optional<KeyRange> intersection(KeyRange other) {
        return between(start.compareTo(other.start) >= 0 ? start : other.start, endsAfter(other) ? other.end : end);
    }

    /** The part of this range that comes after the other, if any. */
    public Optional<KeyRange> after(KeyRange other) {
        return other.hasEnd() ? intersection(new KeyRange(other.end, Key.EMPTY)) : Optional.empty();
    }

    /** The two ranges that meet at the key, which must lie inside this one and after its start. */
    public List<KeyRange> splitAt(Key key) {
        return List.of(new KeyRange(start, key), new KeyRange(key, end));
    }

    @Override
    public String toString() {
        return "[" + (start.isEmpty() ? "-inf" : start) + " .. " + (hasEnd() ? end : "+inf") + ")";
    }
}
