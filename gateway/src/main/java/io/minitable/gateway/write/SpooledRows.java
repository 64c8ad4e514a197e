package io.minitable.gateway.write;

import com.google.common.collect.Lists;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.gateway.statement.HeldBlock;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.HeldRows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.HeldLog.Effect;
import io.minitable.gateway.write.HeldLog.Entry;
import io.minitable.sql.rewrite.KeyRanges;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.tree.Table.Stored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Stands in for a table's tablets while a transaction is open, so that its statements run as they would on those, and give the same
 * counts and errors. Whether a write would be applied depends on its row, which the transaction's earlier writes or a read tell.
 *
 * <p>No lock keeps that true. Each key's net change has the condition under which all its statements were right, and the commit stages it
 * with that. If it misses, a block fails. Any other transaction {@linkplain #redo runs those statements again} on the newer row.
 */
final class SpooledRows implements HeldRows {
    /** What is kept on the heap of a statement that may be run again, besides its rule. */
    private static final int STATEMENT_BYTES = 200;

    /** Stands for the statement of an entry that a query has made. */
    private static final int QUERY = 0;

    /** How many rows that are read by their keys are on the heap before they are counted. */
    private static final int POINTS_AT_ONCE = 64;

    private final HeldBlock block;
    private Stored table;
    private final HeldLog log;
    private final boolean isAtomic;
    private final ReadSize readSize = new ReadSize(64, Spool.BATCH_ROWS);

    /** By their numbers, the statements that a rival could give another result. Any other write applies, or is a duplicate. */
    private final Map<Integer, HeldStatement> revisable = new HashMap<>();

    private int statements;
    private long firstDelete = Long.MAX_VALUE;

    private SpooledRows(StatementContext context, Stored table) {
        this.block = context.held();
        this.table = table;
        this.isAtomic = context.session().transaction().commitsAtomically();
        this.log = new HeldLog(context.services().spools(), context.services().memory());
    }

    /** Where the session's transaction holds its writes to the table. */
    static SpooledRows of(StatementContext context, Table source) {
        var table = new Stored(source.name(), source.id(), source.schema());
        return of(context.held().open(table, () -> new SpooledRows(context, table)));
    }

    static SpooledRows of(HeldBlock.Written written) {
        return (SpooledRows) written.rows();
    }

    @Override
    public void moveTo(Stored other) {
        table = other;
    }

    HeldStatement begin(Sender.Revision revision) {
        return new HeldStatement(++statements, revision);
    }

    HeldLog log() {
        return log;
    }

    /** Holds those of the changes that would be applied now. */
    Outcomes add(StatementContext context, HeldStatement statement, List<Change> changes) {
        Map<Key, Long> versions = new HashMap<>();
        List<Key> unknown = changes.stream()
                .filter(change -> change.isConditional() && !has(change.key()))
                .map(Change::key)
                .distinct()
                .toList();
        readSize.readAll(context, context.source(table), unknown, (keys, rows) -> {
            for (int i = 0; i < keys.size(); i++) {
                versions.put(keys.get(i), NetChanges.versionOf(rows.get(i)));
            }
        });
        context.markHeld();
        List<Change> applied = new ArrayList<>(changes.size());
        List<Change> missed = new ArrayList<>();
        for (Change change : changes) {
            (add(statement, change, versions.getOrDefault(change.key(), 0L)) ? applied : missed).add(change);
        }
        return new Outcomes(applied, missed, null);
    }

    /** @param storedVersion matters only for a conditional change to a key that is not held */
    private boolean add(HeldStatement statement, Change change, long storedVersion) {
        Optional<Change> net = log.last(change.key()).map(Entry::net);
        boolean applies = net.map(earlier -> NetChanges.follows(earlier, change))
                .orElseGet(() -> Premise.holds(change.write(), storedVersion));
        if (!applies) {
            net.filter(_ -> !statement.revision.failsOnMiss())
                    .ifPresent(same -> append(statement, Effect.UNAPPLIED, change, same));
            return false;
        }
        if (!change.leavesRow()) {
            firstDelete = Math.min(firstDelete, log.length());
        }
        append(
                statement,
                statement.revision.failsOnMiss() ? Effect.ADDED : Effect.APPLIED,
                change,
                net.map(earlier -> NetChanges.join(earlier, change, table.schema()))
                        .orElseGet(() -> firstNet(change, storedVersion)));
        statement.rows++;
        return true;
    }

    /**
     * A block that sets or deletes a row would have locked it in PostgreSQL, and its other statements may rely on that. So the row must stay
     * as it is, and not merely exist.
     */
    private Change firstNet(Change change, long storedVersion) {
        boolean needsAnyRow =
                Premise.of(change.write()) == Premise.ROW && change.write().ifCommitTimestamp() == 0;
        return needsAnyRow && isAtomic && !block.isImplicit()
                ? Change.of(change.write().ifUnchangedSince(storedVersion))
                : change;
    }

    private void append(HeldStatement statement, Effect effect, Change change, Change net) {
        if (block.isImplicit()
                && change.isConditional()
                && !statement.revision.failsOnMiss()
                && revisable.putIfAbsent(statement.number, statement) == null) {
            block.keepRevisable(STATEMENT_BYTES + statement.revision.heapBytes());
        }
        if (isRevisable() && has(change.key())) {
            // Running a key's statements again takes its whole chain onto the heap.
            block.keepRevisable(change.heapBytes());
        }
        log.append(new Entry(statement.number, effect, change, net));
    }

    /** The rows that a statement is to compute these changes from, given the stored ones. */
    List<Optional<Row>> see(
            StatementContext context, HeldStatement statement, List<Change> wanted, List<Optional<Row>> stored) {
        List<Optional<Row>> rows = new ArrayList<>(stored);
        for (int i = 0; i < wanted.size(); i++) {
            Optional<Change> net = settledNet(context, wanted.get(i).key(), stored.get(i));
            if (net.isPresent()) {
                // Should the statement leave the row alone, it may still change the one that a rival has left.
                append(statement, Effect.UNAPPLIED, wanted.get(i).toBeRead(), net.get());
                rows.set(i, NetChanges.rowAfter(net.get(), stored.get(i), table.schema()));
            }
        }
        return rows;
    }

    /** The key's net change, with the condition that whatever shows through it of the stored row stays as it is. */
    private Optional<Change> settledNet(StatementContext context, Key key, Optional<Row> stored) {
        Optional<Change> net = log.last(key).map(Entry::net);
        if (net.isPresent() && !Premise.holds(net.get().write(), NetChanges.versionOf(stored))) {
            if (!block.isImplicit()) {
                throw overtaken(context, net.get());
            }
            redo(context, List.of(key), List.of(stored));
            net = log.last(key).map(Entry::net);
        }
        return net.map(change -> change.isPatch() ? NetChanges.pinned(change, stored) : change);
    }

    @Override
    public boolean hasAny(KeySelection keys) {
        return keys.isPoints()
                ? keys.keys().stream().anyMatch(this::has)
                : !netsAmong(keys).takeBatch().isEmpty();
    }

    private Batches netsAmong(KeySelection keys) {
        return log.nets(net -> KeyRanges.contains(keys.ranges(), net.key()));
    }

    @Override
    public void read(StatementContext context, KeySelection keys, BiConsumer<Key, Optional<Row>> reader) {
        if (keys.isPoints()) {
            for (List<Key> some : Lists.partition(keys.keys(), POINTS_AT_ONCE)) {
                read(
                        context,
                        some.stream()
                                .flatMap(key -> log.last(key).map(Entry::net).stream())
                                .toList(),
                        reader);
            }
            return;
        }
        Batches nets = netsAmong(keys);
        for (List<Change> batch = nets.takeBatch(); !batch.isEmpty(); batch = nets.takeBatch()) {
            context.cancellation().check();
            read(context, batch, reader);
        }
    }

    /** Only a patch needs its stored row, and from then on it depends on that. */
    private void read(StatementContext context, List<Change> nets, BiConsumer<Key, Optional<Row>> reader) {
        List<Key> patched = new ArrayList<>();
        for (Change net : nets) {
            if (net.isPatch()) {
                patched.add(net.key());
            } else {
                reader.accept(net.key(), NetChanges.rowAfter(net, Optional.empty(), table.schema()));
            }
        }
        readSize.readAll(context, context.source(table), patched, (keys, rows) -> {
            for (int i = 0; i < keys.size(); i++) {
                Key key = keys.get(i);
                Optional<Row> stored = rows.get(i);
                Optional<Change> net = settledNet(context, key, stored);
                net.filter(settled ->
                                !settled.equals(log.last(key).orElseThrow().net()))
                        .ifPresent(
                                settled -> log.append(new Entry(QUERY, Effect.UNAPPLIED, Change.toRead(key), settled)));
                reader.accept(
                        key,
                        net.map(settled -> NetChanges.rowAfter(settled, stored, table.schema()))
                                .orElse(stored));
            }
        });
    }

    /** Runs a statement on some rows, as the transaction has left these stored ones. Fails if it adds a row whose key has one. */
    void run(StatementContext context, HeldStatement statement, List<Change> wanted, Map<Key, Optional<Row>> stored) {
        Function<Change, Optional<Row>> storedFor = change -> stored.getOrDefault(change.key(), Optional.empty());
        Consumer<Change> hold = change -> {
            if (add(statement, change, NetChanges.versionOf(storedFor.apply(change)))) {
                Optional.ofNullable(statement.revised).ifPresent(revised -> revised.replace(change));
            } else if (statement.revision.failsOnMiss()) {
                throw NewRows.duplicate(context, table, change.key());
            }
        };
        if (statement.revision instanceof RowChanges rule) {
            List<Change> computed =
                    wanted.stream().filter(Change::isConditional).toList();
            wanted.stream().filter(change -> !change.isConditional()).forEach(hold);
            rule.compute(
                    computed,
                    see(
                            context,
                            statement,
                            computed,
                            computed.stream().map(storedFor).toList()),
                    hold);
        } else {
            wanted.forEach(hold);
        }
    }

    /** What the commit does about the net changes that miss in this table, which is the one that they were held for or takes its place. */
    Sender.Revision revision(StatementContext commit, Table target) {
        return (missed, sink) -> {
            if (!block.isImplicit()) {
                throw overtaken(commit, missed.getFirst());
            }
            readSize.readAll(commit, target, missed.stream().map(Change::key).toList(), (keys, rows) -> {
                redo(commit, keys, rows);
                keys.forEach(key -> log.last(key).map(Entry::net).ifPresent(sink));
            });
        };
    }

    /** Gives the keys new chains, by running their statements in order on the rows that are stored now. */
    private void redo(StatementContext commit, List<Key> keys, List<Optional<Row>> rows) {
        Map<Key, Optional<Row>> stored = new HashMap<>();
        NavigableMap<Integer, Map<Key, Entry>> byStatement = new TreeMap<>();
        for (int i = 0; i < keys.size(); i++) {
            Key key = keys.get(i);
            stored.put(key, rows.get(i));
            for (Entry entry : log.chain(key)) {
                byStatement
                        .computeIfAbsent(entry.statement(), _ -> new LinkedHashMap<>())
                        .put(key, entry);
            }
            log.forget(key);
        }
        byStatement.remove(QUERY);
        byStatement.forEach((number, entries) -> {
            HeldStatement statement = Objects.requireNonNullElseGet(
                    revisable.get(number), () -> new HeldStatement(number, NewRows.refusing(commit, table)));
            statement.rows -= entries.values().stream().filter(Entry::isApplied).count();
            Optional.ofNullable(statement.revised)
                    .ifPresent(revised -> entries.keySet().forEach(revised::drop));
            run(commit, statement, entries.values().stream().map(Entry::change).toList(), stored);
        });
    }

    /** The error of a block whose net change has missed. */
    MinitableException overtaken(StatementContext context, Change net) {
        Entry first = log.first(net.key());
        return first.effect() == Effect.ADDED && first.change().isConditional()
                ? NewRows.duplicate(context, table, net.key())
                : new Overtaken(table, net.key());
    }

    /** The changes to commit. A table that the transaction has made has no rows to remove or to check. */
    Batches nets() {
        return log.nets(net -> net.leavesRow() || !HeldDefinitions.isHeld(table.id()));
    }

    boolean isRevisable(HeldStatement statement) {
        return revisable.containsKey(statement.number);
    }

    @Override
    public boolean isRevisable() {
        return block.isImplicit() && !revisable.isEmpty();
    }

    @Override
    public boolean has(Key key) {
        return log.has(key);
    }

    @Override
    public boolean hasDeletes() {
        return firstDelete < log.length();
    }

    @Override
    public long sizeBytes() {
        return log.length();
    }

    @Override
    public void rollBackTo(long sizeBytes) {
        log.truncate(sizeBytes);
        firstDelete = hasDeletes() ? firstDelete : Long.MAX_VALUE;
    }

    @Override
    public void close() {
        log.close();
    }
}
