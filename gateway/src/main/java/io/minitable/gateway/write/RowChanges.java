package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.client.Row;
import io.minitable.core.Key;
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
    private final Delivery delivery;
    private final RowRule rule;
    private final ReadSize readSize = new ReadSize(64, Spool.BATCH_ROWS);
    private boolean isOfOneRow;

    RowChanges(StatementContext context, Delivery delivery, RowRule rule) {
        this.context = context;
        this.delivery = delivery;
        this.rule = rule;
    }

    /** Whether the statement has turned out to be for one key, which it names. */
    boolean isOfOneRow() {
        return isOfOneRow;
    }

    /** Adds the changes that the rows to be read call for, and writes them all. */
    void readAndWrite(Spool toRead, Spool changes) {

        isOfOneRow = toRead.count() == 1 && changes.isEmpty();
        // A session that waits for a lock keeps its turn, so one that has locks must not wait for a turn.
        if (isOfOneRow && !delivery.isHeld()) {
            List<Change> only = toRead.takeBatch();
            boolean _ = context.services()
                    .keyLocks()
                    .inTurn(delivery.table().id(), only.getFirst().key(), context.cancellation(), () -> {
                        revise(only, changes::add);
                        delivery.write(changes, this);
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
        delivery.write(changes, this);
    }

    /** Reads the rows with these changes' keys, and gives the changes that they call for now, in the same order. */
    @Override
    public void revise(List<Change> wanted, Consumer<Change> sink) {

        Map<Key, Change> byKey = new LinkedHashMap<>();
        wanted.forEach(change -> byKey.put(change.key(), change));
        List<Key> keys = List.copyOf(byKey.keySet());
        if (rule.readsTimestamp()) {
            context.requireCommitted(delivery.table().id(), keys);
        }
        readSize.readAll(context, delivery.table(), keys, (some, stored) -> {
            List<Change> changes =
                    some.stream().map(key -> requireNonNull(byKey.get(key))).toList();
            compute(changes, delivery.see(some, stored), sink);
        });
    }

    /** Gives the changes that these rows call for. New rows may be far larger than the old ones, so each is passed on as it is computed. */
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
                            row -> rows.add(rule.input(row, change.proposed(), List.of())),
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
