package io.minitable.sql.function.posix;

import io.minitable.core.SqlState;
import io.minitable.sql.function.posix.Part.BackReference;
import io.minitable.sql.function.posix.Part.Choice;
import io.minitable.sql.function.posix.Part.Constraint;
import io.minitable.sql.function.posix.Part.Form;
import io.minitable.sql.function.posix.Part.Group;
import io.minitable.sql.function.posix.Part.Lookaround;
import io.minitable.sql.function.posix.Part.OneOf;
import io.minitable.sql.function.posix.Part.Repeat;
import io.minitable.sql.function.posix.Part.Sequence;
import io.minitable.sql.function.regex.Ctype;
import io.minitable.sql.function.regex.NamedClass;
import java.math.BigInteger;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntPredicate;

/** Where the parts of a pattern can start and end in one text. A set of places is a bitmap, whose bit 0 is before the first character. */
final class Places {
    /** In words of a bitmap that are gone through, which comes to some seconds. Nothing can cancel one row's match. */
    private static final long MAX_WORK = 1L << 30;

    private static final int WORK_FOR_A_STEP = 100;

    private final int[] text;
    private final BigInteger all;

    /** For a set of characters, the places before them, and for a condition, the places that meet it. */
    private final IdentityHashMap<Form, BigInteger> known = new IdentityHashMap<>();

    private long work;

    Places(int[] text) {
        this.text = text;
        this.all = only(text.length + 1).subtract(BigInteger.ONE);
    }

    static BigInteger only(int place) {
        return BigInteger.ONE.shiftLeft(place);
    }

    /** Where a match of the part can start. */
    BigInteger starts(Part part) {
        return across(part.form(), all, false);
    }

    /** Where a match ends that starts at one of these places, or backwards, where one starts. A back reference stands for any text. */
    BigInteger across(Form form, BigInteger from, boolean forwards) {
        spend();
        if (from.signum() == 0) {
            return from;
        }
        return switch (form) {
            case OneOf _ -> over(placesOf(form), 1, from, forwards);
            case Constraint _, Lookaround _ -> from.and(placesOf(form));
            case Group group -> across(group.body().form(), from, forwards);
            case BackReference _ ->
                forwards
                        ? all.and(from.or(from.negate()))
                        : only(from.bitLength()).subtract(BigInteger.ONE);
            case Choice(List<Part> options) ->
                options.stream()
                        .map(option -> across(option.form(), from, forwards))
                        .reduce(BigInteger.ZERO, BigInteger::or);
            case Repeat repeat -> repeated(repeat, from, forwards);
            case Sequence(List<Part> parts) -> {
                BigInteger reached = from;
                for (Part part : forwards ? parts : parts.reversed()) {
                    reached = across(part.form(), reached, forwards);
                }
                yield reached;
            }
        };
    }

    void spend() {
        work += WORK_FOR_A_STEP + text.length / Integer.SIZE;
        if (work > MAX_WORK) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "regular expression is too complex for a text of " + text.length + " characters");
        }
    }

    /** Steps over a run of so many characters, given the places where such a run starts. */
    private static BigInteger over(BigInteger runs, int length, BigInteger from, boolean forwards) {
        return forwards
                ? from.and(runs).shiftLeft(length)
                : from.shiftRight(length).and(runs);
    }

    private BigInteger repeated(Repeat repeat, BigInteger from, boolean forwards) {
        Form body = repeat.body().form();
        BigInteger reached = from;
        for (int round = 0; round < repeat.least(); round++) {
            reached = across(body, reached, forwards);
        }
        if (body instanceof OneOf && repeat.most() == Part.UNBOUNDED) {
            // Runs of 1, 2, 4 … characters add up to any length.
            BigInteger runs = placesOf(body);
            for (int length = 1; runs.signum() != 0; length *= 2) {
                spend();
                reached = reached.or(over(runs, length, reached, forwards));
                runs = runs.and(runs.shiftRight(length));
            }
            return reached;
        }
        BigInteger fresh = reached;
        for (int round = repeat.least(); round < repeat.most() && fresh.signum() != 0; round++) {
            fresh = across(body, fresh, forwards).andNot(reached);
            reached = reached.or(fresh);
        }
        return reached;
    }

    private BigInteger placesOf(Form form) {
        BigInteger places = known.get(form);
        if (places == null) {
            places = switch (form) {
                case Lookaround look ->
                    across(look.body().form(), all, !look.isAhead()).xor(look.isNegated() ? all : BigInteger.ZERO);
                case OneOf set ->
                    where(place -> place < text.length && set.codePoints().contains(text[place]));
                default -> where(place -> holds(((Constraint) form).token(), place));
            };
            known.put(form, places);
        }
        return places;
    }

    private BigInteger where(IntPredicate test) {
        work += (long) Integer.BYTES * text.length;
        byte[] highestFirst = new byte[text.length / Byte.SIZE + 1];
        for (int place = 0; place <= text.length; place++) {
            if (test.test(place)) {
                highestFirst[highestFirst.length - 1 - place / Byte.SIZE] |= (byte) (1 << (place % Byte.SIZE));
            }
        }
        return new BigInteger(1, highestFirst);
    }

    private boolean holds(String constraint, int place) {
        return switch (constraint) {
            case "\\A" -> place == 0;
            case "\\z" -> place == text.length;
            case "^" -> place == 0 || text[place - 1] == '\n';
            case "$" -> place == text.length || text[place] == '\n';
            case "\\m" -> !isWord(place - 1) && isWord(place);
            case "\\M" -> isWord(place - 1) && !isWord(place);
            case "\\y" -> isWord(place - 1) != isWord(place);
            default -> isWord(place - 1) == isWord(place);
        };
    }

    private boolean isWord(int index) {
        return index >= 0 && index < text.length && Ctype.LIBC.has(NamedClass.WORD, text[index]);
    }
}
