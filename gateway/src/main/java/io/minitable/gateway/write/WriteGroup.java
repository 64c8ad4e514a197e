package io.minitable.gateway.write;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Neighbouring statements of a batch, for one table, that are run together. */
public abstract sealed class WriteGroup permits HeldGroup, OrderedGroup, GroupByKey {
    public static final int MAX_STATEMENTS = 1_000;
    private static final int MAX_BYTES = 2 << 20;

    /** The session's part in running a group. */
    public interface Progress {
        /** Runs one wait, under the time limit of a statement and where it can be cancelled. */
        <T> T await(Supplier<T> wait);

        /** Answers the client. Statements come in their order. */
        void succeeded(int statement, String tag);

        /** Whether the last statement is known to be that of its transaction. */
        boolean endsTransaction();

        /** Hears that keeping the order of the statements has made them wait for many commits in turn. */
        void wasSlowedByOrder(int commits);
    }

    final StatementContext context;
    final Table table;
    final ReadSize readSize;
    final List<LoneWrite> statements = new ArrayList<>();
    private final Claim held;
    private final Claim oldRows;
    private int bytes;
    private int guesses;

    WriteGroup(StatementContext context, Table table, ReadSize readSize) {
        this.context = context;
        this.table = table;
        this.readSize = readSize;
        this.held = context.services().memory().claim(Use.SPARE);
        this.oldRows = context.services().memory().claim(Use.OLD_ROWS);
    }

    /** An empty group. Its statements are held, unless the session has asked for them to go row by row. */
    public static WriteGroup of(StatementContext context, Table table, ReadSize readSize) {
        if (context.isInBlock() || context.session().transaction().spansStatements()) {

            return new HeldGroup(context, table, readSize);
        }
        return context.session().settings().get(KnownSettings.BATCH_ORDER).equals(KnownSettings.BY_KEY)
                ? new GroupByKey(context, table, readSize)
                : new OrderedGroup(context, table, readSize);
    }

    public final boolean isFull() {
        return statements.size() >= MAX_STATEMENTS
                || bytes >= MAX_BYTES
                || (guesses >= readSize.rows() && readsAhead());
    }

    /** Whether the rows of all its statements are read at once, before the first is sent. */
    boolean readsAhead() {
        return true;
    }

    /** Whether another change may follow those of so many bytes. The first always may. */
    final boolean hasRoomAfter(int changeBytes) {
        return changeBytes == 0 || (changeBytes < MAX_BYTES && held.tryResize(changeBytes));
    }

    /** Adds the statement, unless it has to wait until these have been answered. */
    public final boolean add(LoneWrite next) {
        if (next.table().id() != table.id() || !takes(next)) {
            return false;
        }
        bytes += next.sizeBytes();
        guesses += next.isGuess() ? 1 : 0;
        return statements.add(next);
    }

    abstract boolean takes(LoneWrite next);

    /** Runs some of the first statements, perhaps none, and returns how many. The others have had no effect. */
    public final int run(Progress progress) {

        try (held;
                oldRows) {
            return send(progress);
        }
    }

    abstract int send(Progress progress);

    /** For each of some first statements, at least one, its row if it is a guess and has one. */
    final List<Optional<Row>> readAhead(List<LoneWrite> some, Progress progress) {
        List<Key> keys =
                some.stream().filter(LoneWrite::isGuess).map(LoneWrite::key).toList();

        List<Optional<Row>> read = keys.isEmpty()
                ? List.of()
                : progress.await(() -> readSize.read(table, keys, 0, oldRows, context.cancellation()));
        Iterator<Optional<Row>> rows = read.iterator();
        List<Optional<Row>> stored = new ArrayList<>(some.size());
        for (LoneWrite statement : some) {
            if (statement.isGuess() && !rows.hasNext()) {
                break;
            }
            stored.add(statement.isGuess() ? rows.next() : Optional.empty());
        }
        return stored;
    }
}
