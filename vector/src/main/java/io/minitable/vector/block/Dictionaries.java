package io.minitable.vector.block;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's dictionaries, by the numbers that its blocks know them by. A column codes new blocks in its <i>current</i>
 * dictionary, until it has too many values and is plain from then on. A dictionary that is no longer current is freed with
 * the last block that uses it. Any thread may use this.
 */
public final class Dictionaries {
    private static final int MAX_ENTRIES = 4 << 20;
    private static final int MAX_VALUE_BYTES = 128 << 20;

    /** Below both of these a dictionary is not judged, since values may come in a long cycle. */
    private static final int TRIAL_ENTRIES = 128 << 10;

    private static final int TRIAL_VALUE_BYTES = 8 << 20;

    /** Up to this many entries a dictionary is worth its memory whatever else needs that. */
    private static final int SMALL_ENTRIES = 256;

    private final Memory memory;
    private final Map<Integer, Use> byNumber = new TreeMap<>();
    private final Map<Integer, Use> currentByColumn = new HashMap<>();
    private final Set<Integer> plainColumns = new HashSet<>();
    private int lastNumber;

    /**
     * A dictionary and its place.
     *
     * @param valuesCoded how many values it has been asked to code
     */
    public record Entry(int number, int columnId, Dictionary dictionary, boolean current, long valuesCoded) {}

    /** All that a restart needs. */
    public record State(List<Entry> entries, Set<Integer> plainColumns) {}

    private static final class Use {
        final int number;
        final int columnId;
        final Dictionary dictionary;
        long valuesCoded;
        int blocks;

        Use(int number, int columnId, Dictionary dictionary) {
            this.number = number;
            this.columnId = columnId;
            this.dictionary = dictionary;
        }

        /** With values drawn evenly from a set, the size over the share of repeats is about twice that set's. */
        boolean isOvergrown() {
            double entries = dictionary.size();
            double bytes = dictionary.valueBytes();
            double fullness = Math.max(entries / MAX_ENTRIES, bytes / MAX_VALUE_BYTES);
            double repeats = Math.max(0, 1 - entries / (double) Math.max(1, valuesCoded));
            return fullness > 1 || ((entries > TRIAL_ENTRIES || bytes > TRIAL_VALUE_BYTES) && fullness > 2 * repeats);
        }
    }

    public Dictionaries(Memory memory) {
        this.memory = memory;
    }

    /** Takes back what {@link #state} gave. Each block must then {@link #retain} its dictionaries. */
    public synchronized void restore(State state) {
        plainColumns.addAll(state.plainColumns);
        for (Entry entry : state.entries) {
            Use use = new Use(entry.number, entry.columnId, entry.dictionary);
            use.valuesCoded = entry.valuesCoded;
            byNumber.put(use.number, use);
            lastNumber = Math.max(lastNumber, use.number);
            if (entry.current) {
                currentByColumn.put(use.columnId, use);
            }
        }
    }

    public synchronized State state() {
        return new State(byNumber.values().stream().map(this::entry).toList(), Set.copyOf(plainColumns));
    }

    private Entry entry(Use use) {
        return new Entry(use.number, use.columnId, use.dictionary, isCurrent(use.number), use.valuesCoded);
    }

    synchronized Dictionary get(int number) {
        return use(number).dictionary;
    }

    private Use use(int number) {
        return requireNonNull(byNumber.get(number));
    }

    public synchronized boolean isCurrent(int number) {
        Use use = byNumber.get(number);
        return use != null && use.equals(currentByColumn.get(use.columnId));
    }

    /** The dictionary for a new block's column, which is retained for it; or null if the column should be plain. */
    synchronized @Nullable Entry take(int columnId) {
        if (plainColumns.contains(columnId)) {
            return null;
        }
        Use use =
                currentByColumn.computeIfAbsent(columnId, _ -> new Use(++lastNumber, columnId, new Dictionary(memory)));
        byNumber.put(use.number, use);
        if (use.isOvergrown()) {
            plainColumns.add(columnId);
            retire(use.number);
            return null;
        }
        if (!memory.hasRoom() && use.dictionary.size() > SMALL_ENTRIES) {
            return null;
        }
        use.blocks++;
        return entry(use);
    }

    synchronized void countCoded(int number, int values) {
        use(number).valuesCoded += values;
    }

    /** Makes the next block of its column start a new dictionary. */
    public synchronized void retire(int number) {
        Use use = byNumber.get(number);
        if (use != null && currentByColumn.remove(use.columnId, use)) {
            freeIfUnused(use);
        }
    }

    public synchronized void retain(Block block) {
        block.dictionaryNumbers().forEach(number -> use(number).blocks++);
    }

    /** Frees the restored dictionaries that no block has retained. */
    public synchronized void freeUnused() {
        List.copyOf(byNumber.values()).forEach(this::freeIfUnused);
    }

    /** Call this once for each block that was made or retained, when nothing reads it any more. */
    public synchronized void release(Block block) {
        for (int number : block.dictionaryNumbers()) {
            Use use = use(number);
            use.blocks--;
            freeIfUnused(use);
        }
    }

    /** Retires them all, so that none outlives the blocks. */
    public synchronized void retireAll() {
        currentByColumn.clear();
        freeUnused();
    }

    private void freeIfUnused(Use use) {
        if (use.blocks == 0 && !isCurrent(use.number)) {
            byNumber.remove(use.number);
            use.dictionary.free();
        }
    }
}
