package io.minitable.tablet.pin;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.TableCells;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.FrozenTablet;
import io.minitable.tablet.state.Parts;
import io.minitable.tablet.state.Tablet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One tablet's share of a pin. It is <em>open</em>, and keeps the tablet's changes, until it is <em>fixed</em> at a timestamp. In between
 * it is <em>aimed</em> at that timestamp, for as long as a commit may still change its keys at or below it.
 *
 * <p>Its base may have half of a commit. The other half then comes as changes, so the pin has the whole once it is fixed.
 */
public final class Pin {
    private static final long CHANGE_OVERHEAD_BYTES = 150;

    private final long id;
    private final FrozenTablet base;
    private final ReadKeys keys;
    private final List<Change> kept = new ArrayList<>();
    /** Of the base: each pin that shares it since a split, and each view that is being read. */
    private final AtomicInteger users;

    private KeyRange range;
    /** The commits that may have been acknowledged before it was held, until they have ended. */
    private @Nullable AwaitedParts awaited;

    private boolean aimsItself;
    private boolean isAimed;

    private @Nullable NavigableMap<Key, Change> overlay;

    /** As of when it was fixed, since the overlay may be from after a drop that the base is from before. */
    private TableCells cells = TableCells.getDefaultInstance();

    private long at;
    private long unchangedSince;
    private long bytes;
    /** It lacks changes above this timestamp, and keeps no more. */
    private long completeTo = Long.MAX_VALUE;

    Pin(long id, FrozenTablet base, ReadKeys keys) {
        this(id, base, keys, base.range(), new AtomicInteger());
    }

    private Pin(long id, FrozenTablet base, ReadKeys keys, KeyRange range, AtomicInteger users) {
        this.keys = keys;
        this.range = range;
        this.users = users;
        users.incrementAndGet();
        this.id = id;
        this.base = base;
        this.at = base.at();
        this.unchangedSince = base.latestChange();
    }

    long id() {
        return id;
    }

    public KeyRange range() {
        return range;
    }

    /** Its timestamp once it is aimed. Until then, a time that no write exceeds which was acknowledged before it was held. */
    public long at() {
        return at;
    }

    /** The lowest timestamp at which it can be fixed, and once it is, that of its latest change or a later one. */
    public long unchangedSince() {
        return unchangedSince;
    }

    /** Has it wait for the commits that are under way, and then perhaps aim at the tablet's time. */
    void await(Parts parts, boolean thenAims) {
        List<CommitPart> pending = keys.pending(parts);
        awaited = pending.isEmpty() ? null : new AwaitedParts(keys, pending);
        aimsItself = thenAims;
    }

    /** The tablet's time must have reached the timestamp. Only the first call counts. */
    void aimAt(long timestamp) {
        if (!isAimed) {
            isAimed = true;
            awaited = null;
            at = timestamp;
            keepNoneAbove(timestamp);
        }
    }

    /** Takes the tablet's state after an entry, and says whether the pin is now to be fixed. */
    boolean advance(Tablet tablet) {
        if (awaited != null && awaited.haveEnded(tablet.parts())) {
            awaited = null;
            at = tablet.lastEntry();
        }
        if (aimsItself && awaited == null) {
            aimAt(at);
        }
        return isAimed && keys.pendingUpTo(tablet.parts(), at).isEmpty();
    }

    /** Whether it is aimed at a timestamp that it cannot show. */
    boolean isLost() {
        return isAimed && !canBeFixedAt(at);
    }

    private boolean canBeFixedAt(long timestamp) {
        return unchangedSince <= timestamp && timestamp <= completeTo;
    }

    /** Whether the answer to its last step has to wait for a commit. */
    boolean isWaiting() {
        return !isFixed() && (isAimed || awaited != null);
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
        keepNoneAbove(entry.changesCompleteTo());
        for (Change change : entry.changes()) {
            if (bytes + sizeOf(change) > maxBytes) {
                keepNoneAbove(change.timestamp() - 1);
            }
            if (change.timestamp() <= completeTo) {
                kept.add(new Change(change.key(), change.hash(), change.timestamp(), null, change.after()));
                bytes += sizeOf(change);
            }
        }
    }

    private void keepNoneAbove(long timestamp) {
        if (timestamp < completeTo) {
            completeTo = timestamp;
            kept.removeIf(change -> change.timestamp() > timestamp);
            bytes = kept.stream().mapToLong(Pin::sizeOf).sum();
        }
    }

    /** Leaves this open pin with the left half of its keys, and gives one for the right. Their bytes add up to what it had. */
    Pin split(KeyRange left, KeyRange right) {
        var child = new Pin(id, base, keys, right, users);
        kept.stream().filter(change -> right.contains(change.key())).forEach(child.kept::add);
        kept.removeIf(change -> right.contains(change.key()));
        child.completeTo = completeTo;
        child.awaited = awaited == null ? null : awaited.copy();
        child.aimsItself = aimsItself;
        child.isAimed = isAimed;
        child.at = at;
        child.bytes = child.kept.stream().mapToLong(Pin::sizeOf).sum();
        bytes -= child.bytes;
        range = left;
        return child;
    }

    void fix(TableCells present) {
        cells = present;
        NavigableMap<Key, Change> latest = new TreeMap<>();
        kept.forEach(each -> latest.put(each.key(), each));
        kept.clear();
        overlay = latest;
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
