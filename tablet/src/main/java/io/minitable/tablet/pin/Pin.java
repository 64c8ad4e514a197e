package io.minitable.tablet.pin;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.TableCells;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.Tablet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One tablet's part of a pin. It is open, and keeps the tablet's changes, until it is fixed at a timestamp. */
public final class Pin {
    private static final long CHANGE_OVERHEAD_BYTES = 150;

    private final long id;
    private final FrozenTablet base;
    private final List<Change> kept = new ArrayList<>();
    /** Of the base: each pin that shares it since a split, and each view that is being read. */
    private final AtomicInteger users;

    private KeyRange range;

    private @Nullable NavigableMap<Key, Change> overlay;

    /** As of when it was fixed, since the overlay may be from after a drop that the base is from before. */
    private TableCells cells = TableCells.getDefaultInstance();

    private long at;
    private long unchangedSince;
    private long bytes;
    /** It lacks changes above this timestamp, and keeps no more. */
    private long completeTo = Long.MAX_VALUE;

    Pin(long id, FrozenTablet base) {
        this(id, base, base.range(), new AtomicInteger());
    }

    private Pin(long id, FrozenTablet base, KeyRange range, AtomicInteger users) {
        this.range = range;
        this.users = users;
        users.incrementAndGet();
        this.id = id;
        this.base = base;
        this.at = base.at();
        this.unchangedSince = base.unchangedSince();
    }

    long id() {
        return id;
    }

    public KeyRange range() {
        return range;
    }

    /** Its timestamp once it is fixed, and until then the tablet's time when it was held. */
    public long at() {
        return at;
    }

    /** The lowest timestamp at which it can be fixed, and once it is, that of its latest change or a later one. */
    public long unchangedSince() {
        return unchangedSince;
    }

    boolean canBeFixedAt(long timestamp) {
        return unchangedSince() <= timestamp && timestamp <= completeTo;
    }

    boolean isFixed() {
        return overlay != null;
    }

    /** The memory of the changes that it keeps. */
    long bytes() {
        return bytes;
    }

    /** Keeps an entry's changes, in at most this many more bytes. */
    void keep(Tablet.Applied entry, long roomBytes) {
        long maxBytes = bytes + roomBytes;
        for (Change change : entry.changes()) {
            if (bytes + sizeOf(change) > maxBytes) {
                completeTo = Math.min(completeTo, change.timestamp() - 1);
            }
            if (change.timestamp() > completeTo) {
                break;
            }
            kept.add(new Change(change.key(), change.hash(), change.timestamp(), null, change.after()));
            bytes += sizeOf(change);
        }
        completeTo = Math.min(completeTo, entry.changesCompleteTo());
    }

    /** Leaves this open pin with the left half of its keys, and gives one for the right. Their bytes add up to what it had. */
    Pin split(KeyRange left, KeyRange right) {
        var child = new Pin(id, base, right, users);
        kept.stream().filter(change -> right.contains(change.key())).forEach(child.kept::add);
        kept.removeIf(change -> right.contains(change.key()));
        child.completeTo = completeTo;
        child.bytes = child.kept.stream().mapToLong(Pin::sizeOf).sum();
        bytes -= child.bytes;
        range = left;
        return child;
    }

    void fix(long timestamp, TableCells present) {
        cells = present;
        NavigableMap<Key, Change> latest = new TreeMap<>();
        kept.stream().filter(change -> change.timestamp() <= timestamp).forEach(each -> latest.put(each.key(), each));
        kept.clear();
        overlay = latest;
        at = timestamp;
        unchangedSince = latest.values().stream().mapToLong(Change::timestamp).reduce(unchangedSince, Math::max);
        bytes = latest.values().stream().mapToLong(Pin::sizeOf).sum();
    }

    private static long sizeOf(Change change) {
        return CHANGE_OVERHEAD_BYTES
                + change.key().bytes().length
                + (change.after() == null ? 0 : change.after().value().length);
    }

    /** Null unless it is fixed at this timestamp. The view stays readable after the pin is dropped. */
    @Nullable
    PinnedView viewAt(long timestamp) {
        if (overlay == null || at != timestamp) {
            return null;
        }
        users.incrementAndGet();
        return new PinnedView(base, range, overlay, at, cells, this::release);
    }

    void release() {
        if (users.decrementAndGet() == 0) {
            base.close();
        }
    }
}
