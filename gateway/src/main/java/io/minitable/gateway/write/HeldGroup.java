package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import io.minitable.client.KeyLockedException;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.LoneWrite.Miss;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Statements of a transaction that holds its writes. They share their locks and reads, and then run one after another. If they are all of
 * their transaction, they first try a {@link LoneCommit}, which takes fewer rounds.
 */
final class HeldGroup extends WriteGroup {
    private final List<String> tags = new ArrayList<>();

    HeldGroup(StatementContext context, Table table, ReadSize readSize) {
        super(context, table, readSize);
    }

    @Override
    boolean takes(LoneWrite next) {
        return true;
    }

    @Override
    boolean readsAhead() {
        return false;
    }

    @Override
    int send(Progress progress) {
        MinitableException failure = null;
        try {
            Map<Key, List<LoneWrite>> byKey = statements.stream().collect(Collectors.groupingBy(LoneWrite::key));
            boolean isAll = progress.endsTransaction() && context.held().isEmpty() && byKey.size() == statements.size();
            boolean _ = (isAll && tryCommit(progress, byKey)) || progress.await(() -> holdAll(byKey));
        } catch (MinitableException error) {
            // In the ordinary way, the first statement that is left will be bound anew.
            failure = LoneWrite.isOutdatedBy(error) ? null : error;
        }
        for (int i = 0; i < tags.size(); i++) {
            progress.succeeded(i, tags.get(i));
        }
        if (failure != null) {
            throw failure;
        }
        return tags.size();
    }

    /** False, with nothing written, if a statement fails or a row is not as it was read. */
    private boolean tryCommit(Progress progress, Map<Key, List<LoneWrite>> byKey) {
        List<Optional<Row>> stored = readAhead(statements, progress);
        return stored.size() == statements.size()
                && progress.await(() -> {
                    try (Spool changes = Spool.of(context);
                            var commit = new LoneCommit(context)) {
                        List<Boolean> writes = new ArrayList<>();
                        for (int i = 0; i < statements.size(); i++) {
                            Optional<Change> change = changeOf(statements.get(i), stored.get(i));
                            changes.add(change.orElseThrow(() -> new Overtaken(1)));
                            writes.add(change.get().write().kind() != Mutation.Kind.CHECK);
                        }
                        long _ = commit.run(
                                table,
                                changes::reader,
                                missed -> {
                                    if (requireNonNull(byKey.get(missed.key()))
                                                    .getFirst()
                                                    .miss()
                                            != Miss.CHANGES_NO_ROW) {
                                        throw new Overtaken(1);
                                    }
                                },
                                null);
                        for (int i = 0; i < statements.size(); i++) {
                            tags.add(statements
                                    .get(i)
                                    .tag(
                                            writes.get(i)
                                                            && !commit.hasMissed(statements
                                                                    .get(i)
                                                                    .key())
                                                    ? 1
                                                    : 0));
                        }
                        return true;
                    } catch (Overtaken | KeyLockedException _) {
                        return false;
                    }
                });
    }

    /** Empty if the statement fails on this row. The error comes up again in its turn. */
    private Optional<Change> changeOf(LoneWrite statement, Optional<Row> row) {
        try {
            return Optional.of(statement.change(context, row));
        } catch (MinitableException _) {
            context.cancellation().check();
            return Optional.empty();
        }
    }

    /** Returns false if it has come to a statement that must be run in the ordinary way. */
    private boolean holdAll(Map<Key, List<LoneWrite>> byKey) {
        SpooledRows rows = SpooledRows.of(context, table);
        lock(rows, byKey);
        try (Claim claim = context.services().memory().claim(Use.OLD_ROWS)) {
            while (tags.size() < statements.size()) {
                List<LoneWrite> rest = statements.subList(tags.size(), statements.size());
                Map<Key, Optional<Row>> stored = readSome(rest, rows, claim);
                for (LoneWrite next : rest) {
                    if (needsRow(next, rows) && !stored.containsKey(next.key())) {
                        break;
                    } else if (!tryHold(next, rows, stored.getOrDefault(next.key(), Optional.empty()))) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    /** A key stays unlocked only if all its statements leave its row alone, as it is once the others are locked. */
    private void lock(SpooledRows rows, Map<Key, List<LoneWrite>> byKey) {
        boolean locksAll = context.session().transaction().isRepeatable();
        try (Spool certain = Spool.of(context);
                Spool possible = Spool.of(context)) {
            statements.forEach(
                    statement -> (locksAll || statement.alwaysLocks() ? certain : possible).add(statement.wanted()));
            if (!certain.isEmpty()) {
                rows.lock(context, certain::reader);
            }
            boolean mayHaveChanged = !possible.isEmpty();
            while (mayHaveChanged) {
                mayHaveChanged = rows.lockWhere(
                        context,
                        possible.reader(),
                        (change, row) -> requireNonNull(byKey.get(change.key())).stream()
                                .anyMatch(statement -> mayChange(statement, row)));
            }
        }
    }

    private boolean mayChange(LoneWrite statement, Optional<Row> row) {
        return changeOf(statement, row)
                .map(Change::write)
                .map(write -> write.kind() != Mutation.Kind.CHECK && Premise.holds(write, NetChanges.versionOf(row)))
                .orElse(true);
    }

    private static boolean needsRow(LoneWrite statement, SpooledRows rows) {
        return statement.isGuess() && rows.isLocked(statement.key());
    }

    /** A statement that fails has held nothing, and meets its error again in the ordinary way. */
    private boolean tryHold(LoneWrite next, SpooledRows rows, Optional<Row> stored) {
        if (next.readsTimestamp() && rows.has(next.key())) {
            return false;
        }
        boolean isApplied = false;
        if (!next.isGuess() || rows.isLocked(next.key())) {
            Optional<Row> row = next.isGuess() ? rows.see(next.key(), stored) : stored;
            Optional<Change> change = changeOf(next, row);
            if (change.isEmpty()) {
                return false;
            }
            boolean writes = change.get().write().kind() != Mutation.Kind.CHECK;
            isApplied = writes && rows.add(change.get());
            if (writes && !isApplied && next.miss() != Miss.CHANGES_NO_ROW) {
                return false;
            }
        }
        context.markHeld();
        return tags.add(next.tag(isApplied ? 1 : 0));
    }

    /** The stored rows of the first statements that are computed from theirs. */
    private Map<Key, Optional<Row>> readSome(List<LoneWrite> rest, SpooledRows rows, Claim claim) {
        List<Key> keys = rest.stream()
                .filter(statement -> needsRow(statement, rows))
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
