package io.minitable.sql.execute;

import static io.minitable.sql.value.ValueOrder.compare;

import io.minitable.sql.digits.Recipe;
import io.minitable.sql.fetch.EngineValues;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The few expressions and comparisons that a {@link DirectQuery} computes in Java. */
final class DirectScalars {
    private static final Set<PgType> PLAIN =
            Set.of(PgType.TEXT, PgType.VARCHAR, PgType.BOOL, PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ);

    private DirectScalars() {}

    interface Evaluator {
        @Nullable
        Object valueIn(@Nullable Object[] row);
    }

    static boolean canCompute(Scalar scalar) {
        return scalar instanceof Variable
                || scalar instanceof Constant
                || ((Recipe.isMadeBy(scalar)
                                || (scalar instanceof Scalar.Raw raw
                                        && Numbers.inJava(raw).isPresent()))
                        && scalar.children().stream().allMatch(DirectScalars::canCompute));
    }

    /** Whether values of the type are equal exactly when their Java values are. */
    static boolean canGroup(SqlType type) {
        return type.isInteger() || PLAIN.contains(type.kind());
    }

    static boolean canCompare(SqlType type) {
        return canGroup(type) || Numbers.canAdd(type);
    }

    static Evaluator compile(Scalar scalar, List<Variable> columns) {
        if (Recipe.isMadeBy(scalar)) {
            List<Evaluator> parts = scalar.children().stream()
                    .map(part -> compile(part, columns))
                    .toList();
            return row -> Recipe.join(parts.stream()
                    .<@Nullable Object>map(part -> part.valueIn(row))
                    .toList());
        }
        if (scalar instanceof Scalar.Raw raw) {
            Numbers.Operation operation = Numbers.inJava(raw).orElseThrow();
            Evaluator first = compile(raw.arguments().getFirst(), columns);
            Evaluator last = raw.arguments().size() == 1
                    ? _ -> null
                    : compile(raw.arguments().getLast(), columns);
            return row -> operation.apply((Number) first.valueIn(row), (Number) last.valueIn(row));
        }
        if (scalar instanceof Constant constant) {
            Object value = EngineValues.toEngine(constant.value(), constant.type());
            return _ -> value;
        }
        int position = columns.indexOf(scalar);
        return row -> row[position];
    }

    static Comparator<@Nullable Object[]> order(SortKey key, List<Variable> columns) {
        Evaluator value = compile(key.value(), columns);
        return (oneRow, otherRow) -> {
            Object one = value.valueIn(oneRow);
            Object other = value.valueIn(otherRow);
            if (one == null || other == null) {
                return Boolean.compare((one == null) != key.nullsFirst(), (other == null) != key.nullsFirst());
            }
            return key.descending() ? compare(other, one) : compare(one, other);
        };
    }

    static Object merge(Merge merge, Object one, Object other) {
        return switch (merge) {
            case SUM -> Numbers.add((Number) one, (Number) other);
            case MIN -> compare(one, other) <= 0 ? one : other;
            case MAX -> compare(one, other) >= 0 ? one : other;
        };
    }
}
