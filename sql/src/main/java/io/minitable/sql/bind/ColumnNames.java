package io.minitable.sql.bind;

import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.ArrayOf;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.Case;
import io.minitable.sql.syntax.Expression.Cast;
import io.minitable.sql.syntax.Expression.ColumnName;
import io.minitable.sql.syntax.Expression.Field;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.sql.syntax.Expression.Subquery;
import io.minitable.sql.syntax.Expression.SubqueryKind;
import io.minitable.sql.syntax.Query;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The name that PostgreSQL gives a result column that has no alias. */
final class ColumnNames {
    private ColumnNames() {}

    static String of(Expression expression) {
        return strong(expression).orElseGet(() -> switch (expression) {
            case Cast cast -> cast.type().name();
            case Case _ -> "case";
            case Operator operator
            when operator.isCollate() -> of(operator.operands().getFirst());
            default -> "?column?";
        });
    }

    /** A name that shows through a cast or the {@code ELSE} of a {@code CASE}. */
    private static Optional<String> strong(@Nullable Expression expression) {
        return switch (expression) {
            case ColumnName column -> Optional.of(column.parts().getLast());
            case Call call -> Optional.of(call.name().name());
            case Field field -> Optional.of(field.name());
            case ArrayOf _ -> Optional.of("array");
            case Cast cast -> strong(cast.value());
            case Case choice -> strong(choice.otherwise());
            case Operator operator
            when operator.name().startsWith("[") || operator.isCollate() ->
                strong(operator.operands().getFirst());
            case Operator operator when operator.name().equals("overlaps") -> Optional.of("overlaps");
            case Subquery subquery ->
                Optional.of(
                        subquery.kind() == SubqueryKind.SCALAR
                                ? first(subquery.query())
                                : subquery.kind().name().toLowerCase(Locale.ROOT));
            case null, default -> Optional.empty();
        };
    }

    private static String first(Query query) {
        return switch (query.body()) {
            case Query.Select select ->
                Objects.requireNonNullElseGet(
                        select.items().getFirst().alias(),
                        () -> of(select.items().getFirst().value()));
            case Query.SetOperation set -> first(set.left());
            case Query.Nested nested -> first(nested.query());
            case Query.Values _ -> "column1";
        };
    }
}
