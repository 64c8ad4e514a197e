package io.minitable.gateway.write;

import com.google.common.base.Suppliers;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.InParallel;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.digits.LostScales;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a write's subqueries one answer. Its expressions are computed many times: for each batch of rows, for rows that have
 * changed meanwhile, and for RETURNING. So they all read the tables as they were before the first row was written, and
 * a subquery that does not depend on the row is replaced by its result.
 */
final class Subqueries implements AutoCloseable {
    /** Results up to this size are not counted, so that small statements never depend on the budget. */
    private static final long FREE_BYTES = 256 << 10;

    private static final int ROW_OVERHEAD_BYTES = 24;

    private final StatementContext context;
    private final BoundWrite write;

    /** The binder may use one subquery in several places, as for BETWEEN. */
    private final IdentityHashMap<Relation, Scalar> values = new IdentityHashMap<>();

    private final IdentityHashMap<Relation, Relation> lists = new IdentityHashMap<>();
    private final Map<Integer, List<@Nullable Object[]>> commonTables = new HashMap<>();
    private @Nullable BlockSnapshot snapshot;
    private long heldBytes;
    private final Claim claim;

    Subqueries(StatementContext context, BoundWrite write) {
        this.context = context;
        this.write = write;
        this.claim = context.services().memory().claim(Use.KEPT);
    }

    /** The write to run in place of the given one. */
    BoundWrite fix() {
        List<Scalar> expressions = new ArrayList<>();
        BoundWrite _ = map(expression -> {
            expressions.add(expression);
            return expression;
        });
        List<Scalar> withSubqueries = expressions.stream()
                .filter(expression -> Scalars.contains(expression, Subquery.class::isInstance))
                .toList();
        if (!withSubqueries.isEmpty()) {
            // A subquery's result no longer shows that its scales were mixed.
            LostScales.check(select(write.target(), withSubqueries), write.variables());
        }
        if (expressions.stream().anyMatch(Subqueries::readsTable)) {
            Relation rows = switch (write.action()) {
                case BoundWrite.Insert insert -> insert.source();
                case BoundWrite.Update update -> new Relation.Filter(write.target(), update.condition());
                case BoundWrite.Delete delete -> new Relation.Filter(write.target(), delete.condition());
            };
            snapshot =
                    context.pin(new BoundQuery(select(rows, expressions), write.parameterTypes(), write.variables()));
        }
        return map(expression -> fix(expression, false));
    }

    static boolean readsTable(Scalar expression) {
        return Scalars.contains(
                expression,
                part -> part instanceof Subquery subquery
                        && Trees.scans(subquery.relation()).stream()
                                .anyMatch(scan -> scan.table() instanceof Table.Stored));
    }

    /** Replaces each expression that is computed for a row. The source of an INSERT is one query, and stays. */
    private BoundWrite map(UnaryOperator<Scalar> mapper) {
        BoundWrite.Action action = switch (write.action()) {
            case BoundWrite.Insert(Relation source, List<Integer> given, BoundWrite.OnConflict conflict)
            when conflict != null ->
                new BoundWrite.Insert(
                        source,
                        given,
                        new BoundWrite.OnConflict(
                                conflict.excluded(),
                                map(conflict.assignments(), mapper),
                                mapper.apply(conflict.condition())));
            case BoundWrite.Insert insert -> insert;
            case BoundWrite.Update update ->
                new BoundWrite.Update(map(update.assignments(), mapper), mapper.apply(update.condition()));
            case BoundWrite.Delete delete -> new BoundWrite.Delete(mapper.apply(delete.condition()));
        };
        List<Binding> returning = write.returning().stream()
                .map(item -> new Binding(item.variable(), mapper.apply(item.value())))
                .toList();
        return new BoundWrite(
                write.table(), write.target(), action, returning, write.parameterTypes(), write.variables());
    }

    private static List<BoundWrite.Assignment> map(
            List<BoundWrite.Assignment> assignments, UnaryOperator<Scalar> mapper) {
        return assignments.stream()
                .map(each -> new BoundWrite.Assignment(each.column(), mapper.apply(each.value())))
                .toList();
    }

    private Scalar fix(Scalar scalar, boolean isNested) {
        Scalar outer = scalar.map(operand -> fix(operand, isNested));
        if (!(outer instanceof Subquery subquery)) {
            return outer;
        }
        Relation relation = subquery.relation();
        // Computed apart, it could disagree with the other uses of a common table.
        boolean sharesRows = isNested && !CommonUse.allIn(relation).isEmpty();
        if (!sharesRows && Trees.outerVariables(relation).isEmpty()) {
            try {
                if (subquery.kind() != Scalar.SubqueryKind.ANY) {
                    return values.computeIfAbsent(relation, _ -> value(subquery));
                } else if (isVolatile(relation) || mayDiffer(relation)) {
                    return subquery.withRelation(lists.computeIfAbsent(relation, _ -> held(relation, rows(relation))));
                }
            } catch (MinitableException failure) {
                // No row may need it. If one does, the error comes again.
                if (!failure.state().isDataException() && !failure.is(SqlState.CARDINALITY_VIOLATION)) {
                    throw failure;
                }
            }
        }
        return subquery.withRelation(fixInside(Trees.rewrite(relation, operator -> readOnce(drawOnce(operator)))));
    }

    private Relation fixInside(Relation relation) {
        return relation.map(this::fixInside, scalar -> fix(scalar, true));
    }

    /** Gives all the uses of a common table that draws values the same rows. */
    private Relation drawOnce(Relation operator) {
        return CommonUse.at(operator)
                .filter(use -> isVolatile(use.rows())
                        && Trees.outerVariables(use.rows()).isEmpty())
                .map(use -> held(use.rows(), commonTables.computeIfAbsent(use.table(), _ -> rows(use.rows()))))
                .orElse(operator);
    }

    /** A system table has no snapshot, so its rows are kept once they have been asked for. */
    private static Relation readOnce(Relation operator) {
        return operator instanceof Relation.Scan scan && scan.table() instanceof Table.Virtual table
                ? new Relation.Scan(
                        new Table.Virtual(table.name(), table.columns(), Suppliers.memoize(table.rows()::get)),
                        scan.columns(),
                        scan.samplePercent())
                : operator;
    }

    private static boolean isVolatile(Relation relation) {
        return Trees.containsScalar(relation, Scalars::isVolatile);
    }

    /** Whether it could give other rows for the same snapshot. A list that cannot need not be held in memory. */
    private static boolean mayDiffer(Relation relation) {
        return Trees.contains(
                relation,
                operator -> operator instanceof Relation.Limit
                        || operator instanceof Relation.Windowing
                        || (operator instanceof Relation.Scan scan
                                && (scan.samplePercent() != null || scan.table() instanceof Table.Virtual)));
    }

    private Scalar value(Subquery subquery) {
        @Nullable
        Object[] row = rows(select(Relation.Values.ONE_ROW, List.of(subquery))).getFirst();
        // A large constant would swell the text of every query.
        return InParallel.sizeBytes(row) > FREE_BYTES
                        && !isVolatile(subquery.relation())
                        && !mayDiffer(subquery.relation())
                ? subquery
                : new Scalar.Constant(row[0], subquery.type());
    }

    private Relation held(Relation relation, List<@Nullable Object[]> rows) {
        return ExactDigits.holding(
                relation.columns(),
                rows,
                write.variables(),
                (columns, values) -> new Relation.Scan(
                        new Table.Virtual("subquery", Plan.fields(columns), () -> values), columns, null));
    }

    private Relation select(Relation input, List<Scalar> outputs) {
        return new Relation.Project(
                input,
                outputs.stream()
                        .map(output -> write.variables().bind("output", output))
                        .toList());
    }

    private List<@Nullable Object[]> rows(Relation query) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        try (Rows computed = context.compute(new BoundQuery(query, write.parameterTypes(), write.variables()))) {
            for (@Nullable Object[] row = computed.next(); row != null; row = computed.next()) {
                hold(ROW_OVERHEAD_BYTES + InParallel.sizeBytes(row));
                rows.add(row);
            }
        }
        return rows;
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        if (heldBytes > FREE_BYTES) {
            claim.require(heldBytes, "the results of this write's subqueries");
        }
    }

    @Override
    public void close() {
        claim.close();
        context.releaseOwnRows();
        if (snapshot != null) {
            snapshot.close();
        }
    }
}
