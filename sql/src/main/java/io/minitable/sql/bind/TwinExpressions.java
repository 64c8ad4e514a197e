package io.minitable.sql.bind;

import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps apart the expressions of one select that are equal only because of the values of their parameters. A grouping set makes
 * NULL of a key that it leaves out, and so can tell {@code a + $1} from {@code a + $2}. Each twin gets one {@code coalesce} more.
 */
final class TwinExpressions {
    private final BindContext context;

    /** For each value, the lists of parameters that it was written with. */
    private final Map<Scalar, List<List<Integer>>> spellings = new HashMap<>();

    TwinExpressions(BindContext context) {
        this.context = context;
    }

    /** A constant operand stays one, as some functions need that. */
    Scalar operand(Supplier<Scalar> binder) {
        int start = context.usedParameters().size();
        Scalar value = binder.get();
        return value instanceof Constant ? value : apart(value, start);
    }

    /** A whole key or item of the select list, where a constant can be a key too. */
    Scalar whole(Supplier<Scalar> binder) {
        int start = context.usedParameters().size();
        Scalar value = binder.get();
        return value instanceof Constant ? apart(value, start) : value;
    }

    private Scalar apart(Scalar value, int start) {
        if (Scalars.contains(
                value,
                part -> part instanceof Scalar.Aggregate
                        || part instanceof Scalar.Window
                        || part instanceof Scalar.Subquery
                        || ArrayFunctions.returnsSet(part))) {
            return value;
        }
        List<Integer> used = context.usedParameters();
        List<Integer> spelling = List.copyOf(used.subList(start, used.size()));
        List<List<Integer>> known = spellings.computeIfAbsent(value, _ -> new ArrayList<>());
        if (known.isEmpty() && (value instanceof Variable || value instanceof Constant)) {
            // A bare column or literal stays as it is.
            known.add(List.of());
        }
        if (!known.contains(spelling)) {
            known.add(spelling);
        }
        Scalar twin = value;
        for (int earlier = known.indexOf(spelling); earlier > 0; earlier--) {
            twin = marked(twin);
        }
        return twin;
    }

    /** The mark goes on the operands, so that a twin that is no key does not contain the one that is. */
    private Scalar marked(Scalar value) {
        Scalar inside = value.map(operand ->
                operand instanceof Constant ? operand : context.typing().call("coalesce", operand));
        return inside.equals(value) ? context.typing().call("coalesce", value) : inside;
    }
}
