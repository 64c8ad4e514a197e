package io.minitable.sql.lookup;

import com.google.common.collect.Streams;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A test of a row against a value from elsewhere, as in {@code url = links.target} or {@code url LIKE sites.name || '/%'}. It fails for NULL. */
record Match(Scalar own, String operator, Scalar supplied) {
    /** Those of the conditions that test some columns against others, each with its own side first. */
    static List<Match> allIn(List<Scalar> conditions, List<Variable> own, List<Variable> supplied) {
        return eitherWayRound(conditions).stream()
                .filter(match -> isOver(match.own, own) && isOver(match.supplied, supplied))
                .toList();
    }

    /** Those of the conditions that could narrow keys, once for each side that could be the key. */
    static List<Match> eitherWayRound(List<Scalar> conditions) {
        List<Match> matches = new ArrayList<>();
        for (Scalar condition : conditions) {
            if (condition instanceof Call call && call.arguments().size() == 2) {
                Scalar first = call.arguments().getFirst();
                Scalar last = call.arguments().getLast();
                Optional<String> mirrored = Conditions.mirrored(call.name()).filter(operator -> !operator.equals("<>"));
                mirrored.ifPresent(operator -> matches.add(new Match(last, operator, first)));
                if (mirrored.isPresent() || KeySelection.PREFIX_TESTS.contains(call.name())) {
                    matches.add(new Match(first, call.name(), last));
                }
            }
        }
        return matches;
    }

    static List<Match> equalities(List<? extends Scalar> own, List<? extends Scalar> supplied) {
        return Streams.zip(own.stream(), supplied.stream(), (one, other) -> new Match(one, "=", other))
                .toList();
    }

    /** Whether the expression is computed from some of these columns, and from nothing else. */
    static boolean isOver(Scalar expression, List<Variable> columns) {
        Set<Variable> used = Trees.variables(expression);
        return Trees.isMovable(expression) && !used.isEmpty() && columns.containsAll(used);
    }

    boolean isEquality() {
        return operator.equals("=");
    }

    /** Otherwise a supplied value may have to be converted before it can be part of a key. */
    boolean isOfOneType() {
        return own.type().equals(supplied.type())
                || Stream.of(own, supplied).allMatch(side -> side.type().isInteger())
                || Stream.of(own, supplied)
                        .allMatch(side ->
                                side.type().is(PgType.TEXT) || side.type().is(PgType.VARCHAR));
    }

    Match withOwn(Scalar replacement) {
        return new Match(replacement, operator, supplied);
    }

    /** The condition on a row, given the supplied value. */
    Scalar against(Object value) {
        return new Call(operator, List.of(own, new Constant(value, supplied.type())), SqlType.BOOLEAN);
    }
}
