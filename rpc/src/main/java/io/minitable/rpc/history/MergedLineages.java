package io.minitable.rpc.history;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.KeyRangeMap.Part;
import io.minitable.protocol.Branch;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.Lineage.Inherited;
import io.minitable.rpc.Messages;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/** The lineages of tablets that have merged, whose keys came by different ways and go on together. */
public final class MergedLineages {
    /** Past this many ways the oldest branches are given up, until enough of them have become the same. */
    static final int MAX_WAYS = 32;

    private MergedLineages() {}

    /** The keys cut wherever their way changes, each piece with a plain lineage. */
    public static List<Part<Lineage>> pieces(KeyRange keys, Lineage lineage) {
        if (lineage.getInheritedCount() == 0) {
            return List.of(new Part<>(keys, lineage));
        }
        return ways(keys, lineage).parts().stream()
                .map(way -> new Part<>(
                        way.range(),
                        lineage.toBuilder()
                                .clearInherited()
                                .clearBranches()
                                .addAllBranches(way.value())
                                .build()))
                .toList();
    }

    /**
     * The lineage of two neighbours just before the first branch that they share. Each way first gets an empty branch, which
     * says where it really ended: the shared one begins at the later half's time, and would hide that the other had gone back.
     */
    public static Lineage join(KeyRange leftKeys, Lineage left, KeyRange rightKeys, Lineage right, long emptyBranchId) {
        KeyRangeMap<List<Branch>> ways = ways(leftKeys, left);
        ways(rightKeys, right).parts().forEach(way -> ways.put(way.range(), way.value()));
        List<Long> starts = ways.parts().stream()
                .flatMap(way -> way.value().stream())
                .map(Branch::getFrom)
                .distinct()
                .sorted()
                .toList();
        for (int kept = starts.size() / 2; ways.size() >= MAX_WAYS; kept /= 2) {
            long time = starts.get(starts.size() - 1 - kept);
            ways.parts().forEach(way -> ways.put(way.range(), since(time, way.value())));
        }
        KeyRangeMap<List<Branch>> ended = new KeyRangeMap<>();
        BiConsumer<KeyRange, Lineage> end = (keys, half) -> ways.within(keys)
                .forEach(way -> ended.put(
                        way.range(),
                        Lineages.branch(way.value(), emptyBranchId, half.getLast(), half.getIdleMicros())));
        end.accept(leftKeys, left);
        end.accept(rightKeys, right);
        return of(ended, left);
    }

    /** The lineage of these keys once a new branch has begun. */
    public static Lineage branch(KeyRange keys, Lineage lineage, UnaryOperator<List<Branch>> next) {
        KeyRangeMap<List<Branch>> ways = new KeyRangeMap<>();
        ways(keys, lineage).parts().forEach(way -> ways.put(way.range(), next.apply(way.value())));
        return of(ways, lineage);
    }

    /** The branch that the way was on at that time, and those after it. */
    private static List<Branch> since(long time, List<Branch> way) {
        int first =
                (int) way.stream().filter(branch -> branch.getFrom() <= time).count() - 1;
        return List.copyOf(way.subList(Math.max(0, first), way.size()));
    }

    private static KeyRangeMap<List<Branch>> ways(KeyRange keys, Lineage lineage) {
        KeyRangeMap<List<Branch>> ways = new KeyRangeMap<>();
        ways.put(keys, lineage.getBranchesList());
        for (Inherited way : lineage.getInheritedList()) {
            Messages.range(way.getKeys()).intersection(keys).ifPresent(part -> ways.put(part, way.getBranchesList()));
        }
        return ways;
    }

    private static Lineage of(KeyRangeMap<List<Branch>> ways, Lineage times) {
        List<Part<List<Branch>>> parts = ways.parts();
        Lineage.Builder lineage = times.toBuilder()
                .clearInherited()
                .clearBranches()
                .addAllBranches(parts.getFirst().value());
        for (Part<List<Branch>> way : parts.subList(1, parts.size())) {
            lineage.addInheritedBuilder().setKeys(Messages.of(way.range())).addAllBranches(way.value());
        }
        return lineage.build();
    }
}
