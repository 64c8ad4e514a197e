package io.minitable.gateway.write;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Statements of a transaction that holds its writes. They share their reads, and then run one after another. */
final class HeldGroup extends WriteGroup {
    private final List<Supplier<String>> tags = new ArrayList<>();

    HeldGroup(StatementContext context, Table table, ReadSize readSize) {
        super(context, table, readSize);
    }

    @Override
    boolean takes(LoneWrite next) {
        return true;
    }

    @Override
    int send(Progress progress) {
        SpooledRows rows = SpooledRows.of(context, table);
        MinitableException failure = null;
        try {
            boolean _ = progress.await(() -> holdAll(rows));
        } catch (MinitableException error) {
            failure = error;
        }
        // Answering can make the transaction commit, after which the rows that were read would be out of date.
        for (int i = 0; i < tags.size(); i++) {
            progress.succeeded(i, tags.get(i));
        }
        if (failure != null && !(LoneWrite.isOutdatedBy(failure) && isNextUntouched(rows))) {
            throw failure;
        }
        return tags.size();
    }

    /** Whether the statement that has failed can have held nothing, and so may be run again in the ordinary way. */
    private boolean isNextUntouched(SpooledRows rows) {
        return !context.held().holds(rows)
                || !rows.has(statements.get(tags.size()).key());
    }

    /** Returns false if it has come to a statement that must be run in the ordinary way. */
    private boolean holdAll(SpooledRows rows) {
        try (Claim claim = context.services().memory().claim(Use.OLD_ROWS)) {
            while (tags.size() < statements.size()) {
                List<LoneWrite> rest = statements.subList(tags.size(), statements.size());
                Map<Key, Optional<Row>> stored = readSome(rest, claim);
                for (LoneWrite next : rest) {
                    if (next.wanted().isConditional() && !stored.containsKey(next.key())) {
                        break;
                    } else if (next.readsTimestamp() && rows.has(next.key())) {
                        return false;
                    }
                    HeldStatement statement = rows.begin(next.revision(context));
                    rows.run(context, statement, List.of(next.wanted()), stored);
                    context.markHeld();
                    tags.add(next.tag(() -> statement.rows));
                }
            }
        }
        return true;
    }

    /** The stored rows of the first statements that depend on theirs. */
    private Map<Key, Optional<Row>> readSome(List<LoneWrite> rest, Claim claim) {
        List<Key> keys = rest.stream()
                .filter(statement -> statement.wanted().isConditional())
                .map(LoneWrite::key)
                .distinct()
                .toList();
        Map<Key, Optional<Row>> stored = new HashMap<>();
        if (!keys.isEmpty()) {
            readSize.read(table, keys, 0, claim, context.cancellation())
                    .forEach(row -> stored.put(keys.get(stored.size()), row));
        }
        return stored;
    }
}
