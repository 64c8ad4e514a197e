package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.client.Row;
import io.minitable.core.Key;
import io.minitable.gateway.statement.InParallel;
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
import org.jspecify.annotations.Nullable;

/** Reads rows as they are now, and turns them into conditional changes by a rule. */
final class RowChanges implements Sender.Revision {
    private final StatementContext context;
    private final @Nullable Delivery delivery;
    private final RowRule rule;
    private final List<@Nullable Object> values;
    private final long heapBytes;
    private final ReadSize readSize = new ReadSize(64, Spool.BATCH_ROWS);

    RowChanges(StatementContext context, Delivery delivery, RowRule rule) {
        this(context, delivery, rule, List.of());
    }

    private RowChanges(
            StatementContext context, @Nullable Delivery delivery, RowRule rule, List<@Nullable Object> values) {
        this.values = values;
        this.context = context;
        this.delivery = delivery;
        this.rule = rule;
        this.heapBytes = InParallel.sizeBytes(values.toArray());
    }

    /** One that only {@linkplain #compute computes}, for a statement that was bound without these values of its parameters. */
    static RowChanges withValues(StatementContext context, RowRule rule, List<@Nullable Object> values) {
        return new RowChanges(context, null, rule, values);
    }

    /** The executions of a prepared statement share their rule. */
    @Override
    public long heapBytes() {
        return heapBytes + rule.takeUncountedBytes();
    }

    /** Adds the changes that the rows to be read call for, and writes them all. */
    void readAndWrite(Spool toRead, Spool changes) {
        Delivery way = requireNonNull(delivery);
        if (toRead.count() == 1) {
            List<Change> only = toRead.takeBatch();
            boolean _ = context.services()
                    .keyLocks()
                    .inTurn(way.table().id(), only.getFirst().key(), context.cancellation(), () -> {
                        revise(only, changes::add);
                        way.write(changes, this);
                        return true;
                    });
            return;
        }
        try (Claim batches = context.services().memory().claim(Use.CHANGES)) {
            context.cancellation().obtain(batches, toRead.heapBytes(1));
            for (List<Change> batch = toRead.takeBatch(); !batch.isEmpty(); batch = toRead.takeBatch()) {
                revise(batch, changes::add);
            }
        }
        way.write(changes, this);
    }

    /** Reads the rows with these changes' keys, and gives the changes that they call for now, in the same order. */
    @Override
    public void revise(List<Change> wanted, Consumer<Change> sink) {
        Delivery way = requireNonNull(delivery);
        Map<Key, Change> byKey = new LinkedHashMap<>();
        wanted.forEach(change -> byKey.put(change.key(), change));
        List<Key> keys = List.copyOf(byKey.keySet());
        if (rule.readsTimestamp()) {
            context.requireCommitted(way.table().id(), keys);
        }
        readSize.readAll(context, way.table(), keys, (some, stored) -> {
            List<Change> changes =
                    some.stream().map(key -> requireNonNull(byKey.get(key))).toList();
            compute(changes, way.see(this, changes, stored), sink);
        });
    }

    /** Gives the changes that these rows call for. New rows may be far larger than the old ones, so each is passed on as it is computed. */
    void compute(List<Change> wanted, List<Optional<Row>> stored, Consumer<Change> sink) {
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
