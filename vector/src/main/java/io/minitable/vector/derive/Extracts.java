package io.minitable.vector.derive;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.text.Terms;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * An expression as a function of the parts that it takes out of its texts: {@code upper(doc ->> 'os')} is {@code upper} of {@code doc
 * ->> 'os'}. Parts of unique texts mostly repeat. As a column of its own a part is coded, so the rest is computed once for each of its
 * values, and every other expression with that part finds it cached.
 *
 * @param rest has a variable in the place of each part
 * @param parts by those variables
 */
record Extracts(Scalar rest, Map<Variable, Scalar> parts) {
    /** Empty if nothing is gained, because a text is used whole too or the expression only casts one part. */
    static Optional<Extracts> of(Scalar expression, boolean isInPlace) {
        if (isPart(isInPlace ? withoutCasts(expression) : expression, false)) {
            return Optional.empty();
        }
        BiMap<Scalar, Variable> found = HashBiMap.create();
        Scalar rest = without(expression, false, found);
        Set<Variable> stillUsed = Set.copyOf(Trees.variables(rest));
        return found.isEmpty()
                        || found.keySet().stream()
                                .anyMatch(part -> !Collections.disjoint(Trees.variables(part), stillUsed))
                ? Optional.empty()
                : Optional.of(new Extracts(rest, found.inverse()));
    }

    static Scalar withoutCasts(Scalar expression) {
        return expression instanceof Cast cast ? withoutCasts(cast.value()) : expression;
    }

    /** A scalar is guarded if some rows may not reach it. */
    private static Scalar without(Scalar scalar, boolean isGuarded, Map<Scalar, Variable> found) {
        if (isPart(scalar, isGuarded)) {
            return found.computeIfAbsent(scalar, _ -> new Variable(found.size(), "extracted part", scalar.type()));
        }
        boolean guards = !(scalar instanceof Cast
                || (scalar instanceof Call call && call.function().isStrict()));
        return scalar.map(child -> without(
                child, isGuarded || (guards && !child.equals(scalar.children().getFirst())), found));
    }

    /** A part is computed for all the rows, so a guarded one must not fail, as a cast of text to JSON may. */
    private static boolean isPart(Scalar scalar, boolean isGuarded) {
        Scalar whole = scalar;
        while (whole instanceof Call call && Terms.takesPart(call)) {
            whole = Terms.unrelabelled(call.arguments().getFirst());
        }
        return scalar instanceof Call
                && (whole instanceof Variable || (!isGuarded && whole instanceof Cast(Variable _, var _)))
                && InPlace.computes(scalar);
    }

    /** What a variable of the rest stands for. */
    Scalar meaningOf(Variable variable) {
        return parts.getOrDefault(variable, variable);
    }
}
