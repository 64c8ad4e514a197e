package io.minitable.sql.rewrite;

import io.minitable.core.Column;
import io.minitable.core.TableSchema;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.util.Set;
import java.util.function.Predicate;

/** What can be proved about the NULLs of an expression. Each answer is false where there is no proof. */
public final class Nulls {
    /** These have a value whenever all their arguments have one. */
    private static final Set<String> ALWAYS_VALUED = Set.of(
            "+",
            "-",
            "*",
            "/",
            "%",
            "||",
            "abs",
            "floor",
            "date_trunc",
            "to local",
            "to instant",
            "split_part",
            "lower",
            "upper",
            "left",
            "right",
            "substr",
            "btrim",
            "ltrim",
            "rtrim",
            "reverse",
            "replace",
            "regexp_replace",
            "length",
            "md5");

    private Nulls() {}

    /** Whether the value is NULL wherever the parts that pass the test are. {@code coalesce(x, 0)} is not NULL with {@code x}. */
    public static boolean isNullWith(Scalar value, Predicate<Scalar> isNull) {
        boolean isStrict = value instanceof Cast
                || (value instanceof Call call && call.function().isStrict());
        return isNull.test(value) || (isStrict && value.children().stream().anyMatch(part -> isNullWith(part, isNull)));
    }

    /** Whether an expression over the columns of a relation has a value in each of its rows. */
    public static boolean isNeverNull(Scalar value, Relation rows) {
        return isNeverNull(value, part -> isValuedIn(part, rows));
    }

    private static boolean isNeverNull(Scalar value, Predicate<Scalar> isValued) {
        Predicate<Scalar> ofPart = part -> isNeverNull(part, isValued);
        return isValued.test(value)
                || switch (value) {
                    case Constant constant -> constant.value() != null;
                    case Cast cast -> !cast.value().type().is(PgType.JSONB) && ofPart.test(cast.value());
                    case Call call
                    when call.name().equals("coalesce") ->
                        call.arguments().stream().anyMatch(ofPart);
                    case Call call ->
                        ALWAYS_VALUED.contains(call.name())
                                && call.arguments().stream().distinct().allMatch(ofPart);
                    default -> false;
                };
    }

    /** Whether the operators themselves show it: by the column's definition, or by a condition that its NULLs fail. */
    private static boolean isValuedIn(Scalar value, Relation rows) {
        int position = rows.columns().indexOf(value);
        return switch (rows) {
            case Scan scan ->
                position >= 0 && scan.table() instanceof Table.Stored table && isValuedIn(table.schema(), position);
            case Filter filter -> rejectsNull(filter.condition(), value::equals) || isValuedIn(value, filter.input());
            case Project project ->
                position >= 0 && isNeverNull(project.bindings().get(position).value(), project.input());
            case Aggregation groups ->
                position >= 0
                        && position < groups.keys().size()
                        && groups.groupingSets().isEmpty()
                        && isNeverNull(groups.keys().get(position).value(), groups.input());
            case Join join ->
                (join.kind() == JoinKind.INNER && rejectsNull(join.condition(), value::equals))
                        || (!join.kind().keepsRight() && isValuedIn(value, join.left()))
                        || (!join.kind().keepsLeft() && isValuedIn(value, join.right()));
            case SetOperation both ->
                position >= 0
                        && both.inputs().stream()
                                .allMatch(side -> isValuedIn(side.columns().get(position), side));
            case Sort _, Limit _, Windowing _, Unnest _ ->
                isValuedIn(value, rows.inputs().getFirst());
            default -> false;
        };
    }

    /** The variables of a generated column are parts of the key. */
    private static boolean isValuedIn(TableSchema schema, int position) {
        if (position >= schema.columns().size()) {
            return false;
        }
        Column column = schema.columns().get(position);
        return column.notNull()
                || schema.keyColumns().contains(position)
                || (column.isGenerated()
                        && isNeverNull(GeneratedColumns.of(schema).expressionAt(position), Variable.class::isInstance));
    }

    /** Whether a condition fails wherever the parts that pass the test are NULL. */
    static boolean rejectsNull(Scalar condition, Predicate<Scalar> isNull) {
        Predicate<Scalar> isNullToo = part -> isNullWith(part, isNull);
        return Scalars.conjuncts(condition).stream().anyMatch(test -> switch (test) {
            case Call or
            when or.name().equals("or") -> or.arguments().stream().allMatch(each -> rejectsNull(each, isNull));
            case Call not
            when not.name().equals("not")
                    && not.arguments().getFirst() instanceof Call inner
                    && inner.name().equals("is null") ->
                isNullToo.test(inner.arguments().getFirst());
            case Call call
            when Comparisons.isComparison(call.name()) ->
                call.arguments().stream().anyMatch(isNullToo);
            case Call call
            when call.name().equals("in") -> isNullToo.test(call.arguments().getFirst());
            default -> isNullToo.test(test);
        });
    }
}
