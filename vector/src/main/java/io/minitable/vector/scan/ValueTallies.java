package io.minitable.vector.scan;

import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How often each value occurs in each group. A group whose values lie close together, as codes do, has a <i>run</i>: an array
 * with a count for each value of a range. All other values share a hash table. Runs are made and widened when that is full.
 */
final class ValueTallies implements Accumulator {
    /** A run with a value in one place of this many takes as much memory as the hash table would. */
    private static final int MAX_GAP = 32;

    /** While the runs are small they may start emptier, which spares the hashing until they have filled. */
    private static final int MAX_EARLY_GAP = 256;

    private static final int MAX_EARLY_BYTES = 8 << 20;
    private static final int MIN_RUN_VALUES = 32;
    private static final int MAX_RUN_LENGTH = 1 << 26;

    /** Groups come in the order of their first rows, so the later ones are mostly small. */
    private static final int MAX_RUNS = 1 << 14;

    private static final int FEW_ROWS = 1 << 14;
    private static final int LOGGED_SHARE = 16;

    private final boolean floats;
    private final @Nullable Supplier<Widener> wideners;
    private PairCounts pairs = new PairCounts(0);

    /** By group, for the first ones. */
    private Run[] runs = {};

    private long runBytes;
    private int groupCount;

    /** It bounds each count. */
    private long rowCount;

    /** The pairs in order of group, made for the results and dropped by {@link #trim}. */
    private @Nullable ByGroup sorted;

    private @Nullable Pending pending;

    /** Null until a gateway has a copy of the pairs. */
    private @Nullable PairLog log;

    @SuppressWarnings("ArrayRecordComponent")
    private record ByGroup(int[] starts, long[] values, int[] counts) {}

    /** {@code values} is about how many of the counts are not 0. */
    private record Run(long first, DenseCounts counts, int values) {
        static final Run NONE = new Run(0, new DenseCounts(0), 0);

        long last() {
            return first + counts.length() - 1;
        }

        boolean covers(Run other) {
            return other.counts.length() == 0 || (first <= other.first && other.last() <= last());
        }

        /** Adds one that it covers. */
        void add(Run other) {
            counts.addAll(other.counts, (int) (other.first - first));
        }
    }

    /** The pairs of a batch that no run has taken. */
    private static final class Pending {
        final int[] groups = new int[Selection.BATCH_ROWS];
        final long[] values = new long[Selection.BATCH_ROWS];
        final int[] counts = new int[Selection.BATCH_ROWS];
    }

    /** Gives the wide codes of the first {@code count} of some strings' numbers. */
    interface Widener {
        long[] widen(long[] numbers, int count);
    }

    /** Strings come as numbers, and need wideners. */
    ValueTallies(boolean floats, @Nullable Supplier<Widener> wideners) {
        this.floats = floats;
        this.wideners = wideners;
    }

    @Override
    public void grow(int count) {
        groupCount = count;
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        add(rows, arguments.x(), 1);
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        add(rows, arguments.x(), -1);
    }

    private void add(Updates rows, long[] values, int sign) {
        countRows((long) sign * rows.count());
        Pending batch = pending();
        for (int i = 0; floats && i < rows.count(); i++) {
            batch.values[i] = Domain.order(values[i]);
        }
        Arrays.fill(batch.counts, 0, rows.count(), sign);
        if (log != null) {
            log.append(rows.groups(), floats ? batch.values : values, sign, rows.count(), logLimit());
        }
        add(rows.groups(), floats ? batch.values : values, batch.counts, rows.count());
    }

    /** More changes than there are pairs are not worth sending, nor are those of many minutes worth keeping. */
    private long logLimit() {
        return Math.min(pairs.taken() + runBytes, Math.min(rowCount, Math.max(FEW_ROWS, rowCount / LOGGED_SHARE)));
    }

    /** The changes since the first call. */
    PairLog log() {
        log = log == null ? new PairLog() : log;
        return log;
    }

    /** Null if the values are their own codes. */
    @Nullable
    Widener widener() {
        return wideners == null ? null : wideners.get();
    }

    /** Gives all the pairs, in no order. */
    void forEach(PairCounts.Batches batches) {
        for (int group = 0; group < runs.length; group++) {
            forEach(group, runs[group], batches);
        }
        pairs.forEach(batches);
    }

    private void countRows(long more) {
        rowCount += more;
        if (rowCount > Integer.MAX_VALUE) {
            throw ValueCounts.tooLarge();
        }
    }

    private Pending pending() {
        pending = pending == null ? new Pending() : pending;
        return pending;
    }

    private void add(int[] groups, long[] values, int[] counts, int size) {
        Pending rest = pending();
        int left = addToRuns(groups, values, counts, size, rest);
        if (!pairs.hasRoom(left)) {
            rebuild(left, new Run[0]);
            left = addToRuns(rest.groups, rest.values, rest.counts, left, rest);
        }
        pairs.add(rest.groups, rest.values, rest.counts, left);
    }

    /** Says how many it has left in {@code rest}, which may be where they came from. */
    private int addToRuns(int[] groups, long[] values, int[] counts, int size, Pending rest) {
        Run[] known = runs;
        int left = 0;
        for (int i = 0; i < size; i++) {
            Run run = groups[i] < known.length ? known[groups[i]] : Run.NONE;
            long place = values[i] - run.first;
            if (place >= 0 && place < run.counts.length()) {
                run.counts.add((int) place, counts[i]);
            } else if (left > 0 && rest.values[left - 1] == values[i] && rest.groups[left - 1] == groups[i]) {
                // Rows in order of key often repeat the one before.
                rest.counts[left - 1] += counts[i];
            } else {
                rest.groups[left] = groups[i];
                rest.values[left] = values[i];
                rest.counts[left++] = counts[i];
            }
        }
        return left;
    }

    private void rebuild(int more, Run[] coming) {
        PairCounts old = pairs;
        int staying = widenRuns(coming);
        pairs = new PairCounts(Math.max(staying + staying / 2, 2 * groupsWithRuns() + (int) (runBytes / 256)) + more);
        var rest = new Pending();
        old.forEach((groups, values, counts, size) ->
                pairs.add(rest.groups, rest.values, rest.counts, addToRuns(groups, values, counts, size, rest)));
    }

    private int groupsWithRuns() {
        return runBytes == 0 ? 0 : runs.length;
    }

    /** Makes room in runs for the pairs, and the coming run, of each group that is worth it, and says how many pairs are left. */
    private int widenRuns(Run[] coming) {
        int[] sizes = new int[Math.min(groupCount, MAX_RUNS) + 1];
        long[] least = new long[sizes.length];
        long[] greatest = new long[sizes.length];
        Arrays.fill(least, Long.MAX_VALUE);
        Arrays.fill(greatest, Long.MIN_VALUE);
        pairs.forEach((groups, values, _, size) -> {
            for (int i = 0; i < size; i++) {
                int group = Math.min(groups[i], sizes.length - 1);
                sizes[group]++;
                least[group] = Math.min(least[group], values[i]);
                greatest[group] = Math.max(greatest[group], values[i]);
            }
        });
        int left = sizes[sizes.length - 1];
        for (int group = 0; group < sizes.length - 1; group++) {
            Run run = group < coming.length ? coming[group] : Run.NONE;
            boolean comes = !runOf(group).covers(run);
            long first = comes ? Math.min(least[group], run.first) : least[group];
            long last = comes ? Math.max(greatest[group], run.last()) : greatest[group];
            int more = sizes[group] + (comes ? run.values : 0);
            left += more > 0 && widen(group, first, last, more) ? 0 : sizes[group];
        }
        return left;
    }

    private Run runOf(int group) {
        return group < runs.length ? runs[group] : Run.NONE;
    }

    /** Gives a group a run with room for some more values, if that is worth it. It must hold all the group's pairs too. */
    private boolean widen(int group, long least, long greatest, int more) {
        Run old = runOf(group);
        long first = old.values == 0 ? least : Math.min(least, old.first);
        long last = old.values == 0 ? greatest : Math.max(greatest, old.last());
        int values = (int) Math.min(MAX_RUN_LENGTH, (long) old.values + more);
        if (values < MIN_RUN_VALUES
                || first < Long.MIN_VALUE / 2
                || last > Long.MAX_VALUE / 2
                || last - first
                        >= Math.min(
                                (long)
                                                (runBytes < MAX_EARLY_BYTES && groupCount < MAX_EARLY_GAP
                                                        ? MAX_EARLY_GAP
                                                        : MAX_GAP)
                                        * values,
                                MAX_RUN_LENGTH)) {
            return false;
        }
        long margin = (last - first) / 8;
        first -= old.values > 0 && first == old.first ? 0 : Math.min(margin, Math.abs(first));
        last += old.values > 0 && greatest < last ? 0 : margin;
        var run = new Run(first, new DenseCounts((int) (last - first + 1)), values);
        run.add(old);
        if (group >= runs.length) {
            int before = runs.length;
            runs = Arrays.copyOf(runs, Math.min(2 * group + 1, MAX_RUNS));
            Arrays.fill(runs, before, runs.length, Run.NONE);
        }
        runs[group] = run;
        runBytes += run.counts.length() - old.counts.length();
        return true;
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        var more = (ValueTallies) other;
        countRows(more.rowCount);
        Run[] coming = new Run[more.runs.length == 0 ? 0 : Math.min(groupCount, MAX_RUNS)];
        Arrays.fill(coming, Run.NONE);
        boolean covered = true;
        for (int group = 0; group < Math.min(more.runs.length, into.length); group++) {
            if (into[group] < coming.length) {
                coming[into[group]] = more.runs[group];
                covered &= runOf(into[group]).covers(more.runs[group]);
            }
        }
        // Runs are widened only with a pass over the pairs, which must not cost more than it spares.
        if ((!covered && pairs.sizeBytes() < more.runBytes) || !pairs.hasRoom(more.pairs.taken())) {
            rebuild(more.pairs.taken(), coming);
        }
        for (int group = 0; group < Math.min(more.runs.length, into.length); group++) {
            merge(into[group], more.runs[group]);
        }
        more.pairs.forEach((groups, values, counts, size) -> {
            for (int i = 0; i < size; i++) {
                groups[i] = into[groups[i]];
            }
            add(groups, values, counts, size);
        });
    }

    private void merge(int group, Run run) {
        if (runOf(group).covers(run)) {
            runOf(group).add(run);
        } else {
            forEach(group, run, this::add);
        }
    }

    private void forEach(int group, Run run, PairCounts.Batches batches) {
        Pending batch = pending();
        for (int stretch = 0; stretch < run.counts.stretchCount(); stretch++) {
            int found = run.counts.list(stretch, batch.values, batch.counts);
            for (int i = 0; i < found; i++) {
                batch.values[i] += run.first;
            }
            Arrays.fill(batch.groups, 0, found, group);
            batches.accept(batch.groups, batch.values, batch.counts, found);
        }
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        ByGroup hashed = sorted();
        Widener widener = widener();
        return ResultColumns.strings(groups, nulls, group -> encode(group, hashed, widener));
    }

    /** An entry is copied twice on its way into a column. */
    @Override
    public long columnBytes(int[] groups, long[] nulls) {
        int[] starts = sorted().starts;
        long entries = 0;
        for (int i = 0; i < groups.length; i++) {
            int group = groups[i];
            entries += Bitmaps.get(nulls, i) ? 0 : starts[group + 1] - starts[group] + valuesInRun(group);
        }
        return 3 * entries * (wideners == null ? Long.BYTES + 1 : 2 * Long.BYTES + 1);
    }

    private int valuesInRun(int group) {
        return runOf(group).counts.nonZeroCount();
    }

    private byte[] encode(int group, ByGroup hashed, @Nullable Widener widener) {
        Run run = runOf(group);
        int start = hashed.starts[group];
        int size = hashed.starts[group + 1] - start;
        int most = size + valuesInRun(group) + 1;
        long[] values = new long[most];
        long[] counts = new long[most];
        for (int i = 0; i < size; i++) {
            values[i] = hashed.values[start + i];
            counts[i] = hashed.counts[start + i];
        }
        for (int place = 0; place < run.counts.length(); place++) {
            values[size] = run.first + place;
            counts[size] = run.counts.get(place);
            size += Long.signum(counts[size]);
        }
        return ValueCounts.encode(
                widener == null ? values : widener.widen(values, size), widener != null, counts, 0, size);
    }

    private synchronized ByGroup sorted() {
        sorted = sorted == null ? sort() : sorted;
        return sorted;
    }

    private ByGroup sort() {
        int[] starts = new int[groupCount + 2];
        pairs.forEach((groups, _, _, size) -> {
            for (int i = 0; i < size; i++) {
                starts[groups[i] + 2]++;
            }
        });
        for (int group = 1; group < starts.length; group++) {
            starts[group] += starts[group - 1];
        }
        var entries = new ByGroup(starts, new long[pairs.taken()], new int[pairs.taken()]);
        pairs.forEach((groups, values, counts, size) -> {
            for (int i = 0; i < size; i++) {
                int place = starts[groups[i] + 1]++;
                entries.values[place] = values[i];
                entries.counts[place] = counts[i];
            }
        });
        return entries;
    }

    @Override
    public synchronized void trim() {
        sorted = null;
        pending = null;
    }

    @Override
    public long sizeBytes() {
        long bytes = 0;
        for (Run run : runs) {
            bytes += run.counts.sizeBytes();
        }
        return bytes
                + pairs.sizeBytes()
                + (long) (Long.BYTES + Integer.BYTES) * pairs.taken()
                + (log == null ? 0 : log.sizeBytes());
    }
}
