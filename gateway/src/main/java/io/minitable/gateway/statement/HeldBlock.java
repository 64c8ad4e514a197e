package io.minitable.gateway.statement;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Mutation;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a block has asked for under {@code minitable.transactions = buffered}. Nothing leaves the gateway before {@code COMMIT}, so a
 * rollback or a lost connection leaves no trace.
 *
 * <p>Tablets do not have the block's writes, so whatever would read them is refused.
 */
public final class HeldBlock implements AutoCloseable {
    private static final int MAX_TABLES = 1_000;

    /** How much the block held at a savepoint. */
    record Mark(
            int definitions,
            Map<Long, Long> rowsByTableId,
            CommitOrder.Mark order,
            @Nullable Run run) {}

    /** The latest statements, if they are to one table and need a round of their own to go last, and what the block held before them. */
    private record Run(Written written, long rowsBefore, CommitOrder.Mark orderBefore) {}

    /**
     * The writes to one table.
     *
     * @param table as the first of their statements was planned on it, under its name in the catalog
     */
    public record Written(Table.Stored table, HeldRows rows) {}

    private final CommitOrder order = new CommitOrder();
    private final HeldDefinitions definitions = new HeldDefinitions(this::noteDefinition);
    private final Map<Long, Written> byTableId = new LinkedHashMap<>();

    /** A statement that has queried its own table and written rows to it. It has a round to itself, since the next may overwrite what it has copied. */
    private @Nullable StatementContext selfCopier;

    private boolean hasShownRows;

    /** By table, how many deleted rows it has been given. */
    private final Map<String, Long> handedOut = new HashMap<>();

    private final Recipes recipes = new Recipes();

    private @Nullable Run run;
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
            StatementContext statement,
            Table.Stored table,
            List<Write> writes,
            Map<Key, HeldRows.Recipe> offered,
            Supplier<HeldRows> empty) {
        Written written = byTableId.get(table.id());
        if (written == null) {
            if (byTableId.size() == MAX_TABLES) {
                throw SqlState.LIMIT_EXCEEDED.error("a block can write to at most " + MAX_TABLES + " tables");
            }
            written = new Written(table, empty.get());
            byTableId.put(table.id(), written);
        }
        long before = written.rows().count();
        boolean onlyRemoves = writes.stream().allMatch(HeldBlock::removes);
        if (before == 0 || (selfCopier != null && !selfCopier.equals(statement))) {
            order.startRound();
        } else if (!onlyRemoves) {
            order.followRemovals(table.id(), writes.stream().anyMatch(HeldBlock::removes));
        }
        Set<String> sources = statement.queriedTables();
        selfCopier = !onlyRemoves && sources.contains(table.name()) ? statement : null;
        HeldRows rows = written.rows();
        Map<Key, HeldRows.Recipe> forUnwritten = new HashMap<>(Maps.filterKeys(offered, key -> !rows.has(key)));
        List<CompletableFuture<WriteResult>> results = written.rows().add(statement, order.roundOf(table.id()), writes);
        if (written.rows().count() > before) {
            if (!order.endsWith(table.id())) {
                run = order.wouldGoEarly(table.id()) && !HeldDefinitions.isHeld(table.id())
                        ? new Run(written, before, order.mark())
                        : null;
            }
            order.addWrites(written.table().name(), table.id(), writes.stream().anyMatch(HeldBlock::removes), sources);
            List<Key> keys = IntStream.range(0, writes.size())
                    .filter(i -> results.get(i).resultNow().applied())
                    .mapToObj(i -> writes.get(i).key())
                    .toList();
            keepRecipes(table.id(), before, keys, forUnwritten);
        }
        return results;
    }

    private static boolean removes(Write write) {
        return write.kind() == Mutation.Kind.DELETE;
    }

    /** Until the client has seen a row, no write can be a total of rows that it erases, and only a checkpoint needs a recipe. */
    private void keepRecipes(long tableId, long writesBefore, List<Key> keys, Map<Key, HeldRows.Recipe> forUnwritten) {
        if (!hasShownRows) {
            recipes.clear();
        }
        Map<Key, HeldRows.Recipe> batch = new HashMap<>();
        for (Key key : keys) {
            recipes.remove(tableId, key);
            batch.compute(key, (_, _) -> forUnwritten.remove(key));
        }
        recipes.add(tableId, writesBefore, batch);
    }

    private void noteDefinition(String table) {
        run = null;
        order.addDefinition(table);
    }

    /** Gives the last statements a round of their own, since they may be a checkpoint, and their table's earlier ones copies. */
    void end() {
        if (run != null) {
            Table.Stored table = run.written().table();
            order.rollBackTo(run.orderBefore());
            order.startRound();
            order.addWrites(table.name(), table.id(), true, Set.of());
            run.written().rows().moveAllBut(run.rowsBefore(), order.roundOf(table.id()));
        }
    }

    void noteQueried(Set<String> tables) {
        hasShownRows |= !tables.isEmpty();
    }

    /** Notes that a DELETE has returned rows of this table. */
    public void noteHandedOut(String table, long rows) {
        hasShownRows = true;
        handedOut.merge(table, rows, Long::sum);
    }

    /** By table id, the writes that are to be sent: none to a table that the block has gone on to drop or truncate. */
    public Map<Long, Written> due() {
        return new LinkedHashMap<>(Maps.filterValues(
                byTableId,
                written -> written.rows().count() > 0
                        && !definitions.hasEnded(written.table().id())));
    }

    /** As {@link HeldRows#prepare}. */
    public long prepare(StatementContext context, Written written) {
        return written.rows()
                .prepare(context, written.table(), recipes.of(written.table().id()));
    }

    /** What the commit is to do in turn, once the {@link #due} writes are {@linkplain #prepare prepared}. */
    public List<CommitOrder.Action> actions(StatementContext context) {
        Map<Long, Written> due = due();
        return order.actions(due.keySet(), new BlockFacts(context, due, definitions.net(), handedOut));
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
        return new Mark(definitions.count(), counts, order.mark(), run);
    }

    void rollBackTo(Mark mark) {
        definitions.keepFirst(mark.definitions());
        order.rollBackTo(mark.order());
        run = mark.run();
        recipes.keepFirst(mark.rowsByTableId());
        byTableId.forEach(
                (id, written) -> written.rows().keepFirst(mark.rowsByTableId().getOrDefault(id, 0L)));
    }

    @Override
    public void close() {
        byTableId.values().forEach(written -> written.rows().close());
        byTableId.clear();
    }
}
