package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.SentWrites;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Messages;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Finds a tablet that is down, or has no room, before a statement writes to its others. Each gets a write whose condition cannot hold.
 * That takes one more commit, so it is only for statements of several batches. A block's commit has an order that is safe instead.
 */
final class TrialWrites {
    private TrialWrites() {}

    static void requireTaken(StatementContext context, Table table, Spool changes) {
        if (changes.count() <= Spool.BATCH_ROWS
                || context.isInBlock()
                || context.session().transaction().isSendingHeld()) {
            return;
        }
        NavigableSet<Key> starts = new TreeSet<>(List.of(Key.EMPTY));
        tabletsOf(table, context.cancellation()).forEach(keys -> starts.add(keys.start()));
        Map<Key, Write> byTablet = new HashMap<>();
        try (Claim batches = context.services().memory().claim(Use.CHANGES)) {
            context.cancellation().obtain(batches, changes.heapBytes(1));
            changes.peekBatches(batch -> batch.forEach(change -> byTablet.computeIfAbsent(
                    requireNonNull(starts.floor(change.key())), _ -> trialOf(change.write(), table))));
        }
        if (byTablet.size() > 1) {
            send(context, table, List.copyOf(byTablet.values()));
        }
    }

    /** It asks the controllers only if the client has no routes, when the writes would have to. */
    private static List<KeyRange> tabletsOf(Table table, Cancellation cancellation) {
        List<KeyRange> known = cancellation.await(table.knownPieces(KeyRange.ALL));
        return known.size() > 1
                        || cancellation.await(table.knownLeader(KeyRange.ALL)).isPresent()
                ? known
                : cancellation.await(table.tablets(KeyRange.ALL)).stream()
                        .map(route -> Messages.range(route.getKeys()))
                        .toList();
    }

    /** A full disk takes deletes, and nothing else. */
    private static Write trialOf(Write write, Table table) {
        Write trial = write.kind() == Premise.of(write).leavingNone
                ? Write.delete(write.key())
                : Write.update(write.key(), table.schema().patchOf(Map.of()));
        return trial.ifUnchangedSince(SentWrites.IMPOSSIBLE_TIMESTAMP);
    }

    private static void send(StatementContext context, Table table, List<Write> trials) {
        try {
            table.writeAll(trials).forEach(context.cancellation()::await);
        } catch (MinitableException failure) {
            throw failure.is(SqlState.OUTCOME_UNKNOWN)
                    ? SqlState.UNAVAILABLE.error(
                            "a tablet of \"" + table.name() + "\" takes no writes, so none of these rows was sent",
                            "Check minitable.tablets, and try again.")
                    : failure;
        }
    }
}
