package io.minitable.sql.rewrite;

import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What can be proved to differ between rows. Each answer is false where there is no proof. */
public final class Distinctions {
    private Distinctions() {}

    /**
     * Whether a value differs wherever a column does: it is the column, a date so many days from a constant one, or the column's date.
     *
     * @param isDaily whether no two of the column's times are on one day
     */
    public static boolean tellsApart(Scalar value, Scalar column, boolean isDaily) {
        return value.equals(column)
                || switch (value) {
                    case Cast cast ->
                        (keepsTime(cast)
                                        || (isDaily
                                                && cast.type().is(PgType.DATE)
                                                && isTime(cast.value().type())))
                                && tellsApart(cast.value(), column, isDaily);
                    case Call call ->
                        Set.of("+", "-").contains(call.name())
                                && call.type().is(PgType.DATE)
                                && call.arguments().getFirst() instanceof Constant start
                                && start.value() != null
                                && call.arguments().getLast().equals(column);
                    default -> false;
                };
    }

    public static boolean isSeries(Scalar set) {
        return set instanceof Call call && call.name().equals("generate_series");
    }

    /** Whether it is a series of times whose step is some days or months. */
    public static boolean isDailySeries(Scalar set) {
        return isSeries(set)
                && set.children().getLast() instanceof Constant(Interval step, var _)
                && step.micros() == 0
                && Math.min(step.days(), step.months()) >= 0;
    }

    public static boolean isTime(SqlType type) {
        return type.is(PgType.DATE) || type.is(PgType.TIMESTAMP) || type.is(PgType.TIMESTAMPTZ);
    }

    /** Whether it leaves a time as it is. A session's zone is a call of its own, and never a cast. */
    public static boolean keepsTime(Cast cast) {
        return isTime(cast.value().type())
                && isTime(cast.type())
                && !cast.type().is(PgType.DATE)
                && cast.type().equals(SqlType.of(cast.type().kind()));
    }

    /** Whether a value is another constant text or integer in each branch of the unions under some rows, as a series' name is. */
    public static boolean labelsBranches(Scalar value, Relation rows) {
        List<Optional<Object>> labels = labelsOf(value, rows).toList();
        return !labels.contains(Optional.empty()) && Set.copyOf(labels).size() == labels.size();
    }

    private static Stream<Optional<Object>> labelsOf(Scalar value, Relation rows) {
        return switch (rows) {
            case Relation.SetOperation union
            when union.all()
                    && union.operator() == SetOperator.UNION
                    && union.columns().contains(value) ->
                union.inputs().stream()
                        .flatMap(side ->
                                labelsOf(side.columns().get(union.columns().indexOf(value)), side));
            case Relation.Project project
            when value instanceof Scalar.Variable ->
                labelsOf(Trees.substitute(value, Trees.definitions(project.bindings())), project.input());
            case Relation.Filter filter -> labelsOf(value, filter.input());
            default ->
                Stream.of(
                        value instanceof Constant constant
                                        && (value.type().is(PgType.TEXT)
                                                || value.type().is(PgType.INT4))
                                        && !Trees.contains(rows, Relation.SetOperation.class::isInstance)
                                ? Optional.ofNullable(constant.value())
                                : Optional.empty());
        };
    }
}
