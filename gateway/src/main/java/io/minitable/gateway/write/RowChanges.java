package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.gateway.statement.StatementContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads rows as they are now, and turns them into conditional changes by a rule. */
final class RowChanges implements Sender.Revision {
    private final StatementContext context;
    private final Table table;
    private final RowRule rule;
    private final ReadSize readSize = new ReadSize(64, Spool.BATCH_ROWS);

    RowChanges(StatementContext context, Table table, RowRule rule) {
        this.context = context;
        this.table = table;
        this.rule = rule;
    }

    /** Adds the changes that the rows to be read call for, sends them all, and returns the number of rows written. */
    long readAndSend(Spool toRead, Spool changes, Consumer<Change> onWritten) {
        List<Change> first = toRead.takeBatch();
        Supplier<Long> work = () -> {
            for (List<Change> batch = first; !batch.isEmpty(); batch = toRead.takeBatch()) {
                revise(batch).forEach(changes::add);
            }
            return new Sender(context, table, this, onWritten).sendAll(changes::takeBatch);
        };
        return first.size() == 1
                ? context.services()
                        .keyLocks()
                        .inTurn(table.id(), first.getFirst().key(), context.cancellation(), work)
                : work.get();
    }

    /** Reads the rows with these changes' keys, and gives the changes that they call for now, in the same order. */
    @Override
    public List<Change> revise(List<Change> wanted) {
        List<Change> changes = new ArrayList<>();
        for (int start = 0; start < wanted.size(); ) {
            int end = Math.min(wanted.size(), start + readSize.rows());
            changes.addAll(read(wanted.subList(start, end)));
            start = end;
        }
        return changes;
    }

    private List<Change> read(List<Change> wanted) {
        Map<Key, Change> byKey = new LinkedHashMap<>();
        wanted.forEach(change -> byKey.put(change.key(), change));
        List<Optional<Row>> stored = context.cancellation().await(table.getAll(List.copyOf(byKey.keySet())));
        readSize.note(stored);
        List<@Nullable Object[]> rows = new ArrayList<>();
        Map<Key, Change> changes = new HashMap<>();
        Iterator<Optional<Row>> reads = stored.iterator();
        for (Change change : byKey.values()) {
            reads.next()
                    .ifPresentOrElse(
                            row -> rows.add(rule.input(row, change.proposed(), List.of())),
                            () -> rule.ifAbsent(change).ifPresent(insertion -> changes.put(change.key(), insertion)));
        }
        for (Change change : rule.changes(context, rows)) {
            changes.put(
                    change.key(),
                    change.withProposed(requireNonNull(byKey.get(change.key())).proposed()));
        }
        return byKey.keySet().stream()
                .map(changes::get)
                .filter(Objects::nonNull)
                .toList();
    }
}
