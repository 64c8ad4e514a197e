package io.minitable.sql.function;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** DuckDB SQL with {@code {0}} where the first argument goes. Two opening braces stand for one. */
public final class Template {
    private static final Pattern HOLE = Pattern.compile("\\{\\{|\\{([0-9]+)\\}");
    private static final Pattern VOLATILE = Pattern.compile("random\\(|uuid|java_clock");
    private static final Pattern STRING = Pattern.compile("'[^']*'");
    private static final Pattern NULL_BRANCH = Pattern.compile("nullif\\(|(THEN|ELSE) NULL|NULL THEN");
    private static final Pattern REPEATING = Pattern.compile("(?<!invoke\\()lambda |nullif\\(|split_part\\(");
    private static final int MAX_REPEATED_CHARACTERS = 80;

    /** The start of the SQL of every volatile call. */
    static final String DRAW = "invoke(lambda drawn";

    private Template() {}

    /** A string literal that is safe to put inside a template. */
    static String text(String value) {
        return Literals.text(value).replace("{", "{{");
    }

    /** SQL that fails with the SQLSTATE when it is evaluated. */
    public static String error(String code, String message) {
        return "error(" + text(code + ": " + message) + ")";
    }

    /**
     * An argument that the template repeats is passed through a lambda unless it is short, so that it is evaluated once
     * and nested calls do not double the text at each level. DuckDB allows no subquery inside a lambda, so those are
     * passed through too. So is a draw that DuckDB would repeat, for each element of a list or inside one of its macros.
     */
    public static String fill(String template, List<String> arguments) {
        String sql = substituted(template, arguments);
        return makesNulls(template) ? opaque(sql) : sql;
    }

    /**
     * Hides a value's statistics. When they show that a filter on one column is true or NULL, DuckDB may test only that
     * the column is not NULL, which is wrong for a CASE that makes or removes NULLs.
     */
    static String opaque(String sql) {
        return "invoke(lambda chosen: chosen, " + sql + ")";
    }

    private static boolean makesNulls(String template) {
        if (!template.contains("CASE ") && !template.contains("nullif(")) {
            return false;
        }
        String code = STRING.matcher(template).replaceAll("");
        return NULL_BRANCH.matcher(code).find() || code.split("CASE ", -1).length > code.split(" ELSE ", -1).length;
    }

    private static String substituted(String template, List<String> arguments) {
        int[] uses = new int[arguments.size()];
        HOLE.matcher(template)
                .results()
                .filter(hole -> hole.group(1) != null)
                .forEach(hole -> uses[Integer.parseInt(hole.group(1))]++);
        Set<Integer> shared = new TreeSet<>();
        IntStream.range(0, uses.length)
                .filter(index -> uses[index] > 1 && isCostly(arguments.get(index)))
                .forEach(shared::add);
        IntStream.range(0, uses.length)
                .filter(index -> uses[index] > 0
                        && arguments.get(index).contains(DRAW)
                        && REPEATING.matcher(template).find())
                .forEach(shared::add);
        if (!shared.isEmpty() || template.contains("lambda ")) {
            IntStream.range(0, uses.length)
                    .filter(index -> uses[index] > 0 && arguments.get(index).contains("(SELECT "))
                    .forEach(shared::add);
        }
        String body = HOLE.matcher(template).replaceAll(hole -> {
            int index = hole.group(1) == null ? -1 : Integer.parseInt(hole.group(1));
            return Matcher.quoteReplacement(
                    index < 0 ? "{" : shared.contains(index) ? "a" + index : arguments.get(index));
        });
        if (shared.isEmpty()) {
            return body;
        }
        return "invoke(lambda " + shared.stream().map(index -> "a" + index).collect(joining(", ")) + ": " + body + ", "
                + shared.stream().map(arguments::get).collect(joining(", ")) + ")";
    }

    static String fill(String template, String... arguments) {
        return fill(template, List.of(arguments));
    }

    private static boolean isCostly(String sql) {
        return sql.length() > MAX_REPEATED_CHARACTERS
                || sql.contains("(SELECT ")
                || VOLATILE.matcher(sql).find();
    }
}
