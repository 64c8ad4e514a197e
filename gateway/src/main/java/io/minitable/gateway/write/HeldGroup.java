package io.minitable.gateway.write;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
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
        if (failure != null) {
            throw failure;
        }
        return tags.size();
    }

    /** Returns false if it has come to a statement that must be run in the ordinary way. */
    private boolean holdAll(SpooledRows rows) {
        try (Claim claim = context.services().memory().claim(Use.OLD_ROWS)) {
            while (tags.size() < statements.size()) {
                List<LoneWrite> rest = statements.subList(tags.size(), statements.size());
                Map<Key, Optional<Row>> stored;
                try {
                    stored = readSome(rest, claim);
                } catch (MinitableException failure) {
                    if (LoneWrite.isOutdatedBy(failure)) {
                        return false;
                    }
                    throw failure;
                }
                for (LoneWrite next : rest) {
                    if (next.wanted().isConditional() && !stored.containsKey(next.key())) {
                        break;
                    } else if (!tryHold(next, rows, stored)) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** A statement that fails before it has held anything meets its error again in the ordinary way, or a newer catalog. */
    private boolean tryHold(LoneWrite next, SpooledRows rows, Map<Key, Optional<Row>> stored) {
        if (next.readsTimestamp() && rows.has(next.key())) {
            return false;
        }
        long bytesBefore = rows.sizeBytes();
        HeldStatement statement = rows.begin(next.revision(context));
        try {
            rows.run(context, statement, List.of(next.wanted()), stored);
        } catch (MinitableException failure) {
            if (rows.sizeBytes() == bytesBefore && !failure.is(SqlState.QUERY_CANCELED)) {
                return false;
            }
            throw failure;
        }
        context.markHeld();
        return tags.add(next.tag(() -> statement.rows));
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
