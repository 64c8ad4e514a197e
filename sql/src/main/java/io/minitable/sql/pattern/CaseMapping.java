package io.minitable.sql.pattern;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.minitable.sql.pattern.Regular.OneOf;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A change of case, moved from a text into the pattern: {@code lower(x) LIKE 'k'} asks whether x is k, K or the Kelvin sign. */
public final class CaseMapping {
    public static final CaseMapping LOWER = new CaseMapping(Character::toLowerCase);
    public static final CaseMapping UPPER = new CaseMapping(Character::toUpperCase);

    /** Unicode's simple folding, under which the Turkish dotted and dotless i each stand alone. */
    private static final CaseMapping FOLD = new CaseMapping(
            letter -> letter == 'İ' || letter == 'ı' ? letter : Character.toLowerCase(Character.toUpperCase(letter)));

    /** No later plane has cases. */
    private static final int END_OF_CASED = 0x2_0000;

    private final IntUnaryOperator mapping;

    /** The characters that it changes, in order. */
    private final Supplier<int[]> changed;

    private CaseMapping(IntUnaryOperator mapping) {
        this.mapping = mapping;
        this.changed = Suppliers.memoize(() -> IntStream.range(0, END_OF_CASED)
                .filter(letter -> mapping.applyAsInt(letter) != letter)
                .toArray());
    }

    /** The characters that it maps into a set. */
    public OneOf sourcesOf(OneOf set) {
        RangeSet<Integer> sources = TreeRangeSet.create(set.codePoints());
        BitSet members = casedMembers(set);
        for (int letter : changed.get()) {
            if (members.get(mapping.applyAsInt(letter))) {
                sources.add(OneOf.range(letter, letter));
            } else if (members.get(letter)) {
                sources.remove(OneOf.range(letter, letter));
            }
        }
        return new OneOf(ImmutableRangeSet.copyOf(sources));
    }

    /** A set with all the cases of its characters. */
    public static OneOf inAnyCase(OneOf set) {
        RangeSet<Integer> folded = TreeRangeSet.create(set.codePoints());
        Arrays.stream(FOLD.changed.get())
                .filter(casedMembers(set)::get)
                .map(FOLD.mapping)
                .forEach(letter -> folded.add(OneOf.range(letter, letter)));
        return FOLD.sourcesOf(new OneOf(ImmutableRangeSet.copyOf(folded)));
    }

    /** What it makes of the characters of a range, where that lies outside the range. */
    public IntStream beyond(int first, int last) {
        return Arrays.stream(changed.get())
                .filter(letter -> first <= letter && letter <= last)
                .map(mapping)
                .filter(letter -> letter < first || last < letter);
    }

    private static BitSet casedMembers(OneOf set) {
        var members = new BitSet();
        set.codePoints()
                .subRangeSet(Range.closedOpen(0, END_OF_CASED))
                .asRanges()
                .forEach(range -> members.set(range.lowerEndpoint(), range.upperEndpoint()));
        return members;
    }
}
