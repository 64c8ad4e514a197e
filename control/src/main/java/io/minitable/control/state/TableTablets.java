package io.minitable.control.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.StateChange;
import io.minitable.protocol.TablePlacement;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tablets of one table generation, by start key. Each record is as new as its own last report, so for a moment
 * after a split two ranges may overlap; a key belongs to the last tablet that starts at or before it.
 *
 * <p>A table may have 60,000 tablets, and the leader asks its questions on the loop that raises the watermarks. So they are
 * answered from indexes that {@link #put} and {@link #remove} keep, which are not saved.
 */
public final class TableTablets {
    /** Multiplying by this spreads consecutive ids evenly over all longs, and gives no two the same place. */
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final NavigableMap<Key, TabletEntry> byStart = new TreeMap<>();
    private final NavigableMap<Long, TabletEntry> shuffled = new TreeMap<>();
    private final NavigableMap<Key, TabletEntry> unstarted = new TreeMap<>();
    private final Set<Key> startsBeforeGaps = new HashSet<>();

    /** Of the tablets that do not end just where the next one starts. */
    private final Set<Key> startsOfMisfits = new HashSet<>();

    private final Multiset<Long> plannedChildIds = HashMultiset.create();
    private int startedAndUnsealed;

    /** The abandoned tablets' ids, each with the time up to which its writes live on, or 0. */
    private final Map<Long, Long> abandoned = new LinkedHashMap<>();

    /** The boundaries that an operator chose. */
    private final SortedSet<Key> pinned = new TreeSet<>();

    private final ChangeRecorder recorder;

    /** Without its lists. */
    private TablePlacement header;

    TableTablets(TablePlacement header, ChangeRecorder recorder) {
        this.header = header;
        this.recorder = recorder;
    }

    public long id() {
        return header.getTableId();
    }

    public String name() {
        return header.getName();
    }

    public boolean isRetired() {
        return header.getRetired();
    }

    TablePlacement header() {
        return header;
    }

    /** Only for {@link TabletDirectory}, which records the change, as it does those of {@link #put} and {@link #remove}. */
    void setHeader(TablePlacement changed) {
        header = changed;
    }

    Set<Key> pinnedKeys() {
        return Collections.unmodifiableSet(pinned);
    }

    void pin(Key boundary) {
        if (pinned.add(boundary)) {
            recorder.note(change -> change.setPin(keyOfTable(boundary)));
        }
    }

    void unpin(Key boundary) {
        if (pinned.remove(boundary)) {
            recorder.note(change -> change.setUnpin(keyOfTable(boundary)));
        }
    }

    private StateChange.KeyOfTable.Builder keyOfTable(Key key) {
        return StateChange.KeyOfTable.newBuilder().setTableId(id()).setKey(key.toByteString());
    }

    void abandon(long tabletId, long inheritedUntil) {
        abandoned.put(tabletId, inheritedUntil);
        recorder.note(change -> change.getPutAbandonedBuilder()
                .setTableId(id())
                .setTabletId(tabletId)
                .setInheritedUntil(inheritedUntil));
    }

    /** Keeps the time of a tablet that was abandoned before. */
    void abandonIfNew(long tabletId, long inheritedUntil) {
        if (!hasAbandoned(tabletId)) {
            abandon(tabletId, inheritedUntil);
        }
    }

    /** Whether all its tablets have started, so that none can be made again. */
    public boolean hasStarted() {
        return unstarted.isEmpty();
    }

    public boolean hasAbandoned(long tabletId) {
        return abandoned.containsKey(tabletId);
    }

    public Set<Long> abandonedIds() {
        return Collections.unmodifiableSet(abandoned.keySet());
    }

    /** The time up to which an abandoned tablet's writes live on, or 0. */
    public long inheritedUntil(long tabletId) {
        return abandoned.getOrDefault(tabletId, 0L);
    }

    /** Whether every tablet ends where the next one starts. Then none covers another, and its keys are its {@link #rangeOf range}. */
    public boolean isTiled() {
        return startsOfMisfits.isEmpty();
    }

    /** Whether a split may have made a tablet of this id that nobody has reported. */
    public boolean mayHaveUnreported(long tabletId) {
        return !startsBeforeGaps.isEmpty() || plannedChildIds.contains(tabletId);
    }

    /** Whether the tablet has given its last keys to one that the directory does not know. */
    public boolean isFollowedByGap(TabletDescriptor tablet) {
        return !Messages.range(tablet.getKeys()).encloses(Messages.range(rangeOf(tablet)));
    }

    /** Whether a replica's first key is in no listed tablet, and it is not one that the tablet before that key has absorbed. */
    public boolean isInGap(TabletDescriptor held) {
        TabletDescriptor before = tabletAt(startOf(held)).getTablet();
        return !Messages.range(before.getKeys()).contains(startOf(held))
                && held.getVersion() >= before.getGrownVersion();
    }

    /** Whether a tablet has yet to be made from a replica of this abandoned one. */
    public boolean awaitsSuccessorOf(long tabletId) {
        return unstarted.values().stream().anyMatch(entry -> entry.getPredecessorId() == tabletId);
    }

    public Collection<TabletEntry> tablets() {
        return Collections.unmodifiableCollection(byStart.values());
    }

    /** At most this many tablets, in no order. They are drawn evenly from all, and are the same from call to call. */
    public List<TabletEntry> some(int count) {
        return shuffled.values().stream().limit(count).toList();
    }

    Optional<TabletEntry> startingAt(Key start) {
        return Optional.ofNullable(byStart.get(start));
    }

    public TabletEntry tabletAt(Key key) {
        return Objects.requireNonNull(byStart.floorEntry(key)).getValue();
    }

    /** The tablet whose keys end where this one's start, if the directory knows it. */
    public Optional<TabletDescriptor> leftOf(TabletDescriptor tablet) {
        return Optional.ofNullable(byStart.lowerEntry(startOf(tablet)))
                .map(Map.Entry::getValue)
                .filter(TabletEntry::getStarted)
                .map(TabletEntry::getTablet)
                .filter(left -> left.getKeys().getEnd().equals(tablet.getKeys().getStart()));
    }

    public boolean isPinned(Key boundary) {
        return pinned.contains(boundary);
    }

    /** Whether one tablet, or an ancestor of it, has absorbed the other. */
    public static boolean hasAbsorbed(TabletDescriptor tablet, TabletDescriptor other) {
        return other.getTabletId() != tablet.getTabletId()
                && other.getVersion() < tablet.getGrownVersion()
                && Messages.range(tablet.getKeys()).contains(startOf(other));
    }

    /** In key order, from the tablet that holds the key. */
    public Stream<TabletEntry> tabletsFrom(Key key) {
        return startingFrom(Objects.requireNonNull(byStart.floorKey(key)));
    }

    /** Costs only as much as is taken from it. The view's own stream would first count the rest of the table. */
    Stream<TabletEntry> startingFrom(Key key) {
        return Streams.stream(byStart.tailMap(key, true).values().iterator());
    }

    /** In key order. */
    public List<TabletEntry> overlapping(KeyRange keys) {
        return tabletsFrom(keys.start())
                .takeWhile(entry -> Messages.range(rangeOf(entry.getTablet())).overlaps(keys))
                .toList();
    }

    /** The start of the middle one of the tablets that begin after the first of these keys, and among them. */
    public Optional<Key> middleBoundary(KeyRange keys) {
        List<Key> starts = new ArrayList<>((keys.hasEnd()
                        ? byStart.subMap(keys.start(), false, keys.end(), false)
                        : byStart.tailMap(keys.start(), false))
                .keySet());
        return starts.isEmpty() ? Optional.empty() : Optional.of(starts.get(starts.size() / 2));
    }

    /** The other tablets that start inside this descriptor's range: children that it does not know of, or absorbed ones. */
    public List<TabletDescriptor> coveredBy(TabletDescriptor tablet) {
        KeyRange range = Messages.range(tablet.getKeys());
        List<TabletDescriptor> covered = new ArrayList<>();
        for (var next = byStart.higherEntry(range.start());
                next != null && range.contains(next.getKey());
                next = byStart.higherEntry(next.getKey())) {
            covered.add(next.getValue().getTablet());
        }
        return covered;
    }

    /** A replica's descriptor, narrowed to each stretch of its keys that begins with a tablet, and has none of those that are spared. */
    public List<TabletDescriptor> partsBetween(TabletDescriptor held, List<Long> sparedIds) {
        List<TabletDescriptor> covered = new ArrayList<>(coveredBy(held));
        startingAt(startOf(held)).ifPresent(first -> covered.addFirst(first.getTablet()));
        List<TabletDescriptor.Builder> parts = new ArrayList<>();
        boolean isOpen = false;
        for (TabletDescriptor tablet : covered) {
            boolean isSpared = sparedIds.contains(tablet.getTabletId());
            if (isSpared && isOpen) {
                parts.getLast().getKeysBuilder().setEnd(tablet.getKeys().getStart());
            } else if (!isSpared && !isOpen) {
                parts.add(held.toBuilder());
                if (!startOf(tablet).equals(startOf(held))) {
                    parts.getLast().getKeysBuilder().setStart(tablet.getKeys().getStart());
                }
            }
            isOpen = !isSpared;
        }
        return parts.stream().map(TabletDescriptor.Builder::build).toList();
    }

    /** From the tablet's start to the next one's. */
    public KeySpan rangeOf(TabletDescriptor tablet) {
        Key next = Objects.requireNonNullElse(byStart.higherKey(startOf(tablet)), Key.EMPTY);
        return tablet.getKeys().toBuilder().setEnd(next.toByteString()).build();
    }

    /** Whether a client may have a route to one of its tablets, which can redirect it to any other, started or not. */
    public boolean mayHaveClients() {
        return !abandoned.isEmpty() || unstarted.size() < byStart.size();
    }

    /** Whether no key can be written any more. */
    boolean isSealed() {
        boolean countsUnstarted = header.getSealFully() && mayHaveClients();
        return startedAndUnsealed == 0
                && byStart.values().stream()
                        .allMatch(entry -> (!countsUnstarted && !entry.getStarted() && entry.getPredecessorId() == 0)
                                || (entry.getTablet().getSealed()
                                        && entry.getTablet().getKeys().equals(rangeOf(entry.getTablet()))));
    }

    public static Key startOf(TabletDescriptor tablet) {
        return Key.from(tablet.getKeys().getStart());
    }

    /** Returns the entry that had the same start, if any. */
    Optional<TabletEntry> put(TabletEntry entry) {
        Key start = startOf(entry.getTablet());
        Optional<TabletEntry> replaced = remove(start);
        byStart.put(start, entry);
        shuffled.put(entry.getTablet().getTabletId() * GOLDEN_RATIO, entry);
        entry.getPlannedSplitsList().forEach(split -> plannedChildIds.add(split.getChildId()));
        if (!entry.getStarted()) {
            unstarted.put(start, entry);
        } else if (!entry.getTablet().getSealed()) {
            startedAndUnsealed++;
        }
        checkForGap(byStart.floorEntry(start));
        checkForGap(byStart.lowerEntry(start));
        return replaced;
    }

    Optional<TabletEntry> remove(Key start) {
        TabletEntry entry = byStart.remove(start);
        if (entry == null) {
            return Optional.empty();
        }
        shuffled.remove(entry.getTablet().getTabletId() * GOLDEN_RATIO);
        entry.getPlannedSplitsList().forEach(split -> plannedChildIds.remove(split.getChildId()));
        if (unstarted.remove(start) == null && !entry.getTablet().getSealed()) {
            startedAndUnsealed--;
        }
        startsBeforeGaps.remove(start);
        startsOfMisfits.remove(start);
        checkForGap(byStart.lowerEntry(start));
        return Optional.of(entry);
    }

    private void checkForGap(Map.@Nullable Entry<Key, TabletEntry> listed) {
        if (listed == null) {
            return;
        }
        TabletDescriptor tablet = listed.getValue().getTablet();
        boolean fits = tablet.getKeys().equals(rangeOf(tablet));
        if (fits) {
            startsOfMisfits.remove(listed.getKey());
        } else {
            startsOfMisfits.add(listed.getKey());
        }
        if (!fits && isFollowedByGap(tablet)) {
            startsBeforeGaps.add(listed.getKey());
        } else {
            startsBeforeGaps.remove(listed.getKey());
        }
    }

    /** Copies only references. Any thread may have the supplier do the rest, once. */
    Supplier<TablePlacement> capture() {
        List<Key> pinnedKeys = new ArrayList<>(pinned);
        TablePlacement.Builder placement = header.toBuilder()
                .addAllTablets(byStart.values())
                .addAllAbandonedTabletIds(abandoned.keySet())
                .addAllInheritedUntil(abandoned.values());
        return () -> placement
                .addAllPinnedKeys(pinnedKeys.stream().map(Key::toByteString).toList())
                .build();
    }
}
