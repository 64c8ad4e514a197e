package io.minitable.sql.generated;

import io.minitable.sql.function.Regex;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.regex.FormerPatterns;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives an expression the meaning that it had in release 0.4. A generated column is computed at each read, so a function that is mended
 * would otherwise change stored rows, and move them between the sites of a sample.
 */
final class FormerMeanings {
    private static final Constant CONTROLS_AND_SPACE = Constant.text(
            IntStream.rangeClosed(1, ' ').mapToObj(Character::toString).collect(Collectors.joining()));

    private FormerMeanings() {}

    /** Only patterns that are read otherwise today are marked, so the others still equal those of queries. */
    static Scalar ofPatterns(Scalar expression) {
        return Trees.replace(expression, part -> {
            if (part instanceof Call call
                    && call.name().matches("~\\*?|substring|regexp_.*")
                    && call.arguments().get(1) instanceof Constant(String pattern, var _)
                    && hasChanged(pattern, flagsOf(call))) {
                List<Scalar> arguments = new ArrayList<>(call.arguments());
                arguments.set(1, Constant.text(FormerPatterns.MARK + pattern));
                return new Call(call.name(), arguments, call.type());
            }
            return part;
        });
    }

    private static String flagsOf(Call call) {
        int place = call.name().equals("regexp_replace") ? 3 : 2;
        return place < call.arguments().size() && call.arguments().get(place) instanceof Constant(String flags, var _)
                ? Regex.optionsIn(call.name(), flags)
                : call.name().equals("~*") ? "i" : "";
    }

    private static boolean hasChanged(String pattern, String flags) {
        return !Regex.tree(pattern, flags, false).equals(Regex.tree(FormerPatterns.MARK + pattern, flags, false))
                || !Regex.tree(pattern, flags, true).equals(Regex.tree(FormerPatterns.MARK + pattern, flags, true));
    }

    /** Casts of text took control characters for space. */
    static Scalar ofCasts(Scalar expression) {
        return Trees.replace(
                expression,
                part -> part instanceof Cast(Scalar text, SqlType type)
                                && Coercions.isString(text.type().kind())
                                && (Numbers.isNumber(type) || type.equals(SqlType.BOOLEAN))
                        ? new Cast(Scalars.call("btrim", text, CONTROLS_AND_SPACE), type)
                        : part);
    }
}
