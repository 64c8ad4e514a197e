package io.minitable.sql.bind;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.LiteralKind;
import io.minitable.sql.syntax.FromItem;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.tree.Table;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code set_config} runs while its statement is bound, so it is allowed only where the statement is sure to reach it. */
final class Effects {
    private final Set<Call> reached = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Call> skipped = Collections.newSetFromMap(new IdentityHashMap<>());

    /** For a query that will be run. */
    void allowIn(Query query, Namespace namespace) {
        if (!(query.body() instanceof Query.Select select)
                || !isAbsentOr(query.limit(), LiteralKind.NUMBER, "[1-9][0-9]*")
                || query.offset() != null
                || select.having() != null) {
            return;
        }
        boolean keepsAll = isAbsentOr(select.where(), LiteralKind.BOOLEAN, "true");
        Table.Virtual settings = select.from().size() == 1 && query.with().isEmpty()
                ? settingsIn(select.from().getFirst(), namespace)
                : null;
        if (keepsAll && (settings != null || select.from().isEmpty())) {
            select.items().forEach(item -> allowIn(item.value()));
        } else if (settings != null) {
            List<Call> calls = select.items().stream()
                    .map(Query.Item::value)
                    .filter(item -> setsWhatIsAskedFor(item, select.where()))
                    .map(Call.class::cast)
                    .toList();
            if (calls.stream().allMatch(call -> hasRowFor(call, settings))) {
                calls.forEach(this::allowIn);
            } else if (calls.size() == select.items().size()
                    && select.groupBy().isEmpty()
                    && query.order().isEmpty()) {
                reached.addAll(calls);
                skipped.addAll(calls);
            }
        } else if (keepsAll && select.from().size() == 1) {
            allowIn(select.from().getFirst());
        }
    }

    private static boolean isAbsentOr(@Nullable Expression clause, LiteralKind kind, String pattern) {
        return clause == null
                || (clause instanceof Expression.Literal literal
                        && literal.kind() == kind
                        && literal.text().matches(pattern));
    }

    private void allowIn(FromItem item) {
        if (item instanceof FromItem.Aliased aliased) {
            allowIn(aliased.item());
        } else if (item instanceof FromItem.FunctionRows function) {
            allowIn(function.call());
        }
    }

    /** Tools ask {@code WHERE name = '…'} whether the server has the setting. */
    private static boolean setsWhatIsAskedFor(Expression item, @Nullable Expression condition) {
        return item instanceof Call call
                && isSetConfig(call)
                && !call.arguments().isEmpty()
                && condition instanceof Expression.Operator test
                && test.name().equals("=")
                && test.operands().getFirst() instanceof Expression.ColumnName column
                && column.parts().getLast().equals("name")
                && test.operands().getLast() instanceof Expression.Literal name
                && name.equals(call.arguments().getFirst());
    }

    private static boolean hasRowFor(Call call, Table.Virtual settings) {
        String name = ((Expression.Literal) call.arguments().getFirst()).text();
        return settings.rows().get().stream().anyMatch(row -> name.equals(row[0]));
    }

    private static Table.@Nullable Virtual settingsIn(FromItem item, Namespace namespace) {
        if (item instanceof FromItem.Aliased aliased) {
            return aliased.columns().isEmpty() ? settingsIn(aliased.item(), namespace) : null;
        }
        return item instanceof FromItem.TableName table
                        && table.name().name().equals("pg_settings")
                        && namespace.table(table.name()).orElse(null) instanceof Table.Virtual settings
                ? settings
                : null;
    }

    /** It does not recurse, since the depth of the expression has not been checked yet. */
    private void allowIn(Expression item) {
        Queue<Expression> waiting = new ArrayDeque<>(List.of(item));
        while (!waiting.isEmpty()) {
            switch (waiting.remove()) {
                case Call call
                when !call.name().name().equals("coalesce") && call.filter() == null -> {
                    reached.add(call);
                    waiting.addAll(call.arguments());
                }
                case Expression.Cast cast -> waiting.add(cast.value());
                case Expression.Operator operator
                when !operator.name().matches("and|or") -> waiting.addAll(operator.operands());
                default -> {}
            }
        }
    }

    private static boolean isSetConfig(Call call) {
        return call.name().name().equals("set_config");
    }

    /** Whether the call is in the list of a query that is sure to have no rows. */
    boolean skips(Call call) {
        return skipped.contains(call);
    }

    void check(Call call) {
        if (isSetConfig(call) && !reached.contains(call)) {
            throw Errors.unsupported(
                    "set_config under a condition, beside a table or in EXPLAIN",
                    "Call it in a SELECT of its own, or use SET.");
        }
    }
}
