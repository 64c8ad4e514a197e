package io.minitable.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import io.minitable.core.SqlState;
import io.minitable.core.json.Json;
import io.minitable.core.json.JsonbWriter;
import io.minitable.sql.function.posix.PosixPattern;
import io.minitable.sql.function.posix.Search;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of a function of a text and a {@link PosixPattern}. */
final class PosixFunctions {
    private static final Pattern REPLACEMENT_ESCAPE = Pattern.compile("\\\\([1-9&\\\\])");

    /** By the pattern and its flags. */
    private static final Cache<List<String>, PosixPattern> COMPILED =
            CacheBuilder.newBuilder().maximumSize(256).build();

    /** What follows the text and the pattern. The last of them may be left out. */
    private static final Map<String, List<String>> PARAMETERS = Map.of(
            "regexp_replace", List.of("replacement", "flags"),
            "nth regexp_replace", List.of("replacement", "start", "n", "flags"),
            "regexp_count", List.of("start", "flags"),
            "regexp_substr", List.of("start", "n", "flags", "subexpr"),
            "regexp_instr", List.of("start", "n", "endoption", "flags", "subexpr"));

    private final String name;
    private final Map<String, String> options = new HashMap<>();
    private final PosixPattern pattern;
    private final Search search;
    private final boolean isGlobal;

    private PosixFunctions(List<String> given) {
        name = given.getFirst();
        Streams.forEachPair(parametersOf(name).stream(), given.stream().skip(3), options::put);
        String flags = options.getOrDefault("flags", name.equals("~*") ? "i" : "");
        isGlobal = flags.contains("g");
        String own = isGlobal ? Regex.optionsIn(name, flags) : flags;
        if (own.contains("g")) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(name + "() does not support the \"global\" option");
        }
        pattern = COMPILED.asMap().computeIfAbsent(List.of(given.get(2), own), _ -> Regex.posix(given.get(2), own));
        search = new Search(pattern, given.get(1), number("start", 1, Integer.MAX_VALUE) - 1);
    }

    private static List<String> parametersOf(String function) {
        return PARAMETERS.getOrDefault(function, List.of("flags"));
    }

    /** The index of the flags among a function's arguments, if it is given so many. */
    static int placeOfFlags(String function) {
        return 2 + parametersOf(function).indexOf("flags");
    }

    /** Takes the function's name, the text, the pattern, and then its other arguments. */
    static @Nullable Object apply(List<String> given) {
        return new PosixFunctions(given).result();
    }

    private @Nullable Object result() {
        return switch (name) {
            case "substring" -> search.find() ? search.group(Math.min(pattern.groups(), 1)) : null;
            case "regexp_match" -> search.find() ? groups() : null;
            case "regexp_matches" -> matches();
            case "regexp_count" ->
                Stream.generate(search::find).takeWhile(found -> found).count();
            case "regexp_split_to_array" -> split();
            case "regexp_replace", "nth regexp_replace" -> replaced();
            case "regexp_substr" -> findGroup().map(search::group).orElse(null);
            case "regexp_instr" -> {
                boolean wantsEnd = number("endoption", 0, 1) == 1;
                yield findGroup()
                        .map(group -> 1 + (wantsEnd ? search.end(group) : search.start(group)))
                        .orElse(0);
            }
            default -> search.find();
        };
    }

    /** One that is left out is the least. */
    private int number(String parameter, int least, int most) {
        int value = Integer.parseInt(options.getOrDefault(parameter, Integer.toString(least)));
        if (value < least || value > most) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("invalid value for parameter \"" + parameter + "\": " + value);
        }
        return value;
    }

    /** Moves to the wanted match, and gives the wanted group. Without groups, the whole match counts as the first. */
    private Optional<Integer> findGroup() {
        int group = number("subexpr", 0, Integer.MAX_VALUE);
        boolean isFound = IntStream.range(0, number("n", 1, Integer.MAX_VALUE)).allMatch(_ -> search.find());
        return Optional.of(Math.min(group, pattern.groups()))
                .filter(_ -> isFound && group <= Math.max(pattern.groups(), 1));
    }

    private String groups() {
        return Json.strings(IntStream.rangeClosed(Math.min(pattern.groups(), 1), pattern.groups())
                .<@Nullable String>mapToObj(search::group));
    }

    private String matches() {
        var all = new StringBuilder();
        while ((isGlobal || all.isEmpty()) && search.find()) {
            requireRoom(all.append(all.isEmpty() ? "" : ",").append(groups()));
        }
        return "[" + all + "]";
    }

    /** An empty match does not split at either end of the text, nor right after another match. */
    private String split() {
        List<String> parts = new ArrayList<>();
        int from = 0;
        while (search.find()) {
            if (search.start(0) < search.length() && search.end(0) > from) {
                parts.add(search.text(from, search.start(0)));
                from = search.end(0);
            }
        }
        parts.add(search.text(from, search.length()));
        return Json.strings(parts.stream());
    }

    private String replaced() {
        int wanted = options.containsKey("n") ? number("n", 0, Integer.MAX_VALUE) : isGlobal ? 0 : 1;
        var result = new StringBuilder();
        int from = 0;
        for (int match = 1; (wanted == 0 || match <= wanted) && search.find(); match++) {
            if (match >= wanted) {
                result.append(search.text(from, search.start(0)));
                Matcher escape = REPLACEMENT_ESCAPE.matcher(requireNonNull(options.get("replacement")));
                while (escape.find()) {
                    escape.appendReplacement(result, "");
                    requireRoom(result.append(meaningOf(escape.group(1))));
                }
                requireRoom(escape.appendTail(result));
                from = search.end(0);
            }
        }
        return result.append(search.text(from, search.length())).toString();
    }

    private String meaningOf(String escaped) {
        if (escaped.equals("\\")) {
            return escaped;
        }
        int group = escaped.equals("&") ? 0 : Integer.parseInt(escaped);
        return group > pattern.groups() ? "" : Strings.nullToEmpty(search.group(group));
    }

    private void requireRoom(StringBuilder result) {
        if (result.length() > 2L * search.length() + JsonbWriter.MAX_CHARACTERS) {
            throw SqlState.LIMIT_EXCEEDED.error("the matches of a regular expression make too long a result");
        }
    }
}
