package io.minitable.gateway.statement;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a block has asked for under {@code minitable.transactions = buffered}. Nothing leaves the gateway before {@code COMMIT}, so a
 * rollback or a lost connection leaves no trace.
 *
 * <p>Tablets do not have the block's writes, so whatever would read them is refused.
 *
 * <p>The writes fall into <em>rounds</em>, which the commit sends one after another. A table's first statement has a round to itself. Only
 * it and earlier ones can have read the table, so what they copied is stored before anything later overwrites the original. All the rows
 * of a table that the block has made or emptied go in its first round, so that no other table's failure leaves it half filled.
 */
public final class HeldBlock implements AutoCloseable {
    private static final int MAX_TABLES = 1_000;

    /** How much the block held at a savepoint. */
    record Mark(int definitions, Map<Long, Long> rowsByTableId) {}

    /**
     * The writes to one table.
     *
     * @param table as the first of their statements was planned on it, under its name in the catalog
     */
    public record Written(Table.Stored table, HeldRows rows, long firstRound) {}

    /** One table's writes of one round. */
    public record Step(long round, long tableId) {}

    private final HeldDefinitions definitions = new HeldDefinitions();

    private final Map<Long, Written> byTableId = new LinkedHashMap<>();

    /** In a round, the table that was written last comes last, since it may hold a loader's checkpoint. */
    private final SequencedSet<Step> steps = new LinkedHashSet<>();

    private long round;

    /** The statement that has the present round to itself. */
    private @Nullable StatementContext opener;

    private Privilege needed = Privilege.ANALYST;

    /** The user may lose a right while the block is open. */
    void requireAtCommit(Privilege privilege) {
        needed = Comparators.max(needed, privilege);
    }

    public HeldDefinitions definitions() {
        return definitions;
    }

    /** The kind of user that may commit it. */
    public Privilege needed() {
        return needed;
    }

    /** Holds a statement's writes to a table of the block's {@linkplain HeldDefinitions#applyTo catalog}, as {@link HeldRows#add} does. */
    public List<CompletableFuture<WriteResult>> add(
            StatementContext statement, Table.Stored table, List<Write> writes, Supplier<HeldRows> empty) {
        Written written = byTableId.get(table.id());
        if (written == null) {
            if (byTableId.size() == MAX_TABLES) {
                throw SqlState.LIMIT_EXCEEDED.error("a block can write to at most " + MAX_TABLES + " tables");
            }
            written = new Written(table, empty.get(), ++round);
            byTableId.put(table.id(), written);
            opener = statement;
        } else if (opener != null && !opener.equals(statement)) {
            round++;
            opener = null;
        }
        var step = new Step(HeldDefinitions.isHeld(table.id()) ? written.firstRound() : round, table.id());
        if (step.round() == round) {
            steps.addLast(step);
        }
        return written.rows().add(statement, step.round(), writes);
    }

    /** By table id, the writes that are to be sent: none to a table that the block has gone on to drop or truncate. */
    public Map<Long, Written> due() {
        return new LinkedHashMap<>(Maps.filterValues(
                byTableId,
                written -> written.rows().count() > 0
                        && !definitions.hasEnded(written.table().id())));
    }

    /** In the order in which they are to be sent. */
    public List<Step> steps() {
        return List.copyOf(steps);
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

    @Override
    public void close() {
        byTableId.values().forEach(written -> written.rows().close());
        byTableId.clear();
    }
}
