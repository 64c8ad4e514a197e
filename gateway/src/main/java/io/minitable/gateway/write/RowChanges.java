package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.gateway.statement.HeldRows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads rows as they are now, and turns them into conditional changes by a rule. */
final class RowChanges implements Sender.Revision {
    private final StatementContext context;
    private final Table table;
    private final RowRule rule;
    private final List<@Nullable Object> values;
    private final ReadSize readSize = new ReadSize(64, Spool.BATCH_ROWS);

    RowChanges(StatementContext context, Table table, RowRule rule) {
        this(context, table, rule, List.of());
    }

    private RowChanges(StatementContext context, Table table, RowRule rule, List<@Nullable Object> values) {
        this.values = values;
        this.context = context;
        this.table = table;
        this.rule = rule;
    }

    /** @param values those of the parameters, if the statement was bound without them */
    static Optional<HeldRows.Recipe> recipeOf(Change change, RowRule rule, List<@Nullable Object> values) {
        if (!rule.outlastsRivals()) {
            return Optional.empty();
        }
        List<Change> wanted = List.of(change.withoutCells());
        Function<StatementContext, Optional<Write>> recompute = commit -> {
            List<Write> made = new ArrayList<>();
            new RowChanges(commit, commit.source(rule.table()), rule, values)
                    .revise(wanted, revised -> made.add(revised.write()));
            return made.stream().findFirst();
        };
        return Optional.of(new HeldRows.Recipe(recompute, change.heapBytes()));
    }

    @Override
    public Optional<HeldRows.Recipe> recipeOf(Change change) {
        return recipeOf(change, rule, values);
    }

    /** Adds the changes that the rows to be read call for, sends them all, and returns the number of rows written. */
    long readAndSend(Spool toRead, Spool changes, Consumer<Change> onWritten) {
        Supplier<Long> send = () -> new Sender(context, table, this, onWritten).sendAll(changes);
        if (toRead.count() == 1) {
            List<Change> only = toRead.takeBatch();
            return context.services()
                    .keyLocks()
                    .inTurn(table.id(), only.getFirst().key(), context.cancellation(), () -> {
                        revise(only, changes::add);
                        return send.get();
                    });
        }
        try (Claim batches = context.services().memory().claim(Use.CHANGES)) {
            context.cancellation().obtain(batches, toRead.heapBytes(1));
            for (List<Change> batch = toRead.takeBatch(); !batch.isEmpty(); batch = toRead.takeBatch()) {
                revise(batch, changes::add);
            }
        }
        return send.get();
    }

    /** Reads the rows with these changes' keys, and gives the changes that they call for now, in the same order. */
    @Override
    public void revise(List<Change> wanted, Consumer<Change> sink) {
        Map<Key, Change> byKey = new LinkedHashMap<>();
        wanted.forEach(change -> byKey.put(change.key(), change));
        List<Change> distinct = List.copyOf(byKey.values());
        List<Key> keys = List.copyOf(byKey.keySet());
        context.held().requireUnwritten(table.id(), keys);
        try (Claim claim = context.services().memory().claim(Use.OLD_ROWS)) {
            for (int done = 0; done < keys.size(); ) {
                List<Optional<Row>> stored =
                        readSize.read(table, keys.subList(done, keys.size()), 0, claim, context.cancellation());
                compute(distinct.subList(done, done + stored.size()), stored, sink);
                done += stored.size();
            }
        }
    }

    /** New rows may be far larger than the old ones, so each is passed on as it is computed. */
    private void compute(List<Change> wanted, List<Optional<Row>> stored, Consumer<Change> sink) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        Map<Key, Integer> places = new HashMap<>();
        NavigableMap<Integer, Change> insertions = new TreeMap<>();
        for (int i = 0; i < wanted.size(); i++) {
            int place = i;
            Change change = wanted.get(place);
            places.put(change.key(), place);
            stored.get(place)
                    .ifPresentOrElse(
                            row -> rows.add(rule.input(row, change.proposed(), values)),
                            () -> rule.ifAbsent(change).ifPresent(insertion -> insertions.put(place, insertion)));
        }
        rule.changes(context, rows, change -> {
            int place = requireNonNull(places.get(change.key()));
            RowGrowth.check(stored.get(place).orElseThrow(), change);
            readSize.noteWidth(change.sizeBytes());
            Map<Integer, Change> earlier = insertions.headMap(place);
            earlier.values().forEach(sink);
            earlier.clear();
            sink.accept(change.withProposed(wanted.get(place).proposed()));
        });
        insertions.values().forEach(sink);
    }
}
