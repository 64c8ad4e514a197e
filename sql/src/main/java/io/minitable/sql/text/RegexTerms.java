package io.minitable.sql.text;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.function.Regex;
import io.minitable.sql.function.TextFunctions;
import io.minitable.sql.pattern.Regular;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions that use what a regular expression matched. */
final class RegexTerms {
    /** In a replacement: a group, the whole match, or a literal text, in which two backslashes are one. */
    private static final Pattern REPLACEMENT_PART = Pattern.compile("\\\\([1-9&])|\\\\?(\\\\)|([^\\\\]+)");

    private static final int MAX_REPLACEMENT_PARTS = 64;

    private record Source(String pattern, String flags) {}

    private static final LoadingCache<Source, Optional<Regular>> TREES = CacheBuilder.newBuilder()
            .maximumSize(64)
            .build(CacheLoader.from(source -> Regex.tree(source.pattern, source.flags, true)));

    /** A literal text, or else the number of a group. */
    private record Piece(@Nullable Term literal, int group) {}

    private RegexTerms() {}

    static boolean isExtraction(Call call) {
        return call.name().startsWith("regexp_")
                || (call.name().equals("substring")
                        && !call.arguments().get(1).type().isInteger());
    }

    /** The text of an argument that may be left out. Empty if it is not a constant text. */
    static Optional<String> flags(Call call, int position) {
        Scalar argument = position < call.arguments().size() ? call.arguments().get(position) : Constant.text("");
        return argument instanceof Constant(String flags, var _) ? Optional.of(flags) : Optional.empty();
    }

    private static String constant(Call call, int position) {
        return flags(call, position).orElseThrow(Declined::new);
    }

    static Term of(Terms terms, Call call) {
        String flags = constant(call, call.name().equals("regexp_replace") ? 3 : 2);
        Regular pattern = TREES.getUnchecked(new Source(constant(call, 1), Regex.optionsIn(call.name(), flags)))
                .orElseThrow(Declined::new);
        boolean findsAll = flags.contains("g")
                || call.name().equals("regexp_count")
                || call.name().equals("regexp_split_to_array");
        Declined.unless(!(findsAll && pattern.canBeEmpty()));
        var match = new Backtracker(pattern, terms);
        Term text = terms.argument(call, 0);
        return terms.strict(
                switch (call.name()) {
                    case "substring", "regexp_substr" -> {
                        int group = call.name().equals("substring") ? Math.min(match.groups(), 1) : 0;
                        yield out -> match.findFirst(text)
                                && match.start(group) >= 0
                                && out.set(text.bytes, match.start(group), match.end(group));
                    }
                    case "regexp_match" -> out -> match.findFirst(text) && groups(match, text, out);
                    case "regexp_count" ->
                        out -> {
                            int count = 0;
                            for (boolean found = match.findFirst(text); found; found = match.findNext(text)) {
                                count++;
                            }
                            return out.set(count);
                        };
                    case "regexp_split_to_array" -> out -> split(match, text, out);
                    case "regexp_replace" -> {
                        Piece[] replacement = replacement(terms, constant(call, 2));
                        yield out -> replace(match, text, replacement, findsAll, out);
                    }
                    default -> throw new Declined();
                },
                text);
    }

    private static boolean groups(Backtracker match, Term text, Applied out) {
        out.clear();
        for (int group = Math.min(match.groups(), 1); group <= match.groups(); group++) {
            if (match.start(group) < 0) {
                ArrayTerms.addNull(out);
            } else {
                ArrayTerms.add(text.bytes, match.start(group), match.end(group), out);
            }
        }
        return true;
    }

    private static boolean split(Backtracker match, Term text, Applied out) {
        out.clear();
        int from = text.start;
        for (boolean found = match.findFirst(text); found; found = match.findNext(text)) {
            ArrayTerms.add(text.bytes, from, match.start(0), out);
            from = match.end(0);
        }
        ArrayTerms.add(text.bytes, from, text.end, out);
        return true;
    }

    private static Piece[] replacement(Terms terms, String written) {
        Piece[] pieces = REPLACEMENT_PART
                .matcher(written)
                .results()
                .limit(MAX_REPLACEMENT_PARTS + 1)
                .map(part -> part.group(1) == null
                        ? new Piece(terms.constant(part.group(part.group(2) == null ? 3 : 2), SqlType.TEXT), 0)
                        : new Piece(null, part.group(1).equals("&") ? 0 : Integer.parseInt(part.group(1))))
                .toArray(Piece[]::new);
        Declined.unless(pieces.length <= MAX_REPLACEMENT_PARTS);
        return pieces;
    }

    private static boolean replace(Backtracker match, Term text, Piece[] replacement, boolean findsAll, Applied out) {
        if (!match.findFirst(text)) {
            return out.set(text);
        }
        out.clear();
        int from = text.start;
        int added = 0;
        do {
            out.append(text.bytes, from, match.start(0));
            added -= out.end;
            for (Piece piece : replacement) {
                if (piece.literal != null) {
                    out.append(piece.literal);
                } else if (piece.group <= match.groups() && match.start(piece.group) >= 0) {
                    out.append(text.bytes, match.start(piece.group), match.end(piece.group));
                }
            }
            added += out.end;
            Declined.unless(added <= TextFunctions.MAX_BUILT_BYTES);
            from = match.end(0);
        } while (findsAll && match.findNext(text));
        out.append(text.bytes, from, text.end);
        return true;
    }
}
