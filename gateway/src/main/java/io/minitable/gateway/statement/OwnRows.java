package io.minitable.gateway.statement;

import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.query.execute.ReadSettings;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes a query see what its transaction has written, which no tablet has. It can where the query picks such a table's rows by their whole
 * keys. The scan is then replaced by those rows:
 *
 * <pre>
 * Filter(id IN (1, 2))          Filter(id IN (1, 2))
 *   Scan(t)               ->      Scan(the rows 1 and 2, as the transaction has left them)
 * </pre>
 */
final class OwnRows implements AutoCloseable {
    static final OwnRows NONE = new OwnRows(Map.of(), () -> {});

    /** Rows up to this size are not counted, so that small statements never depend on the budget. */
    private static final long FREE_BYTES = 2 << 20;

    private final Map<Relation, Relation> byScan;
    private final Runnable release;

    private OwnRows(Map<Relation, Relation> byScan, Runnable release) {
        this.byScan = byScan;
        this.release = release;
    }

    /** Reads the rows. Fails with 0A000 if a block's query cannot see them. An implicit block is committed instead. */
    static OwnRows of(StatementContext context, Relation query, ReadSettings reads) {
        HeldBlock held = context.held();
        if (held.isEmpty()) {
            return NONE;
        }
        Map<Relation.Scan, Set<Key>> wanted = new LinkedHashMap<>();
        Optional<String> unseen = pickKeys(context, query, reads, wanted);
        if (unseen.isEmpty()) {
            return wanted.isEmpty() ? NONE : read(context, wanted);
        } else if (held.isImplicit()) {
            context.commitEarly();
            return NONE;
        }
        throw SqlState.FEATURE_NOT_SUPPORTED.error(
                "this statement would have to see the block's own changes to \"" + unseen.get()
                        + "\", which are held until COMMIT",
                "Read those rows by their whole keys, without _commit_ts or a sample, or commit first.");
    }

    /** Finds the keys of each scan that meets the transaction's writes. Returns the name of a table for which that is not enough. */
    private static Optional<String> pickKeys(
            StatementContext context, Relation query, ReadSettings reads, Map<Relation.Scan, Set<Key>> wanted) {
        HeldBlock held = context.held();
        // A snapshot that began now would be without the writes, even once they have been committed.
        boolean seesNone = context.session().transaction().isRepeatable();
        List<Relation.Scan> scans = Trees.scans(query).stream()
                .filter(scan -> scan.table() instanceof Table.Stored table
                        && (seesNone
                                || HeldDefinitions.isHeld(table.id())
                                || held.rowsOf(table.id()).isPresent()))
                .distinct()
                .toList();
        if (scans.isEmpty()) {
            return Optional.empty();
        }
        List<Relation> operators = Trees.operators(PushFiltersDown.apply(query));
        for (Relation.Scan scan : scans) {
            var table = (Table.Stored) scan.table();
            Optional<Set<Key>> keys = keysOf(scan, table.schema(), operators);
            if (seesNone || keys.isEmpty()) {
                return Optional.of(table.name());
            }
            boolean isOwn = held.hasAny(table.id(), List.copyOf(keys.get()));
            if (!isOwn && !HeldDefinitions.isHeld(table.id())) {
                continue;
            }
            if (scan.samplePercent() != null
                    || reads.sample() != null
                    || reads.readAt().isPresent()
                    || held.rowsOf(table.id()).filter(HeldRows::isRevisable).isPresent()
                    || (isOwn && Trees.containsScalar(query, scan.columns().getLast()::equals))) {
                return Optional.of(table.name());
            }
            wanted.put(scan, keys.get());
        }
        return Optional.empty();
    }

    /** Empty unless each use of the scan is under a condition on the whole key. */
    private static Optional<Set<Key>> keysOf(Relation.Scan scan, TableSchema schema, List<Relation> operators) {
        Set<Key> keys = new TreeSet<>();
        long uses = operators.stream().filter(scan::equals).count();
        for (Relation operator : operators) {
            if (operator instanceof Relation.Filter filter && filter.input().equals(scan)) {
                KeySelection picked = KeySelection.of(schema, scan.columns(), Scalars.conjuncts(filter.condition()));
                if (!picked.isPoints()) {
                    return Optional.empty();
                }
                keys.addAll(picked.keys());
                uses--;
            }
        }
        return uses == 0 && operators.contains(scan) ? Optional.of(keys) : Optional.empty();
    }

    private static OwnRows read(StatementContext context, Map<Relation.Scan, Set<Key>> wanted) {
        Map<Relation, Relation> byScan = new HashMap<>();
        Claim claim = context.services().memory().claim(Use.KEPT);
        var bytes = new AtomicLong();
        try {
            wanted.forEach((scan, keys) -> {
                var table = (Table.Stored) scan.table();
                List<@Nullable Object[]> rows = new ArrayList<>();
                context.held()
                        .rowsOf(table.id())
                        .ifPresent(held -> held.read(context, List.copyOf(keys), row -> {
                            table.schema().requireUndropped(_ -> true, row.dropped());
                            rows.add(Rows.ofScan(table.schema(), row.key(), row.bytes(), row.commitTimestamp()));
                            if (bytes.addAndGet(InParallel.sizeBytes(rows.getLast())) > FREE_BYTES) {
                                claim.require(bytes.get(), "the rows that this transaction has written");
                            }
                        }));
                byScan.put(
                        scan,
                        new Relation.Scan(
                                new Table.Virtual(table.name(), table.columns(), () -> rows), scan.columns(), null));
            });
        } catch (RuntimeException failure) {
            claim.close();
            throw failure;
        }
        return new OwnRows(byScan, claim::close);
    }

    /** The query, or a part of it, over the rows that were read. */
    Relation applyTo(Relation query) {
        return byScan.isEmpty()
                ? query
                : Trees.rewrite(
                        query,
                        operator ->
                                operator instanceof Relation.Scan ? byScan.getOrDefault(operator, operator) : operator);
    }

    BoundQuery applyTo(BoundQuery query) {
        return byScan.isEmpty()
                ? query
                : new BoundQuery(applyTo(query.relation()), query.parameterTypes(), query.variables());
    }

    @Override
    public void close() {
        release.run();
    }
}
