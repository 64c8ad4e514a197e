package io.minitable.sql.digits;

import com.google.common.collect.Streams;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses text that would have other trailing zeros than PostgreSQL's. Where numerics of mixed scales go through an array,
 * a percentile or the like, no recipe follows them, and all get the largest scale. As numbers they are still right.
 */
public final class LostScales {
    private static final Set<String> PICKING = Set.of("percentile_disc", "mode", "any_value");
    private static final Set<String> ROUNDING =
            Set.of("round", "trunc", "floor", "ceil", "sign", "trim_scale", ArrayFunctions.WITH_SCALE);

    private final Scope scope;
    private final Set<Variable> lost = new HashSet<>();

    private LostScales(Scope scope) {
        this.scope = scope;
    }

    public static void check(Relation query, Variables variables) {
        var scales = new LostScales(new Scope(variables, Set.of()));
        Relation _ = new OuterDigits(scales.scope, operator -> {
                    scales.follow(operator);
                    return operator;
                })
                .rewrite(query);
    }

    private void follow(Relation operator) {
        Relation rows = CompareExactly.rowsOf(operator);
        if (operator.scalars().stream().anyMatch(scalar -> Scalars.contains(scalar, part -> isWrongText(part, rows)))) {
            throw Errors.unsupported(
                    "text of numerics whose scales were mixed in an array, a series, a percentile or a set operation",
                    "Give them one scale, as in round(value, 2), or pass them through trim_scale.");
        }
        List<Binding> bindings = switch (operator) {
            case Relation.Project project -> project.bindings();
            case Relation.Aggregation groups ->
                Stream.concat(groups.keys().stream(), groups.aggregates().stream())
                        .toList();
            case Relation.Windowing windowing -> windowing.windows();
            case Relation.Unnest unnest -> unnest.arrays();
            case Relation.Values values -> cells(values);
            default -> List.of();
        };
        bindings.stream().filter(each -> isLost(each.value(), rows)).forEach(each -> lost.add(each.variable()));
        if (operator instanceof Relation.SetOperation || operator instanceof Relation.Recursion) {
            followByPosition(operator);
        }
    }

    private static List<Binding> cells(Relation.Values values) {
        return values.rows().stream()
                .flatMap(row -> Streams.zip(values.columns().stream(), row.stream(), Binding::new))
                .toList();
    }

    private void followByPosition(Relation operator) {
        boolean isUnion = operator instanceof Relation.SetOperation set && set.operator() == SetOperator.UNION;
        for (Relation side : operator.inputs()) {
            for (int position = 0; position < operator.columns().size(); position++) {
                Variable column = operator.columns().get(position);
                Variable given = side.columns().get(position);
                boolean yieldsValues = operator instanceof Relation.Recursion
                        || side.equals(operator.inputs().getFirst());
                if ((lost.contains(given) && (isUnion || yieldsValues))
                        || (!isUnion && yieldsValues && isMixed(given, side) && !isMixed(column, operator))) {
                    lost.add(column);
                }
            }
        }
    }

    private boolean isWrongText(Scalar part, Relation rows) {
        PgType kind = part.type().kind().isArray()
                ? part.type().kind().element()
                : part.type().kind();
        boolean isText = Coercions.isString(kind) || kind == PgType.JSON || kind == PgType.JSONB;
        boolean spellsDigits = part instanceof Scalar.Cast
                || part instanceof Scalar.Raw
                || (part instanceof Call call && !call.name().equals("to_char"));
        return isText && spellsDigits && part.children().stream().anyMatch(child -> isLost(child, rows));
    }

    private boolean isLost(Scalar value, Relation rows) {
        boolean isArray = value.type().kind().isArray();
        SqlType number = isArray ? value.type().element() : value.type();
        if (!number.isFixedNumeric()) {
            return false;
        }
        return switch (value) {
            case Variable variable -> lost.contains(variable);
            case Constant(List<?> elements, var _) ->
                elements.stream().anyMatch(each -> each instanceof BigDecimal given && given.scale() != number.scale());
            case Scalar.Subquery subquery -> {
                Variable column = subquery.relation().columns().getFirst();
                yield lost.contains(column) || (isArray && isMixed(column, subquery.relation()));
            }
            case Scalar.Window window -> isLost(window.function(), rows);
            case Call call when ROUNDING.contains(call.name()) -> false;
            case Scalar.Cast cast when isArray && widens(cast) -> true;
            case Call series
            when series.name().equals("generate_series") -> {
                Scalar start = series.arguments().getFirst();
                yield start.type().scale() != number.scale() || isMixed(start, rows);
            }
            default -> {
                boolean mixes = isArray || (value instanceof Aggregate picked && PICKING.contains(picked.name()));
                yield value.children().stream()
                        .anyMatch(child -> isLost(child, rows) || (mixes && isMixed(child, rows)));
            }
        };
    }

    private static boolean widens(Scalar.Cast array) {
        SqlType from = array.value().type();
        return from.kind().isArray()
                && Numbers.isExact(from.element())
                && from.element().scale() < array.type().element().scale();
    }

    private boolean isMixed(Scalar value, Relation rows) {
        return value.type().isFixedNumeric()
                && new RecipeSource(scope, rows).mixedScale(value).isPresent();
    }
}
