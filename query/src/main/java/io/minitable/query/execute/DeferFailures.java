package io.minitable.query.execute;

import com.google.common.collect.Streams;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.lower.GuardSubqueries;
import io.minitable.sql.rewrite.ShareCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.With;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Makes an uncorrelated subquery fail only if some row reaches it, as in PostgreSQL. Servers and the engine compute such a
 * subquery first. So once a query has failed, each is tried alone, and one that fails is replaced by its error.
 *
 * <pre>
 * CASE WHEN n &gt; 9 THEN (SELECT sum(1 / x) FROM t) END  →  CASE WHEN n &gt; 9 THEN error('division by zero') END
 * </pre>
 *
 * @param failedReads the reads whose servers met an error in a value, by name
 * @param runner runs a query to its end
 */
record DeferFailures(Map<String, MinitableException> failedReads, Consumer<Relation> runner) {
    private static final String REACHED = "a value has caused an error, perhaps in subquery ";

    /** Whether some value is at fault, and not the query or the cluster. */
    static boolean isOfValue(MinitableException failure) {
        return failure.state().isDataException() || failure.is(SqlState.CARDINALITY_VIOLATION);
    }

    static boolean hasSubquery(Relation query) {
        return Trees.containsScalar(query, Subquery.class::isInstance);
    }

    /** The query with no subquery that is bound to fail. Throws the error of a read that it needs anyway. */
    Relation apply(Relation query) {
        Relation unshared = withoutFailingTables(query, query);
        Relation deferred = Trees.replaceAll(
                unshared, part -> part instanceof Subquery subquery ? deferred(subquery, unshared) : part);
        requireReads(deferred);
        return withoutUnreached(deferred);
    }

    /**
     * A correlated subquery cannot be tried alone, and the engine runs a part with its {@linkplain GuardSubqueries#hasOwnOrder own order}
     * whatever the outer rows are. So each such subquery is replaced by an error that names it, and is put back if a trial of the whole query raises that.
     */
    private Relation withoutUnreached(Relation query) {
        Map<Scalar, String> names = new HashMap<>();
        for (Set<String> reached = new HashSet<>(); ; ) {
            Relation trial = Trees.replaceAll(query, part -> {
                String name =
                        isUnguarded(part, query) ? names.computeIfAbsent(part, _ -> REACHED + names.size()) : null;
                return name == null || reached.contains(name)
                        ? part
                        : raising(SqlState.FEATURE_NOT_SUPPORTED.error(name), part);
            });
            if (trial.equals(query)) {
                return query;
            }
            try {
                runner.accept(trial);
                return trial;
            } catch (MinitableException failure) {
                if (!names.containsValue(failure.getMessage()) || !reached.add(failure.getMessage())) {
                    throw failure;
                }
            }
        }
    }

    /** A common table may have an order too. */
    private static boolean isUnguarded(Scalar part, Relation query) {
        if (!(part instanceof Subquery subquery)) {
            return false;
        }
        Relation rows = subquery.relation();
        return ShareCommonTables.dependsOnWith(rows, query)
                || (!Trees.outerVariables(rows).isEmpty() && Trees.contains(rows, GuardSubqueries::hasOwnOrder));
    }

    private static Scalar raising(MinitableException failure, Scalar replaced) {
        return PlanFunction.FAILURE.call(
                replaced.type(), Constant.text(failure.state().code() + ": " + failure.getMessage()));
    }

    /** A common table that fails has no rows to share, so it is put back where it is used. */
    private Relation withoutFailingTables(Relation rows, Relation query) {
        if (!(rows instanceof With table)) {
            return Trees.mapChildren(rows, child -> withoutFailingTables(child, query));
        }
        Relation definition = withoutFailingTables(table.definition(), query);
        if (failureOf(definition, definition, query).isPresent()) {
            return withoutFailingTables(
                    Trees.rewrite(
                            table.body(),
                            operator -> operator instanceof Relation.Raw use
                                            && use.sql().equals(table.name())
                                    ? new Project(
                                            definition,
                                            Streams.zip(
                                                            use.columns().stream(),
                                                            definition.columns().stream(),
                                                            Binding::new)
                                                    .toList())
                                    : operator),
                    query);
        }
        var within = new DeferFailures(failedReads, part -> runner.accept(new With(table.name(), definition, part)));
        return new With(table.name(), definition, within.withoutFailingTables(table.body(), table.body()));
    }

    private Scalar deferred(Subquery subquery, Relation query) {
        Relation rows = subquery.relation();
        return failureOf(rows, subquery.kind() == Scalar.SubqueryKind.ANY ? rows : alone(subquery), query)
                .map(failure -> raising(failure, subquery))
                .orElse(subquery);
    }

    /** The error that these rows of the query are bound to have, as far as the trial, which computes them, can run alone. */
    private Optional<MinitableException> failureOf(Relation rows, Relation trial, Relation query) {
        try {
            requireReads(rows);
            if (Trees.outerVariables(rows).isEmpty() && !ShareCommonTables.dependsOnWith(rows, query)) {
                runner.accept(trial);
            }
            return Optional.empty();
        } catch (MinitableException failure) {
            if (!isOfValue(failure)) {
                throw failure;
            }
            return Optional.of(failure);
        }
    }

    private static Relation alone(Subquery subquery) {
        return new Project(
                Values.ONE_ROW,
                List.of(new Binding(new Variable(Integer.MAX_VALUE, "alone", subquery.type()), subquery)));
    }

    private void requireReads(Relation query) {
        failedReads.forEach((name, failure) -> {
            if (Trees.reads(query, name)) {
                throw failure;
            }
        });
    }
}
