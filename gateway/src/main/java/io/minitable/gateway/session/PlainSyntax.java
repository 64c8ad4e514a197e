package io.minitable.gateway.session;

import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.FromItem;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the statements that mean the same whether their parameters get values before they are bound or after. Where the
 * binder needs a value that it lacks, as for {@code LIMIT $1} or {@code format($1, a)}, it makes a tree that is fit only
 * to be described. So this lists what is known to be safe, and takes everything else for unsafe.
 */
final class PlainSyntax {
    private static final Set<String> OPERATORS = Set.of(
            "+", "-", "*", "||", "=", "<>", "<", "<=", ">", ">=", "and", "or", "not", "is null", "is distinct from");
    private static final Set<String> FUNCTIONS = Set.of("coalesce", "greatest", "least");

    private PlainSyntax() {}

    static boolean isPlain(@Nullable Statement statement) {
        return switch (statement) {
            case Query query ->
                query.body() instanceof Query.Select select
                        && query.equals(Query.select(select.items(), select.from(), select.where()))
                        && select.from().stream().allMatch(PlainSyntax::isTable)
                        && select.items().stream().allMatch(item -> isPlain(item.value(), true))
                        && isPlain(select.where(), true);
            case Statement.Insert insert ->
                insert.source().body() instanceof Query.Values values
                        && insert.source().equals(Query.of(values))
                        && arePlain(values.rows().stream().flatMap(List::stream), true)
                        && (insert.onConflict() == null
                                || isPlain(
                                        insert.onConflict().assignments(),
                                        insert.onConflict().where()));
            case Statement.Update update -> isPlain(update.assignments(), update.where());
            case Statement.Delete delete -> isPlain(delete.where(), true);
            case null, default -> false;
        };
    }

    private static boolean isTable(FromItem item) {
        return (item instanceof FromItem.Aliased aliased ? aliased.item() : item) instanceof FromItem.TableName table
                && table.samplePercent() == null;
    }

    private static boolean isPlain(List<Statement.Assignment> assignments, @Nullable Expression where) {
        return arePlain(assignments.stream().map(Statement.Assignment::value), true) && isPlain(where, true);
    }

    private static boolean isPlain(@Nullable Expression expression, boolean takesParameters) {
        return switch (expression) {
            case null -> true;
            case Expression.Literal _, Expression.ColumnName _, Expression.Star _, Expression.Default _ -> true;
            case Expression.Parameter _ -> takesParameters;
            case Expression.Cast cast -> isPlain(cast.value(), takesParameters);
            case Expression.Operator operator ->
                arePlain(operator.operands().stream(), takesParameters && OPERATORS.contains(operator.name()));
            case Expression.Call call ->
                arePlain(
                        call.arguments().stream(),
                        takesParameters && FUNCTIONS.contains(call.name().name()));
            case Expression.Case choice ->
                isPlain(choice.operand(), takesParameters)
                        && isPlain(choice.otherwise(), takesParameters)
                        && arePlain(
                                choice.branches().stream().flatMap(when -> Stream.of(when.condition(), when.result())),
                                takesParameters);
            default -> false;
        };
    }

    private static boolean arePlain(Stream<Expression> expressions, boolean takesParameters) {
        return expressions.allMatch(expression -> isPlain(expression, takesParameters));
    }
}
