package io.minitable.gateway.statement;

import com.google.common.collect.Comparators;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * What a block has asked for under {@code minitable.transactions = buffered}. Nothing leaves the gateway before {@code COMMIT}, so a
 * rollback or a lost connection leaves no trace. The commit is not atomic: it carries out the definitions, and then writes table by table.
 *
 * <p>Tablets do not have the block's writes, so whatever would read them is refused.
 */
public final class HeldBlock implements AutoCloseable {
    private static final int MAX_TABLES = 1_000;

    /** How much the block held at a savepoint. */
    record Mark(int definitions, Map<Long, Long> rowsByTableId) {}

    private record Written(Catalog.Table table, HeldRows rows) {}

    private final HeldDefinitions definitions = new HeldDefinitions();

    /** The table that was written last comes last, since it may hold a loader's checkpoint. */
    private final SequencedMap<Long, Written> byTableId = new LinkedHashMap<>();

    private Privilege needed = Privilege.ANALYST;

    /** The user may lose a right while the block is open. */
    void requireAtCommit(Privilege privilege) {
        needed = Comparators.max(needed, privilege);
    }

    public HeldDefinitions definitions() {
        return definitions;
    }

    /** The writes to a table of the block's {@linkplain HeldDefinitions#applyTo catalog}, for one more to be added. */
    public HeldRows rowsOf(Catalog.Table table, Supplier<HeldRows> empty) {
        Written written = byTableId.get(table.id());
        if (written == null && byTableId.size() == MAX_TABLES) {
            throw SqlState.LIMIT_EXCEEDED.error("a block can write to at most " + MAX_TABLES + " tables");
        }
        written = written == null ? new Written(table, empty.get()) : written;
        byTableId.putLast(table.id(), written);
        return written.rows();
    }

    /** Refuses a query of a table that the block has written to, made or emptied. */
    void requireUnwritten(Relation query) {
        if (isEmpty()) {
            return;
        }
        for (Relation.Scan scan : Trees.scans(query)) {
            if (scan.table() instanceof Table.Stored table) {
                Written written = byTableId.get(table.id());
                if (HeldDefinitions.isHeld(table.id())
                        || (written != null && written.rows().count() > 0)) {
                    throw unseen(table.name());
                }
            }
        }
    }

    /** Refuses a read of rows that the block has written. */
    public void requireUnwritten(long tableId, List<Key> keys) {
        Written written = byTableId.get(tableId);
        if (written != null && keys.stream().anyMatch(written.rows()::has)) {
            throw unseen(written.table().name());
        }
    }

    private static MinitableException unseen(String table) {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "this statement would have to see the block's own changes to \"" + table
                        + "\", which are held until COMMIT",
                "Commit first, or use autocommit.");
    }

    boolean isEmpty() {
        return byTableId.isEmpty() && definitions.count() == 0;
    }

    Mark mark() {
        Map<Long, Long> counts = new LinkedHashMap<>();
        byTableId.forEach((id, written) -> counts.put(id, written.rows().count()));
        return new Mark(definitions.count(), counts);
    }

    void rollBackTo(Mark mark) {
        definitions.keepFirst(mark.definitions());
        byTableId.forEach(
                (id, written) -> written.rows().keepFirst(mark.rowsByTableId().getOrDefault(id, 0L)));
    }

    /** The context must be outside any block. If a table has changed since the block used it, this fails before it has any effect. */
    void commit(StatementContext context) {
        Controllers controllers = context.services().controllers();
        context.markUnrepeatable();
        context.session().require(needed, "COMMIT");
        Catalog before = definitions.count() > 0
                ? context.confirmedCatalog()
                : controllers.currentCatalog(context.cancellation());
        definitions.requireSameTables(before);
        List<Written> due = byTableId.values().stream()
                .filter(written -> written.rows().count() > 0 && !definitions.hasEnded(written.table()))
                .toList();
        for (Written written : due) {
            controllers.requireOutcomesIn(before, written.table().name(), context.cancellation());
            var _ = present(written.table(), definitions.applyTo(before));
        }
        definitions.carryOut(context);
        for (Written written : due) {
            send(written, context);
        }
    }

    /** The tablets may know of another gateway's TRUNCATE or DROP before this gateway's catalog does. */
    private static void send(Written written, StatementContext context) {
        Table.Stored table =
                present(written.table(), context.services().cluster().catalog());
        try {
            written.rows().send(context, table);
        } catch (MinitableException failure) {
            throw failure.is(SqlState.UNDEFINED_TABLE) ? changedMeanwhile(table.name()) : failure;
        }
    }

    /** A table that the block has made is found by its name, since it has only now got its id. */
    private static Table.Stored present(Catalog.Table used, Catalog catalog) {
        return catalog.table(used.name())
                .filter(now -> now.id() == used.id() || HeldDefinitions.isHeld(used.id()))
                .filter(now ->
                        now.descriptor().getSchema().equals(used.descriptor().getSchema()))
                .map(now -> new Table.Stored(now.name(), now.id(), now.schema()))
                .orElseThrow(() -> changedMeanwhile(used.name()));
    }

    static MinitableException changedMeanwhile(String table) {
        return SqlState.SERIALIZATION_FAILURE.error(
                "\"" + table + "\" was created, altered, truncated or dropped while this block was open",
                "Run the transaction again.");
    }

    @Override
    public void close() {
        byTableId.values().forEach(written -> written.rows().close());
        byTableId.clear();
    }
}
