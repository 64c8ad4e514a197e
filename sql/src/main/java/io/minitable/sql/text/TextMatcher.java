package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.sql.pattern.ByteAutomaton;
import io.minitable.sql.pattern.Regular;
import io.minitable.sql.pattern.Regular.OneOf;
import io.minitable.sql.pattern.Regular.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tests one text after another against a pattern. Any thread may use it.
 *
 * <p>Searching for a word that every match has is several times faster than the automaton, and rules most texts out.
 */
public final class TextMatcher {
    private final ByteAutomaton automaton;

    /** It is sought in either case. */
    private final byte[] word;

    /** Other characters that may stand for letters of the word, as the Kelvin sign does for k. */
    private final byte[][] standIns;

    private TextMatcher(ByteAutomaton automaton, List<int[]> letters) {
        this.automaton = automaton;
        this.word = letters.stream()
                .map(letter -> Character.toString(letter[0]))
                .collect(Collectors.joining())
                .getBytes(UTF_8);
        this.standIns = letters.stream()
                .flatMapToInt(letter -> Arrays.stream(letter).filter(other -> !isCaseOf(letter[0], other)))
                .distinct()
                .mapToObj(other -> Character.toString(other).getBytes(UTF_8))
                .toArray(byte[][]::new);
    }

    static Optional<TextMatcher> of(Regular pattern) {
        return ByteAutomaton.of(pattern).map(automaton -> new TextMatcher(automaton, longestWord(pattern)));
    }

    private static boolean isCaseOf(int letter, int other) {
        return letter == other || (letter < 0x80 && (letter ^ other) == Utf8Bytes.CASE_BIT);
    }

    /** The spellings of each of its letters. A word at the start of the text does not count, since there the automaton is quick. */
    private static List<int[]> longestWord(Regular pattern) {
        List<int[]> longest = List.of();
        List<int[]> word = new ArrayList<>();
        boolean isAtStart = false;
        for (Regular part : pattern instanceof Sequence(List<Regular> parts) ? parts : List.<Regular>of()) {
            int[] spellings = part instanceof OneOf set ? spellingsOf(set) : new int[0];
            if (spellings.length == 0) {
                isAtStart = part == Regular.Anchor.START;
                word = new ArrayList<>();
            } else if (!isAtStart && word.size() < 16) {
                word.add(spellings);
                longest = word.size() > longest.size() ? word : longest;
            }
        }
        return longest;
    }

    /** The members of a set that has one character, or the cases of an ASCII letter. None for any other set. */
    private static int[] spellingsOf(OneOf set) {
        int[] members = set.codePoints().asRanges().stream()
                .flatMapToInt(range -> IntStream.range(range.lowerEndpoint(), range.upperEndpoint())
                        .limit(4))
                .limit(4)
                .toArray();
        boolean isLetter =
                members.length == 1 || (members.length > 1 && members.length < 4 && isCaseOf(members[0], members[1]));
        return isLetter ? members : new int[0];
    }

    public ByteAutomaton automaton() {
        return automaton;
    }

    public boolean matches(byte[] text, int from, int to) {
        boolean mayMatch = Utf8Bytes.indexOf(word, 0, word.length, Utf8Bytes.CASE_BIT, text, from, to) >= 0;
        for (int i = 0; !mayMatch && i < standIns.length; i++) {
            mayMatch = Utf8Bytes.indexOf(standIns[i], 0, standIns[i].length, 0, text, from, to) >= 0;
        }
        return mayMatch && automaton.matches(text, from, to);
    }
}
