package io.minitable.vector.pair;

import io.minitable.vector.parallel.Workers;
import java.util.ArrayList;
import java.util.List;

/**
 * The pairs of one state on a shard, as a list of <i>steps</i>: those that a scan found, and then how each refresh changed them. A reader that has
 * the first so many steps is sent the others just as they lie here. Old steps are folded into the first.
 */
public final class PairLog {
    /** Even a small state keeps some minutes of steps, since a reader that starts anew makes every shard send everything. */
    private static final long MIN_LATER_BYTES = 32 << 10;

    private static final long AMPLE_LATER_BYTES = 1 << 20;

    private final boolean isWide;
    private final List<PairPile> steps = new ArrayList<>();
    /** The steps that have been folded into the first. */
    private long folded;

    private long sizeBytes;

    public PairLog(boolean isWide) {
        this.isWide = isWide;
    }

    /** Adds a step, after which no count may be below 0. */
    public void append(List<PairPage> step) {
        if (!step.isEmpty()) {
            steps.add(PairPile.of(isWide, step));
            sizeBytes += steps.getLast().sizeBytes();
        }
    }

    /** Folds the older half of the later steps, if those have outgrown their share. The latest always stays. */
    public void compact(Workers workers) {
        long firstBytes = steps.isEmpty() ? 0 : steps.getFirst().sizeBytes();
        long allowed = firstBytes / 2 + Math.clamp(4 * firstBytes, MIN_LATER_BYTES, AMPLE_LATER_BYTES);
        long staying = sizeBytes - firstBytes;
        if (staying <= allowed || steps.size() < 3) {
            return;
        }
        int count = 1;
        while (staying > allowed / 2 && count < steps.size() - 1) {
            staying -= steps.get(count++).sizeBytes();
        }
        List<PairPile> old = steps.subList(0, count);
        PairPile first = PairPile.of(isWide, PairPile.of(isWide, pagesOf(old)).summed(workers));
        old.clear();
        steps.addFirst(first);
        folded += count - 1;
        sizeBytes = first.sizeBytes() + staying;
    }

    /** How many steps it has ever had. */
    public long length() {
        return folded + steps.size();
    }

    public boolean reachesBackTo(long length) {
        return (folded == 0 || length > folded) && length <= length();
    }

    /** The steps after a length that it {@link #reachesBackTo reaches back to}, or after 0, in order. */
    public List<PairPage> after(long length) {
        return pagesOf(steps.subList((int) Math.max(0, length - folded), steps.size()));
    }

    /** Each pair once. */
    public PairPile summed() {
        PairPile all = PairPile.of(isWide, after(0));
        return steps.size() < 2 ? all : PairPile.of(isWide, all.summed(Workers.ALONE));
    }

    private static List<PairPage> pagesOf(List<PairPile> some) {
        return some.stream().flatMap(PairPile::pages).toList();
    }

    public long sizeBytes() {
        return sizeBytes;
    }
}
