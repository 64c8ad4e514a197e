package io.minitable.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.query.execute.ReadSettings;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a query see what its transaction has written, which no tablet has. Each scan that could meet a written key gets an {@link
 * Overlay}: the stored rows without the held keys, together with the held rows. Those are copied when the query starts, so neither a cursor
 * nor a write sees what is written afterwards. They count against the gateway's memory until this is closed.
 */
final class OwnRows implements AutoCloseable {
    /** Rows up to this size are not counted, so that small statements never depend on the budget. */
    private static final long FREE_BYTES = 256 << 10;

    /** A row's array, and the one that carries it into the engine. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    /** What the rows are read for. */
    enum Purpose {
        QUERY,
        /** A scan for the rows to change, which takes their commit timestamps only as the changes' conditions. */
        CHANGES,
        /** Several queries that are made of the parts of one, and may use any column. */
        PARTS
    }

    private final StatementContext context;
    private final Map<Relation.Scan, Overlay> byScan = new HashMap<>();
    private @Nullable Claim claim;
    private long heapBytes;

    private OwnRows(StatementContext context) {
        this.context = context;
    }

    /** Reads the rows. Fails if the query cannot see them, or they do not fit. */
    static OwnRows of(StatementContext context, Relation query, ReadSettings reads, Purpose purpose) {
        var own = new OwnRows(context);
        try {
            if (!context.held().isEmpty()) {
                own.read(query, reads, purpose);
            }
        } catch (RuntimeException failure) {
            own.close();
            throw failure;
        }
        return own;
    }

    private void read(Relation query, ReadSettings reads, Purpose purpose) {
        HeldBlock held = context.held();
        Set<Relation.Scan> scans = new LinkedHashSet<>();
        for (Relation.Scan scan : Trees.scans(query)) {
            if (scan.table() instanceof Table.Stored table) {
                if (HeldDefinitions.isHeld(table.id())
                        || held.rowsOf(table.id()).isPresent()) {
                    scans.add(scan);
                }
            }
        }
        if (scans.isEmpty()) {
            return;
        }
        ScanNeeds.of(query, scans).forEach((scan, needs) -> read(scan, needs, reads, purpose));
    }

    private void read(Relation.Scan scan, ScanNeeds needs, ReadSettings reads, Purpose purpose) {
        var table = (Table.Stored) scan.table();
        Optional<HeldRows> held = context.held().rowsOf(table.id());
        KeySelection wanted = needs.keysOf(scan);
        boolean isNew = HeldDefinitions.isHeld(table.id());
        if (!isNew && held.filter(rows -> rows.hasAny(wanted)).isEmpty()) {
            return;
        } else if (scan.samplePercent() != null
                || reads.sample() != null
                || reads.readAt().isPresent()) {
            throw unseen(table, "in a sample or at minitable.read_at");
        }
        int timestamp = scan.columns().size() - 1;
        boolean showsTimestamp = purpose != Purpose.CHANGES && needs.positions().contains(timestamp);
        List<Integer> positions = purpose == Purpose.PARTS
                ? IntStream.rangeClosed(0, timestamp).boxed().toList()
                : needs.positions();
        boolean hasStoredSide =
                !isNew && !(wanted.isPoints() && wanted.keys().stream().allMatch(held.orElseThrow()::has));
        var overlay = new Overlay(scan, positions, new ArrayList<>(), new ArrayList<>(), hasStoredSide);
        byScan.put(scan, overlay);
        TableSchema schema = table.schema();
        held.ifPresent(rows -> rows.read(context, wanted, (key, row) -> {
            if (hasStoredSide) {
                keep(overlay.keys(), key.values(schema.keyTypes()).toArray());
            }
            row.ifPresent(own -> {
                if (showsTimestamp) {
                    throw StatementContext.noTimestampYet();
                }
                schema.requireUndropped(positions::contains, own.dropped());
                @Nullable Object[] all = Rows.ofScan(schema, key, own.bytes(), own.commitTimestamp());
                @Nullable Object[] values = new Object[positions.size()];
                Arrays.setAll(values, i -> all[positions.get(i)]);
                keep(overlay.rows(), values);
            });
        }));
    }

    private void keep(List<@Nullable Object[]> list, @Nullable Object[] values) {
        heapBytes += ROW_OVERHEAD_BYTES + InParallel.sizeBytes(values);
        if (heapBytes > FREE_BYTES) {
            if (claim == null) {
                claim = context.services().memory().claim(Use.KEPT);
            }
            if (!claim.tryResize(heapBytes)) {
                throw SqlState.OUT_OF_MEMORY.error(
                        "the gateway has no memory left for the rows that this transaction has written and now reads",
                        "Read fewer keys or columns, or commit first.");
            }
        }
        list.add(values);
    }

    private static MinitableException unseen(Table.Stored table, String where) {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "the transaction's own changes to \"" + table.name() + "\" cannot be read " + where,
                "They are held until COMMIT. Read the table exactly and as it is now, or commit first.");
    }

    /** Whether queries stay as they are. */
    boolean isEmpty() {
        return byScan.isEmpty();
    }

    /** The query, or one that is made of its parts, over the rows that were read. */
    BoundQuery applyTo(BoundQuery query) {
        if (isEmpty()) {
            return query;
        }
        // A prepared statement keeps its bound query.
        Variables variables = query.variables().copy();
        Set<Relation.Scan> scans = new LinkedHashSet<>(Trees.scans(query.relation()));
        scans.retainAll(byScan.keySet());
        Map<Relation, Relation> replacements = new HashMap<>();
        ScanNeeds.of(query.relation(), scans)
                .forEach((scan, needs) ->
                        replacements.put(scan, requireNonNull(byScan.get(scan)).relation(needs, variables)));
        return new BoundQuery(
                Trees.rewrite(
                        query.relation(),
                        operator -> operator instanceof Relation.Scan
                                ? replacements.getOrDefault(operator, operator)
                                : operator),
                query.parameterTypes(),
                variables);
    }

    @Override
    public void close() {
        // A cached plan may outlive the query.
        byScan.values().forEach(overlay -> {
            overlay.rows().clear();
            overlay.keys().clear();
        });
        byScan.clear();
        if (claim != null) {
            claim.close();
        }
    }
}
