package io.minitable.gateway.statement;

import com.google.common.base.Suppliers;
import io.minitable.core.SqlState;
import io.minitable.protocol.SessionListing;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Query.Item;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * {@code pg_cancel_backend} and {@code pg_terminate_backend}. The engine cannot reach sessions, so such a call must be a
 * result's first column. The engine computes the process id there, and the session is stopped as the row is sent.
 */
public final class Signals {
    public static final String CANCEL = "pg_cancel_backend";
    public static final String TERMINATE = "pg_terminate_backend";

    private Signals() {}

    /** The plan of a query whose first column is such a call. */
    static Optional<Plan> plan(Query query, Parameters parameters, StatementContext context) {
        if (!(query.body() instanceof Query.Select select)
                || select.items().isEmpty()
                || !(select.items().getFirst().value() instanceof Expression.Call call)
                || !(call.name().name().equals(CANCEL) || call.name().name().equals(TERMINATE))
                || call.arguments().size() != 1) {
            return Optional.empty();
        }
        String function = call.name().name();
        var processId = new Item(
                new Expression.Cast(call.arguments().getFirst(), TypeName.of("int4")),
                Objects.requireNonNullElse(select.items().getFirst().alias(), function));
        BoundQuery bound = Binder.bindQuery(withFirstItem(query, select, processId), context.namespace(), parameters);
        List<Table.Field> columns = new ArrayList<>(Plan.fields(bound.relation().columns()));
        columns.set(0, new Table.Field(columns.getFirst().name(), SqlType.BOOLEAN));
        return Optional.of(new Plan(
                bound.parameterTypes(),
                columns,
                () -> new Result(signalling(function, context.query(bound), context), count -> "SELECT " + count)));
    }

    private static Query withFirstItem(Query query, Query.Select select, Item first) {
        List<Item> items = new ArrayList<>(select.items());
        items.set(0, first);
        var body = new Query.Select(
                select.distinct(),
                select.distinctOn(),
                items,
                select.from(),
                select.where(),
                select.groupBy(),
                select.having(),
                select.windows());
        return new Query(query.with(), body, query.order(), query.limit(), query.offset(), query.withTies());
    }

    private static Rows signalling(String function, Rows processIds, StatementContext context) {
        Supplier<List<SessionListing>> sessions = Suppliers.memoize(
                () -> context.services().sessions().everywhere("", context.session(), context.cancellation()));
        return Rows.of(
                () -> {
                    @Nullable Object[] row = processIds.next();
                    if (row != null && row[0] instanceof Integer processId) {
                        row[0] = signal(function, processId, sessions.get(), context);
                    }
                    return row;
                },
                processIds::close);
    }

    private static boolean signal(
            String function, int processId, List<SessionListing> sessions, StatementContext context) {
        List<SessionListing> targets = sessions.stream()
                .filter(session -> session.getProcessId() == processId)
                .toList();
        if (targets.size() != 1) {
            // Each gateway draws its ids at random, so two can be the same.
            context.session()
                    .warn(
                            new SqlState("01000"),
                            "PID " + processId
                                    + (targets.isEmpty() ? " is not a session" : " is a session on two gateways"));
            return false;
        }
        if (!context.session().controls(targets.getFirst())) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.error(
                    "permission denied for " + function, "Only an admin may stop the sessions of other users.");
        }
        context.services().sessions().stop(targets.getFirst(), function.equals(TERMINATE), context.cancellation());
        return true;
    }
}
