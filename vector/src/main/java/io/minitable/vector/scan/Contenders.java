package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spares a repeated {@code HAVING} or top list the pass over all the kept groups. A group that was left out last time, and has not
 * changed since, is left out again. So only the earlier choice and the changed groups are looked at.
 *
 * <p>For the first ten, twenty are remembered. The others lay behind the twentieth, so they stay out as long as ten of the groups
 * that are looked at lie ahead of where that one was. Within partitions, the same must hold for each.
 */
final class Contenders {
    /** Fewer groups are ranked in less time than remembering would take. */
    private static final int MIN_GROUPS = 4 * Selection.BATCH_ROWS;

    /** The rounds of a few panels. */
    private static final int MAX_MEMORIES = 8;

    private static final int PARTITION_BYTES = 100;

    private final Groups groups;
    private final SequencedMap<Cut, Remembered> remembered = new LinkedHashMap<>();

    /** What chooses among groups. */
    record Cut(List<Scalar> having, Fragment.@Nullable Top top) {}

    private static final class Remembered {
        final int stamp;
        final int[] chosen;

        /** No group that the top left out had a lower {@linkplain Ranking#firstRanks first rank}. It is empty if none was left out. */
        final OptionalLong bar;
        /** Of a top within partitions, the keys of those partitions that may have more groups than were chosen. */
        final Set<List<@Nullable Long>> cutPartitions;

        /** Changes pile up, and once they have cost as much as a full pass, one is made. */
        long lookedAt;

        Remembered(GroupStamps stamps, int[] chosen, OptionalLong bar, Set<List<@Nullable Long>> cutPartitions) {
            this.cutPartitions = cutPartitions;
            this.stamp = stamps.seal();
            this.chosen = chosen;
            this.bar = bar;
        }
    }

    /** Applies a cut to some frames of groups, and gives frames of the same sources that want only the chosen ones. */
    interface Chooser {
        List<Frame> choose(Cut cut, List<Frame> frames);
    }

    Contenders(Groups groups) {
        this.groups = groups;
    }

    /** What the chooser would make of all the groups. */
    List<Frame> choose(Cut cut, Chooser chooser, MemoryBudget.Account memory) {
        Fragment.Top top = cut.top;
        int few = groups.size() / 4;
        if (groups.size() < MIN_GROUPS
                || (top == null
                        ? cut.having.isEmpty()
                        : !top.partition().stream().allMatch(groups::isKey))) {
            return chooser.choose(cut, groups.frames(memory));
        }
        Remembered earlier = remembered.remove(cut);
        List<Frame> again = earlier == null ? null : among(earlier, cut, chooser, memory);
        if (again != null) {
            remembered.put(cut, requireNonNull(earlier));
            return again;
        }
        Fragment.Top twice = top == null
                ? null
                : new Fragment.Top(top.partition(), top.order(), LongMath.saturatedMultiply(2, top.count()));
        List<Frame> wide = chooser.choose(new Cut(cut.having, twice), groups.frames(memory));
        int[] chosen = numbersOf(wide);
        if (chosen.length <= few) {
            boolean isCut = twice != null && twice.partition().isEmpty() && chosen.length >= twice.count();
            remembered.put(
                    cut,
                    new Remembered(
                            groups.stamps(),
                            chosen,
                            isCut ? OptionalLong.of(worstRank(wide, requireNonNull(top))) : OptionalLong.empty(),
                            twice == null || twice.partition().isEmpty() ? Set.of() : fullPartitions(chosen, twice)));
            if (remembered.size() > MAX_MEMORIES) {
                remembered.pollFirstEntry();
            }
        }
        return top == null || chosen.length <= top.count() ? wide : chooser.choose(cut, groups.frames(chosen, memory));
    }

    /** Null if a group that was left out may matter now. */
    private @Nullable List<Frame> among(Remembered earlier, Cut cut, Chooser chooser, MemoryBudget.Account memory) {
        int[] changed = groups.stamps().changedSince(earlier.stamp);
        earlier.lookedAt += changed.length;
        if (earlier.lookedAt > groups.size()) {
            return null;
        }
        int[] unchanged = without(earlier.chosen, changed);
        List<Frame> frames = chooser.choose(cut, groups.frames(Ints.concat(unchanged, changed), memory));
        if (earlier.bar.isEmpty() && earlier.cutPartitions.isEmpty()) {
            return frames;
        }
        Fragment.Top top = requireNonNull(cut.top);
        int[] chosen = numbersOf(frames);
        if (earlier.bar.isEmpty()) {
            return partitionsOf(without(unchanged, chosen), top).containsAll(earlier.cutPartitions) ? frames : null;
        }
        // Where first ranks tie, an unchanged group that has lost to the chosen ones vouches for all those that lost to
        // it.
        boolean isSure = chosen.length >= top.count()
                && (without(unchanged, chosen).length > 0 || worstRank(frames, top) < earlier.bar.getAsLong());
        return isSure ? frames : null;
    }

    private Multiset<List<@Nullable Long>> partitionsOf(int[] numbers, Fragment.Top top) {
        return IntStream.of(numbers)
                .mapToObj(group -> groups.keysOf(group, top.partition()))
                .collect(Collectors.toCollection(HashMultiset::create));
    }

    private Set<List<@Nullable Long>> fullPartitions(int[] chosen, Fragment.Top top) {
        Multiset<List<@Nullable Long>> partitions = partitionsOf(chosen, top);
        return Set.copyOf(
                Sets.filter(partitions.elementSet(), partition -> partitions.count(partition) >= top.count()));
    }

    private static int[] without(int[] numbers, int[] sorted) {
        return IntStream.of(numbers)
                .filter(group -> Arrays.binarySearch(sorted, group) < 0)
                .toArray();
    }

    private static int[] numbersOf(List<Frame> frames) {
        return frames.stream().flatMapToInt(Groups::numbersOf).sorted().toArray();
    }

    private static long worstRank(List<Frame> frames, Fragment.Top top) {
        if (top.order().isEmpty()) {
            return 0;
        }
        var ranking = new Ranking(new Compiler(), top.order());
        var rows = new Selection();
        var batch = new Selection();
        long worst = Long.MIN_VALUE;
        for (Frame frame : frames) {
            frame.attach(rows);
            rows.compact();
            for (int from = 0; from < rows.size; from += batch.size) {
                batch.copy(rows, from, rows.batchEnd(from));
                Vector ranks = ranking.firstRanks(batch);
                worst = Arrays.stream(ranks.values, 0, ranks.count).reduce(worst, Math::max);
            }
            long[] _ = frame.detach();
        }
        return worst;
    }

    /** With the constants of each cut, which mostly name its groups. */
    long sizeBytes() {
        long bytes = 0;
        for (var each : remembered.entrySet()) {
            bytes += (long) Integer.BYTES * each.getValue().chosen.length
                    + (long) PARTITION_BYTES * each.getValue().cutPartitions.size()
                    + Trees.heapBytes(each.getKey().having);
        }
        return bytes;
    }
}
