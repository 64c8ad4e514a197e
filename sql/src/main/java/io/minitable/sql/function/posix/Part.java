package io.minitable.sql.function.posix;

import com.google.common.collect.RangeSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A part of a pattern.
 *
 * @param preference which of its matches it takes
 * @param isMixed whether there are parts of both preferences inside it
 * @param needsCuts whether it has a group or a back reference, so that it matters where its parts meet
 */
record Part(Form form, Preference preference, boolean isMixed, boolean needsCuts) {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    enum Preference {
        NONE,
        LONGEST,
        SHORTEST
    }

    sealed interface Form {}

    record OneOf(RangeSet<Integer> codePoints) implements Form {}

    /** A condition on a place, such as {@code ^} or a word boundary. */
    record Constraint(String token) implements Form {}

    record Lookaround(Part body, boolean isAhead, boolean isNegated) implements Form {}

    record Sequence(List<Part> parts) implements Form {}

    record Choice(List<Part> options) implements Form {}

    record Repeat(Part body, int least, int most) implements Form {
        /** What is left after so many rounds. */
        Repeat after(int rounds) {
            return new Repeat(body, Math.max(0, least - rounds), most == UNBOUNDED ? most : most - rounds);
        }
    }

    record Group(int number, Part body) implements Form {}

    record BackReference(int number) implements Form {}

    /** Without a preference of its own it has that of the first inner part which has one. */
    static Part of(Form form, Preference own, List<Part> inner) {
        List<Preference> preferences = Stream.concat(
                        Stream.of(own), inner.stream().map(Part::preference))
                .filter(each -> each != Preference.NONE)
                .distinct()
                .toList();
        return new Part(
                form,
                preferences.isEmpty() ? Preference.NONE : preferences.getFirst(),
                preferences.size() > 1 || inner.stream().anyMatch(Part::isMixed),
                form instanceof Group
                        || form instanceof BackReference
                        || inner.stream().anyMatch(Part::needsCuts));
    }

    static Part of(Form form, Part... inner) {
        return of(form, Preference.NONE, List.of(inner));
    }

    static Part sequence(List<Part> parts) {
        return parts.size() == 1 ? parts.getFirst() : of(new Sequence(List.copyOf(parts)), Preference.NONE, parts);
    }
}
