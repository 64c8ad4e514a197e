package io.minitable.vector.derive;

import com.google.common.math.LongMath;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.MinitableException;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Computed;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An expression's outcome for each combination of its inputs' cells. Entries are filled when rows want them, by as many
 * threads as have such rows, and then never change. Reading takes no lock.
 *
 * <p>A call to the engine costs as much as a thousand values do, so such a call also fills some entries that nobody wants yet.
 */
final class LookupTable {
    static final int BYTES_AN_ENTRY = Integer.BYTES + Long.BYTES;

    private static final int NULL = 1;
    private static final int FAILED = 2;
    private static final int UNKNOWN = 4;
    private static final int CLAIMED = 8;
    private static final int MISSING = UNKNOWN | CLAIMED;
    private static final int NO_VALUE = NULL | FAILED | MISSING;

    /** The state of a value that is among {@link #largeWords}. Any other lies in its state, above these flags. */
    private static final int LARGE = 16;

    private static final int FLAG_BITS = 5;

    private static final int MIN_GUESSES = 1024;
    private static final int GUESSES_A_WANTED_ENTRY = 2;
    private static final int MAX_FAILED_GUESSES = 3;
    private static final int BYTES_A_FAILURE = 4096;

    /** Rows that lie further apart are quicker to look up one by one. */
    private static final int MAX_TRANSLATED_GAP = 10;

    final List<Axis> axes;

    private final Derivation derivation;
    private final int[] strides;
    private final int[] states;

    /** Empty until a word needs it. Codes and truth values never do, so a row of a huge dictionary misses the cache once. */
    private volatile long[] largeWords = {};

    private final Map<Integer, MinitableException> failures = new ConcurrentHashMap<>();
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition settled = lock.newCondition();
    private volatile long min = Long.MAX_VALUE;
    private volatile long max = Long.MIN_VALUE;
    private int nextGuess;
    private int failedGuesses;

    LookupTable(Derivation derivation, List<Axis> axes) {
        this.derivation = derivation;
        this.axes = axes;
        this.strides = Heap.ints(axes.size());
        Arrays.setAll(strides, i -> (int) entriesOf(axes.subList(0, i)));
        this.states = Heap.ints((int) entriesOf(axes));
        Arrays.fill(states, UNKNOWN);
    }

    static double entriesOf(List<Axis> axes) {
        return axes.stream().mapToDouble(Axis::slots).reduce(1, (left, right) -> left * right);
    }

    long sizeBytes() {
        return (long) Integer.BYTES * states.length
                + (long) Long.BYTES * largeWords.length
                + (long) BYTES_A_FAILURE * failures.size();
    }

    private int slot(int entry, int axis) {
        return entry / strides[axis] % (int) axes.get(axis).slots();
    }

    /** The state of an entry with a word, which it stores if that is large. */
    private int stateOf(int entry, long word) {
        int state = (int) word << FLAG_BITS;
        if (state >> FLAG_BITS == word) {
            return state;
        }
        if (largeWords.length == 0) {
            largeWords = Heap.longs(states.length);
        }
        largeWords[entry] = word;
        return LARGE;
    }

    /** A table over axes that cover these, with the entries that are filled by now. */
    LookupTable grownTo(List<Axis> wider) {
        var grown = new LookupTable(derivation, wider);
        lock.lock();
        try {
            for (int entry = 0; entry < states.length; entry++) {
                if ((states[entry] & MISSING) == 0) {
                    int moved = entryIn(grown, entry);
                    grown.states[moved] =
                            states[entry] == LARGE ? grown.stateOf(moved, largeWords[entry]) : states[entry];
                }
            }
            failures.forEach((entry, failure) -> grown.failures.put(entryIn(grown, entry), failure));
            grown.min = min;
            grown.max = max;
            grown.failedGuesses = failedGuesses;
            return grown;
        } finally {
            lock.unlock();
        }
    }

    private int entryIn(LookupTable grown, int entry) {
        int moved = 0;
        for (int i = 0; i < strides.length; i++) {
            int slot = slot(entry, i);
            moved += slot == 0
                    ? 0
                    : grown.strides[i]
                            * (int) (slot
                                    + axes.get(i).first()
                                    - grown.axes.get(i).first());
        }
        return moved;
    }

    /**
     * The outcomes of the wanted rows, whose inputs the axes cover.
     *
     * @param filled is told if entries were filled
     */
    Computed lookUp(List<BlockColumn> inputs, long[] wanted, Evaluator evaluator, Scratch memory, Runnable filled) {
        BlockColumn first = inputs.getFirst();
        long[] present = wanted.clone();
        if (inputs.size() == 1 && states[0] == NULL) {
            first.nulls().removeFrom(present);
        }
        long[] nulls = Bitmaps.without(wanted, present);
        ColumnWriter translated = inputs.size() == 1 ? translated(first, present, memory) : null;
        if (translated != null) {
            return Computed.of(finish(translated, nulls));
        }
        var selection = new Selection(first.rowCount(), present);
        int[] index = Heap.ints(selection.count);
        for (int i = 0; i < strides.length; i++) {
            axes.get(i).addSlots(inputs.get(i), selection, strides[i], index);
        }
        int[] lacking = (flagsOf(index) & MISSING) == 0 ? new int[0] : lacking(index, selection);
        if (lacking.length > 0) {
            try {
                fill(inputs, lacking, evaluator);
            } finally {
                filled.run();
            }
        }
        VarHandle.acquireFence();
        BlockColumn column = finish(column(index, selection, memory), nulls);
        return failures.isEmpty() ? Computed.of(column) : withFailures(column, index, selection);
    }

    private int flagsOf(int[] entries) {
        int flags = 0;
        for (int entry : entries) {
            flags |= states[entry];
        }
        return flags;
    }

    private BlockColumn finish(ColumnWriter column, long[] nulls) {
        column.addNulls(nulls);
        return column.finish(derivation.strings);
    }

    /** Takes one pass, if the input and the result have a byte a row, and every wanted row has a value. Otherwise it gives null. */
    private @Nullable ColumnWriter translated(BlockColumn input, long[] wanted, Scratch memory) {
        IntegerColumn cells = input instanceof CodedColumn coded ? coded.codes() : (IntegerColumn) input;
        Axis axis = axes.getFirst();
        long least = min;
        long greatest = max;
        if (cells.width() != 1
                || axis.scale().grain() != 1
                || least > greatest
                || LongMath.saturatedSubtract(greatest, least) >= ColumnWriter.NO_BYTE
                || Bitmaps.count(wanted) * MAX_TRANSLATED_GAP < cells.rowCount()
                || (cells.nulls().any()
                        && !Arrays.equals(
                                wanted, Bitmaps.without(wanted, cells.nulls().bitmap())))) {
            return null;
        }
        byte[] results = new byte[1 << Byte.SIZE];
        Arrays.fill(results, (byte) ColumnWriter.NO_BYTE);
        for (long cell = Math.max(cells.min(), axis.first()); cell <= Math.min(cells.max(), axis.last()); cell++) {
            int state = states[(int) (cell - axis.first()) + 1];
            int word = state >> FLAG_BITS;
            if ((state & (NO_VALUE | LARGE)) == 0 && word >= least && word <= greatest) {
                results[(int) (cell - cells.base())] = (byte) (word - least);
            }
        }
        var column = new ColumnWriter(derivation.result.form(), cells.rowCount(), least, greatest, memory::allocate);
        return column.translate(cells.values(), results, wanted) ? column : null;
    }

    /** The wanted entries that are not filled, some of them twice. A branch here would be guessed wrongly, and wait for memory each time. */
    private int[] lacking(int[] index, Selection selection) {
        int[] entries = Heap.ints(index.length);
        int count = 0;
        for (int i = 0; i < index.length; i++) {
            int row = selection.rows[i];
            entries[count] = index[i];
            count += (-(states[index[i]] & MISSING) >>> 31) & (int) (selection.wanted[row >>> 6] >>> row);
        }
        return Heap.copyOf(entries, count);
    }

    private ColumnWriter column(int[] index, Selection selection, Scratch memory) {
        var column = new ColumnWriter(derivation.result.form(), selection.rowCount, min, max, memory::allocate);
        long[] batch = Heap.longs(Math.min(index.length, Words.BATCH));
        byte[] isNull = new byte[Words.BATCH];
        long[] large = largeWords;
        for (int from = 0; from < index.length; from += batch.length) {
            int count = Math.min(batch.length, index.length - from);
            int flags = 0;
            for (int i = 0; i < count; i++) {
                int state = states[index[from + i]];
                batch[i] = state >> FLAG_BITS;
                flags |= state;
            }
            for (int i = 0; large.length > 0 && i < count; i++) {
                batch[i] |= large[index[from + i]];
            }
            if ((flags & NO_VALUE) != 0) {
                for (int i = 0; i < count; i++) {
                    isNull[i] = (byte) (-(states[index[from + i]] & NO_VALUE) >>> 31);
                }
                column.setNulls(selection.rows, from, count, isNull, batch);
            }
            column.write(selection.rows, from, count, batch);
        }
        return column;
    }

    private Computed withFailures(BlockColumn column, int[] index, Selection selection) {
        Map<Integer, MinitableException> byRow = new HashMap<>();
        for (int i = 0; i < index.length; i++) {
            if (states[index[i]] == FAILED && selection.wants(i)) {
                byRow.put(selection.rows[i], Objects.requireNonNull(failures.get(index[i])));
            }
        }
        return Failures.at(column, byRow, selection.wanted);
    }

    /** Entries that one thread is to fill: first those that it wants, and then guesses. */
    private record Claim(ImmutableIntArray entries, int wanted) {}

    private void fill(List<BlockColumn> inputs, int[] lacking, Evaluator evaluator) {
        while (true) {
            Claim claim = claim(inputs, lacking, evaluator);
            if (claim.wanted == 0) {
                return;
            }
            try {
                compute(claim, valuesOf(claim.entries, inputs), evaluator);
            } finally {
                release(claim);
            }
        }
    }

    /** Waits while all the entries that it lacks are claimed by others. It has none only if it lacks none. */
    private Claim claim(List<BlockColumn> inputs, int[] lacking, Evaluator evaluator) {
        lock.lock();
        try {
            while (true) {
                ImmutableIntArray.Builder entries = ImmutableIntArray.builder();
                int wanted = 0;
                boolean lacksAny = false;
                for (int entry : lacking) {
                    if ((states[entry] & MISSING) != 0) {
                        lacksAny = true;
                        wanted += take(entry, entries) ? 1 : 0;
                    }
                }
                if (wanted > 0 && !derivation.isInPlace) {
                    addGuesses(entries, Math.max(MIN_GUESSES, GUESSES_A_WANTED_ENTRY * wanted), inputs);
                }
                if (wanted > 0 || !lacksAny) {
                    return new Claim(entries.build(), wanted);
                }
                evaluator.throwIfCancelled();
                var _ = Uninterruptibles.awaitUninterruptibly(settled, Evaluator.WAIT_STEP);
            }
        } finally {
            lock.unlock();
        }
    }

    private boolean take(int entry, ImmutableIntArray.Builder entries) {
        if (states[entry] != UNKNOWN) {
            return false;
        }
        states[entry] = CLAIMED;
        entries.add(entry);
        return true;
    }

    /** No entry is guessed twice. */
    private void addGuesses(ImmutableIntArray.Builder entries, int count, List<BlockColumn> inputs) {
        long[] slotsInUse = IntStream.range(0, strides.length)
                .mapToLong(i -> inputs.get(i) instanceof CodedColumn coded
                        ? Math.min(coded.dictionary().size() + 1L, axes.get(i).slots())
                        : axes.get(i).slots())
                .toArray();
        long end = strides.length == 1 ? slotsInUse[0] : states.length;
        for (int left = count; left > 0 && nextGuess < end && failedGuesses < MAX_FAILED_GUESSES; nextGuess++) {
            boolean exists = true;
            for (int i = 0; i < strides.length; i++) {
                exists &= slot(nextGuess, i) < slotsInUse[i];
            }
            left -= exists && take(nextGuess, entries) ? 1 : 0;
        }
    }

    private List<BlockColumn> valuesOf(ImmutableIntArray entries, List<BlockColumn> inputs) {
        List<BlockColumn> values = new ArrayList<>();
        for (int i = 0; i < strides.length; i++) {
            int[] slots = entries.toArray();
            for (int position = 0; strides.length > 1 && position < slots.length; position++) {
                slots[position] = slot(slots[position], i);
            }
            values.add(axes.get(i)
                    .valuesAt(slots, inputs.get(i), derivation.inputs.get(i).type()));
        }
        return values;
    }

    private void compute(Claim claim, List<BlockColumn> values, Evaluator evaluator) {
        int[] all = Heap.ints(claim.entries.length());
        for (int i = 0; i < all.length; i++) {
            all[i] = i;
        }
        boolean guesses = all.length > claim.wanted;
        Optional<Outcomes> lucky =
                guesses ? evaluator.attempt(derivation, values, all, derivation.strings) : Optional.empty();
        Outcomes outcomes = lucky.orElseGet(
                () -> evaluator.evaluate(derivation, values, Heap.copyOf(all, claim.wanted), derivation.strings));
        lock.lock();
        try {
            failedGuesses += guesses && lucky.isEmpty() ? 1 : 0;
            publish(claim.entries, outcomes);
        } finally {
            lock.unlock();
        }
    }

    /** Whoever sees an entry's state then sees its word, its failure and bounds that hold it. */
    private void publish(ImmutableIntArray entries, Outcomes outcomes) {
        long least = min;
        long greatest = max;
        int[] filled = Heap.ints(outcomes.words.length);
        for (int i = 0; i < filled.length; i++) {
            filled[i] = NULL;
            if (!outcomes.isNull(i)) {
                filled[i] = stateOf(entries.get(i), outcomes.words[i]);
                least = Math.min(least, outcomes.words[i]);
                greatest = Math.max(greatest, outcomes.words[i]);
            }
        }
        min = least;
        max = greatest;
        outcomes.failures.forEach((position, failure) -> {
            failures.put(entries.get(position), failure);
            filled[position] = FAILED;
        });
        VarHandle.releaseFence();
        for (int i = 0; i < filled.length; i++) {
            states[entries.get(i)] = filled[i];
        }
    }

    private void release(Claim claim) {
        lock.lock();
        try {
            claim.entries.forEach(entry -> states[entry] = states[entry] == CLAIMED ? UNKNOWN : states[entry]);
            settled.signalAll();
        } finally {
            lock.unlock();
        }
    }
}
