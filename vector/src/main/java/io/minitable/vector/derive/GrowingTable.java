package io.minitable.vector.derive;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The look-up table of an expression for inputs of certain scales, replaced by a larger one when blocks need that. */
final class GrowingTable implements DerivedCache.Entry {
    /** More cells than this seldom repeat enough to pay for their memory. One dictionary may have more. */
    private static final int MAX_ENTRIES = 1 << 20;

    private static final int EXTRA_CELLS = 256;

    record Key(long derivation, List<Axis.Scale> scales) {}

    private final Derivation derivation;
    private volatile @Nullable LookupTable table;

    GrowingTable(Derivation derivation) {
        this.derivation = derivation;
    }

    static boolean fits(List<Axis> axes, long maxBytes) {
        double entries = LookupTable.entriesOf(axes);
        boolean isOneDictionary = axes.size() == 1 && axes.getFirst().scale().dictionary() != 0;
        return (isOneDictionary || entries <= MAX_ENTRIES) && entries * LookupTable.BYTES_AN_ENTRY <= maxBytes;
    }

    /**
     * A table that covers the axes, unless that would be too large.
     *
     * @param grown is told if the table was replaced
     */
    @Nullable
    LookupTable covering(List<Axis> needed, long maxBytes, Runnable grown) {
        LookupTable known = table;
        if (known != null && covers(known, needed)) {
            return known;
        }
        LookupTable larger = grow(needed, maxBytes);
        if (larger != null) {
            grown.run();
        }
        return larger;
    }

    private static boolean covers(LookupTable table, List<Axis> needed) {
        for (int i = 0; i < needed.size(); i++) {
            if (!table.axes.get(i).covers(needed.get(i))) {
                return false;
            }
        }
        return true;
    }

    private synchronized @Nullable LookupTable grow(List<Axis> needed, long maxBytes) {
        LookupTable known = table;
        if (known != null && covers(known, needed)) {
            return known;
        }
        List<Axis> least = IntStream.range(0, needed.size())
                .mapToObj(i -> known == null ? needed.get(i) : known.axes.get(i).union(needed.get(i)))
                .toList();
        List<Axis> roomy = IntStream.range(0, needed.size())
                .mapToObj(i -> known != null && known.axes.get(i).equals(least.get(i))
                        ? least.get(i)
                        : least.get(i).widened(needed.size() == 1 ? EXTRA_CELLS : 0))
                .toList();
        // Without room to grow, a table would be copied for one block after another.
        if (!fits(roomy, maxBytes)) {
            return null;
        }
        table = known == null ? new LookupTable(derivation, roomy) : known.grownTo(roomy);
        return table;
    }

    @Override
    public long sizeBytes() {
        LookupTable known = table;
        return known == null ? 0 : known.sizeBytes();
    }
}
