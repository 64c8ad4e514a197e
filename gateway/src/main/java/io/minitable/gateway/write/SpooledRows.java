package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.CommitOrder;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.HeldRows;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.tree.Table.Stored;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a table's tablets while a block is open, so that its statements run as they do outside one, and give the same counts and
 * errors. Whether a write would be applied depends on whether its row exists, which the block's earlier writes or a read tell.
 *
 * <p>No lock keeps that true. The commit tests every condition before it writes, and sends each write with its condition.
 *
 * <p>The timestamp of a change that is held here is its {@linkplain CommitOrder round}. Once prepared, those that remove a row are kept
 * under its negative.
 */
final class SpooledRows implements HeldRows {
    private static final WriteResult APPLIED = new WriteResult(Long.MAX_VALUE);
    private static final WriteResult MISSED = new WriteResult(0);

    /** Stands for the round of the keys that the block has given their first rows and deleted again, which are tested, and never sent. */
    private static final long UNSENT = Long.MIN_VALUE;

    /** The same for the empty updates that give rows new timestamps. */
    private static final long RESTAMPS = UNSENT + 1;

    private final Services services;
    private final Table table;
    private final ReadSize readSize = new ReadSize(64, Spool.BATCH_ROWS);
    private final RowStamps stamps = new RowStamps();
    private NavigableMap<Long, Spool> byRound = new TreeMap<>();
    private long count;

    /** Whether no key has two changes, and no change removes a row. */
    private boolean isPlain = true;

    /** Whether a change is to a row that an earlier one has written. */
    private boolean hasRewrites;

    private boolean replacesRows;

    /** Whether the check has met a key with no row, or several whose rows it had no need to read. */
    private boolean addsRows;

    private @Nullable Key unreadKey;
    private Map<Key, Recipe> recipes = Map.of();

    /** Each key is marked if its last change leaves a row. */
    private SeenKeys keys;

    private SpooledRows(Services services, Table table) {
        this.services = services;
        this.table = table;
        this.keys = new SeenKeys(services.memory(), services.spools());
    }

    /**
     * Gives the changes to their tablets all at once or, inside a block, holds them.
     *
     * @param recipeAt by the place of the change
     */
    static List<CompletableFuture<WriteResult>> sendOrHold(
            StatementContext context, Table table, List<Change> changes, IntFunction<Optional<Recipe>> recipeAt) {
        List<Write> writes = changes.stream().map(Change::write).toList();
        if (!context.isInBlock()) {
            return context.send(table, writes, table::writeAll);
        }
        Map<Key, Recipe> recipes = new HashMap<>();
        for (int i = 0; i < changes.size(); i++) {
            Key key = changes.get(i).key();
            recipeAt.apply(i).ifPresent(recipe -> recipes.put(key, recipe));
        }
        var stored = new Stored(table.name(), table.id(), table.schema());
        return context.held().add(context, stored, writes, recipes, () -> new SpooledRows(context.services(), table));
    }

    @Override
    public List<CompletableFuture<WriteResult>> add(StatementContext context, long round, List<Write> writes) {
        Map<Key, Long> versions = readVersions(
                context,
                writes.stream()
                        .filter(write -> isConditional(write) && !has(write.key()))
                        .map(Write::key)
                        .distinct()
                        .toList());
        List<CompletableFuture<WriteResult>> results = new ArrayList<>(writes.size());
        for (Write write : writes) {
            boolean applies = !isConditional(write) || holds(context, write, versions.getOrDefault(write.key(), 0L));
            if (applies) {
                keep(Change.of(write).committedAt(round));
            }
            results.add(CompletableFuture.completedFuture(applies ? APPLIED : MISSED));
        }
        return results;
    }

    private static boolean isConditional(Write write) {
        return Premise.of(write) != Premise.NONE;
    }

    /** The commit timestamps of those rows that exist. */
    private Map<Key, Long> readVersions(StatementContext context, List<Key> wanted) {
        Map<Key, Long> versions = new HashMap<>();
        read(context, table, wanted, (key, found) -> found.ifPresent(row -> versions.put(key, row.commitTimestamp())));
        return versions;
    }

    private void read(StatementContext context, Table source, List<Key> wanted, BiConsumer<Key, Optional<Row>> reader) {
        try (Claim claim = services.memory().claim(Use.OLD_ROWS)) {
            for (int done = 0; done < wanted.size(); ) {
                for (Optional<Row> row :
                        readSize.read(source, wanted.subList(done, wanted.size()), 0, claim, context.cancellation())) {
                    reader.accept(wanted.get(done++), row);
                }
            }
        }
    }

    private boolean holds(StatementContext context, Write write, long storedVersion) {
        if (write.ifCommitTimestamp() != 0) {
            context.held().requireUnwritten(table.id(), List.of(write.key()));
        }
        return keys.markOf(write.key())
                .map(Premise.of(write)::allows)
                .orElseGet(() -> Premise.holds(write, storedVersion));
    }

    private void keep(Change change) {
        spoolOf(change.timestamp()).add(change);
        count++;
        boolean leavesRow = change.write().kind() != Mutation.Kind.DELETE;
        Optional<Boolean> earlierLeftRow = keys.markOf(change.key());
        isPlain &= leavesRow && earlierLeftRow.isEmpty();
        hasRewrites |= earlierLeftRow.orElse(false);
        replacesRows |= leavesRow && !earlierLeftRow.orElse(true);
        keys.put(change.key(), leavesRow);
    }

    private Spool spoolOf(long round) {
        return byRound.computeIfAbsent(round, _ -> new Spool(services.spools(), services.memory()));
    }

    @Override
    public boolean has(Key key) {
        return keys.markOf(key).isPresent();
    }

    @Override
    public long count() {
        return count;
    }

    @Override
    public void keepFirst(long kept) {
        if (kept == byRound.values().stream().mapToLong(Spool::count).sum()) {
            return;
        }
        keys.close();
        keys = new SeenKeys(services.memory(), services.spools());
        hasRewrites = false;
        replacesRows = false;
        count = 0;
        isPlain = true;
        respool(all -> {
            for (Spool round : all) {
                while (count < kept && !round.isEmpty()) {
                    round.takeBatch().stream().limit(kept - count).forEach(this::keep);
                }
            }
        });
    }

    @Override
    public void moveAllBut(long kept, long round) {
        try (Spool last = byRound.pollLastEntry().getValue()) {
            long position = count - last.count();
            while (!last.isEmpty()) {
                for (Change change : last.takeBatch()) {
                    Change placed = position++ < kept ? change : change.committedAt(round);
                    spoolOf(placed.timestamp()).add(placed);
                }
            }
        }
    }

    /** Starts new spools, for the copier to fill from the old ones. */
    private void respool(Consumer<Collection<Spool>> copier) {
        Collection<Spool> old = byRound.values();
        byRound = new TreeMap<>();
        try {
            copier.accept(old);
        } finally {
            old.forEach(Spool::close);
        }
    }

    @Override
    public long prepare(StatementContext context, Stored stored, Map<Key, Recipe> recipes) {
        this.recipes = recipes;
        keys.close();
        if (!hasRewrites || byRound.size() == 1) {
            foldRounds(context, stored);
            return checkAll(context, stored, byRound.values());
        }
        // A key may be sent in several rounds. Only what they come to can be tested against its stored row.
        try (Spool all = Spool.of(context);
                Spool net = Spool.of(context)) {
            byRound.values()
                    .forEach(round -> round.peekBatches(batch -> batch.forEach(each -> all.add(each.committedAt(0)))));
            new NetChanges(context, stored.schema(), stamps, net::add).fold(List.of(all));
            foldRounds(context, stored);
            return checkAll(context, stored, List.of(net));
        }
    }

    private void foldRounds(StatementContext context, Stored stored) {
        if (!isPlain) {
            respool(new NetChanges(
                    context,
                    stored.schema(),
                    stamps,
                    change -> spoolOf(turnOf(change)).add(change))::fold);
        }
    }

    /** Returns the bytes of their keys and values. */
    private long checkAll(StatementContext context, Stored stored, Collection<Spool> rounds) {
        var bytes = new LongAdder();
        for (Spool round : rounds) {
            try (Claim batches = services.memory().claim(Use.CHANGES)) {
                context.cancellation().obtain(batches, round.heapBytes(1));
                round.peekBatches(batch -> {
                    check(context, stored, batch);
                    batch.forEach(change -> bytes.add((long) change.key().bytes().length
                            + change.write().value().size()));
                });
            }
        }
        return bytes.sum();
    }

    private long turnOf(Change change) {
        return switch (change.write().kind()) {
            case DELETE, ERASE -> HeldDefinitions.isHeld(table.id()) ? UNSENT : -change.timestamp();
            case CHECK -> UNSENT;
            default -> change.timestamp();
        };
    }

    /** Fails as the tablets would, if the changes were sent now. */
    private void check(StatementContext context, Stored stored, List<Change> changes) {
        Map<Key, Change> byKey = new LinkedHashMap<>();
        for (Change change : changes) {
            ByteString cells = change.write().value();
            if (isConditional(change.write())
                    || (change.isPatch()
                            && stored.schema().mostBytesBesides(cells) + cells.size() > RowValue.MAX_BYTES)) {
                byKey.put(change.key(), change);
            } else {
                addsRows |= unreadKey != null;
                unreadKey = change.key();
            }
        }
        read(context, table.interruptedBy(context.cancellation()::check), List.copyOf(byKey.keySet()), (key, row) -> {
            Change change = requireNonNull(byKey.get(key));
            if (!Premise.holds(change.write(), row.map(Row::commitTimestamp).orElse(0L))) {
                throw overtaken(context, stored, change);
            }
            addsRows |= row.isEmpty();
            row.ifPresent(found -> RowGrowth.check(found, change));
        });
    }

    @Override
    public void send(StatementContext context, Stored stored, long round) {
        send(context, stored, round, stamps::note);
    }

    @Override
    public void sendAhead(StatementContext context, Stored stored) {
        send(
                context,
                stored,
                CommitOrder.FILLING_ROUND,
                written -> spoolOf(RESTAMPS)
                        .add(Change.of(
                                Mutation.Kind.UPDATE,
                                written.key(),
                                stored.schema().encodePatch(Map.of()),
                                written.timestamp())));
    }

    @Override
    public void restamp(StatementContext context, Stored stored) {
        var _ = new Sender(context, context.source(stored), Sender.Revision.DROP, _ -> {}).sendAll(spoolOf(RESTAMPS));
    }

    private void send(StatementContext context, Stored stored, long round, Consumer<Change> onWritten) {
        if (!byRound.containsKey(round)) {
            return;
        }
        if (!stamps.isEmpty()) {
            guard(round, stored);
        }
        var firstMiss = new AtomicReference<@Nullable Change>();
        try (Spool changes = spoolOf(round)) {
            Sender.Revision revision =
                    (missed, sink) -> missed.forEach(change -> Optional.ofNullable(recipes.get(change.key()))
                            .flatMap(recipe -> recipe.recompute().apply(context))
                            .map(Change::of)
                            .ifPresentOrElse(sink, () -> firstMiss.compareAndSet(null, change)));
            var _ = new Sender(context, context.source(stored), revision, onWritten).sendAll(changes);
        }
        Change missed = firstMiss.get();
        if (missed != null) {
            throw overtaken(context, stored, missed);
        }
    }

    private void guard(long round, Stored stored) {
        try (Spool unguarded = requireNonNull(byRound.remove(round))) {
            while (!unguarded.isEmpty()) {
                unguarded.takeBatch().forEach(change -> spoolOf(round).add(stamps.guard(change, stored.schema())));
            }
        }
    }

    @Override
    public boolean addsRows(StatementContext context) {
        if (!addsRows && unreadKey != null) {
            addsRows = readVersions(context, List.of(unreadKey)).isEmpty();
            unreadKey = null;
        }
        return addsRows;
    }

    @Override
    public boolean replacesRows() {
        return replacesRows;
    }

    @Override
    public boolean removesRows() {
        return !byRound.subMap(RESTAMPS, false, 0L, false).isEmpty();
    }

    @Override
    public void sendRemovals(StatementContext context, Stored stored, long round) {
        send(context, stored, -round);
    }

    private static MinitableException overtaken(StatementContext context, Stored stored, Change missed) {
        return Premise.of(missed.write()) == Premise.NO_ROW
                ? NewRows.duplicate(context, stored, missed.key())
                : SqlState.SERIALIZATION_FAILURE.error(
                        "row (" + missed.key() + ") of \"" + stored.name()
                                + "\" was changed by another session while this block was open",
                        "Run the transaction again.");
    }

    @Override
    public void close() {
        keys.close();
        byRound.values().forEach(Spool::close);
    }
}
