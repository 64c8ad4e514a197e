package io.minitable.sql.text;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.sql.function.Regex;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.pattern.CaseMapping;
import io.minitable.sql.pattern.Regular;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A test of a text against a constant pattern: {@code LIKE}, {@code ILIKE}, a regular expression, or {@code strpos(…) > 0}. */
public record PatternTest(Scalar text, TextMatcher matcher) {
    private static final int MAX_CACHED_BYTES = 16 << 20;

    /** An expression is compiled for each block, and an automaton takes up to some milliseconds to build. */
    private static final LoadingCache<Key, Optional<TextMatcher>> MATCHERS = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_BYTES)
            .<Key, Optional<TextMatcher>>weigher((key, matcher) -> 1024
                    + 2 * key.pattern.length()
                    + matcher.map(found -> found.automaton().sizeBytes()).orElse(0))
            .build(CacheLoader.from(Key::build));

    /** A {@code LIKE} has no flags. The changes of case are those that the text goes through, the last one first. */
    private record Key(String pattern, @Nullable String flags, List<CaseMapping> cases) {
        Optional<TextMatcher> build() {
            Optional<Regular> tree = flags == null ? Regular.ofLike(pattern) : Regex.tree(pattern, flags, false);
            for (CaseMapping change : cases) {
                tree = tree.map(whole -> whole.withSets(change::sourcesOf));
            }
            return tree.flatMap(TextMatcher::of);
        }
    }

    /** Null for any other expression, and for a pattern that has no automaton. */
    public static @Nullable PatternTest of(Scalar expression) {
        if (!(expression instanceof Call call) || call.arguments().size() < 2) {
            return null;
        }
        Scalar text = call.arguments().getFirst();
        if (call.name().equals(">")
                && call.arguments().getLast().equals(Scalars.integer(0))
                && text instanceof Call search
                && search.name().equals("strpos")
                && search.arguments().getLast() instanceof Constant(String sought, var _)) {
            return of(
                    search.arguments().getFirst(),
                    "%" + sought.replaceAll("[%_\\\\]", "\\\\$0") + "%",
                    null,
                    List.of());
        }
        if (!(call.arguments().get(1) instanceof Constant(String pattern, var _)) || !Terms.isText(text.type())) {
            return null;
        }
        return switch (call.name()) {
            case "~~" -> of(text, pattern, null, List.of());
            case "~~*" -> {
                int[] lower = pattern.codePoints().map(Character::toLowerCase).toArray();
                yield of(text, new String(lower, 0, lower.length), null, List.of(CaseMapping.LOWER));
            }
            case "~*" -> of(text, pattern, "i", List.of());
            case "~", "regexp_like" ->
                RegexTerms.flags(call, 2)
                        .map(flags -> of(text, pattern, flags, List.of()))
                        .orElse(null);
            default -> null;
        };
    }

    private static @Nullable PatternTest of(
            Scalar written, String pattern, @Nullable String flags, List<CaseMapping> own) {
        List<CaseMapping> cases = new ArrayList<>(own);
        Scalar text = Terms.unrelabelled(written);
        if (text instanceof Call change
                && (change.name().equals("lower") || change.name().equals("upper"))) {
            cases.add(change.name().equals("lower") ? CaseMapping.LOWER : CaseMapping.UPPER);
            text = Terms.unrelabelled(change.arguments().getFirst());
        }
        TextMatcher matcher =
                MATCHERS.getUnchecked(new Key(pattern, flags, cases)).orElse(null);
        return matcher == null ? null : new PatternTest(text, matcher);
    }
}
