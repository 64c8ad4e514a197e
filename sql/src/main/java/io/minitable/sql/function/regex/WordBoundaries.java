package io.minitable.sql.function.regex;

import com.google.common.collect.ImmutableRangeSet;
import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.function.regex.RegexShape.Piece;
import io.minitable.sql.pattern.Regular.OneOf;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Proves that RE2's word boundary can stand for those of a pattern. It knows only ASCII, and cannot tell a word's start,
 * {@code \m}, from its end, {@code \M}.
 */
public final class WordBoundaries {
    /** The characters of words that RE2's boundary does not know. */
    public static final String BEYOND_ASCII =
            "[^\\PL\\x00-\\x7f]|[" + Ctype.LIBC.membersOf(NamedClass.ALPHA).replace("\\pL", "") + "]";

    static final OneOf WORD = RegexSets.of("[" + Ctype.LIBC.membersOf(NamedClass.WORD) + "]");

    private static final ImmutableRangeSet<Integer> UNDERSCORES =
            WORD.codePoints().difference(RegexSets.of("[0-9A-Za-z]").codePoints());

    private WordBoundaries() {}

    public static boolean isBoundary(String token) {
        return token.equals("\\y") || token.equals("\\m") || token.equals("\\M");
    }

    /** Whether the pattern still matches the same texts if each character {@link #BEYOND_ASCII} is made an underscore. */
    public static boolean workInAscii(List<String> tokens) {
        try {
            return RegexShape.parse(tokens).filter(WordBoundaries::workInAscii).isPresent();
        } catch (Declined unclear) {
            return false;
        }
    }

    private static boolean workInAscii(RegexShape shape) {
        return shape.alternatives().stream()
                .allMatch(pieces -> IntStream.range(0, pieces.size()).allMatch(index -> worksInAscii(pieces, index)));
    }

    private static boolean worksInAscii(List<Piece> pieces, int index) {
        Piece piece = pieces.get(index);
        return switch (piece.token()) {
            case "\\m" -> meetsWord(pieces.subList(index + 1, pieces.size()), false);
            case "\\M" -> meetsWord(pieces.subList(0, index), true);
            case "(", "(?:" -> workInAscii(piece.group());
            default -> piece.isConstraint() || takesAllOrNoUnderscores(RegexSets.of(piece.token()));
        };
    }

    private static boolean takesAllOrNoUnderscores(OneOf set) {
        return set.codePoints().asRanges().stream().noneMatch(UNDERSCORES::intersects)
                || set.codePoints().enclosesAll(UNDERSCORES);
    }

    /** Whether every match of the pieces starts, or ends, with a character of a word. */
    private static boolean meetsWord(List<Piece> pieces, boolean atEnd) {
        for (Piece piece : atEnd ? pieces.reversed() : pieces) {
            boolean isOfWord = piece.isGroup()
                    ? piece.group().alternatives().stream().allMatch(option -> meetsWord(option, atEnd))
                    : !piece.isConstraint()
                            && WORD.codePoints()
                                    .enclosesAll(RegexSets.of(piece.token()).codePoints());
            if (!isOfWord || piece.least() > 0) {
                return isOfWord;
            }
        }
        return false;
    }
}
