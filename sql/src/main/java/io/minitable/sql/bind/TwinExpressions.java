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
 * Keeps apart the expressions of one select that are equal only because their parameters and constants have been worked out. A grouping
 * set makes NULL of a key that it leaves out, and so can tell {@code a + $1} from {@code a + $2}, and {@code a + 2} from
 * {@code a + (1 + 1)}. Each twin gets one {@code coalesce} more.
 */
final class TwinExpressions {
    private final BindContext context;

    /** For each value, the ways in which it was written. */
    private final Map<Scalar, List<List<Object>>> spellings = new HashMap<>();

    TwinExpressions(BindContext context) {
        this.context = context;
    }

    /** A constant operand stays one, as some functions need that. */
    Scalar operand(Supplier<Scalar> binder) {
        int start = context.spelling().size();
        Scalar value = binder.get();
        return value instanceof Constant ? value : apart(value, start);
    }

    /** A whole key or item of the select list, where a constant can be a key too. */
    Scalar whole(Supplier<Scalar> binder) {
        int start = context.spelling().size();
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
        List<Object> used = context.spelling();
        List<Object> spelling = List.copyOf(used.subList(start, used.size()));
        List<List<Object>> known = spellings.computeIfAbsent(value, _ -> new ArrayList<>());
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
