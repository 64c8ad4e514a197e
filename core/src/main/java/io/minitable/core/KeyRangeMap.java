package io.minitable.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A value for each key, held by ranges. {@link #put} joins neighbours with equal values. Not thread-safe. */
public final class KeyRangeMap<V> {
    private final NavigableMap<Key, Part<V>> partsByStart = new TreeMap<>();

    /** A range whose keys all have one value. */
    public record Part<V>(KeyRange range, V value) {}

    public @Nullable V get(Key key) {
        Part<V> part = partAt(key);
        return part == null ? null : part.value();
    }

    public @Nullable Part<V> partAt(Key key) {
        Map.Entry<Key, Part<V>> floor = partsByStart.floorEntry(key);
        return floor != null && floor.getValue().range().contains(key) ? floor.getValue() : null;
    }

    /** Gives the keys of the range this value, in place of any that they had. */
    public void put(KeyRange range, V value) {
        remove(range);
        Key start = range.start();
        Key end = range.end();
        Map.Entry<Key, Part<V>> before = partsByStart.lowerEntry(start);
        if (before != null
                && before.getValue().range().end().equals(start)
                && before.getValue().value().equals(value)) {
            start = before.getKey();
        }
        Part<V> after = range.hasEnd() ? partsByStart.get(end) : null;
        if (after != null && after.value().equals(value)) {
            partsByStart.remove(end);
            end = after.range().end();
        }
        add(new KeyRange(start, end), value);
    }

    /**
     * Changes the value of a part that has exactly this range and the expected value, and says whether there was one.
     * Unlike {@link #put} it takes one lookup, and leaves the part apart from any neighbour with an equal value.
     */
    public boolean replace(KeyRange range, V expected, V value) {
        return partsByStart.replace(range.start(), new Part<>(range, expected), new Part<>(range, value));
    }

    public void remove(KeyRange range) {
        for (Part<V> part : overlapping(range)) {
            Key start = part.range().start();
            partsByStart.remove(start);
            if (start.compareTo(range.start()) < 0) {
                add(new KeyRange(start, range.start()), part.value());
            }
            part.range().after(range).ifPresent(rest -> add(rest, part.value()));
        }
    }

    private void add(KeyRange range, V value) {
        partsByStart.put(range.start(), new Part<>(range, value));
    }

    /** A copy of the whole parts that share a key with the range, in order. */
    public List<Part<V>> overlapping(KeyRange range) {
        Part<V> first = partAt(range.start());
        Key from = first == null ? range.start() : first.range().start();
        return new ArrayList<>(
                (range.hasEnd() ? partsByStart.subMap(from, range.end()) : partsByStart.tailMap(from)).values());
    }

    /** A copy of the parts inside the range, cut to it, in order. */
    public List<Part<V>> within(KeyRange range) {
        List<Part<V>> parts = overlapping(range);
        parts.replaceAll(part -> range.encloses(part.range())
                ? part
                : new Part<>(part.range().intersection(range).orElseThrow(), part.value()));
        return parts;
    }

    /** The pieces of the range that have no value, in order. */
    public List<KeyRange> gaps(KeyRange range) {
        List<KeyRange> gaps = new ArrayList<>();
        KeyRange rest = range;
        for (Part<V> part : overlapping(range)) {
            if (rest != null) {
                if (rest.start().compareTo(part.range().start()) < 0) {
                    gaps.add(new KeyRange(rest.start(), part.range().start()));
                }
                rest = rest.after(part.range()).orElse(null);
            }
        }
        if (rest != null) {
            gaps.add(rest);
        }
        return gaps;
    }

    public List<Part<V>> parts() {
        return new ArrayList<>(partsByStart.values());
    }

    /** A view of the parts that start at the key or after it, in order. */
    public Iterable<Part<V>> partsFrom(Key start) {
        return partsByStart.tailMap(start, true).values();
    }

    public KeyRangeMap<V> copy() {
        KeyRangeMap<V> copy = new KeyRangeMap<>();
        copy.partsByStart.putAll(partsByStart);
        return copy;
    }

    public int size() {
        return partsByStart.size();
    }

    @Override
    public String toString() {
        return partsByStart.values().toString();
    }
}
