package io.minitable.gateway.write;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.statement.StatementContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Neighbouring statements of a batch, for one table, that are sent together. */
public abstract sealed class WriteGroup permits OrderedGroup, GroupByKey {
    public static final int MAX_STATEMENTS = 1_000;
    static final int MAX_BYTES = 2 << 20;

    /** The session's part in running a group. */
    public interface Progress {
        /** Runs one wait, under the time limit of a statement and where it can be cancelled. */
        <T> T await(Supplier<T> wait);

        /** Answers the client. Statements come in their order. */
        void succeeded(int statement, String tag);
    }

    final StatementContext context;
    final Table table;
    final ReadSize readSize;
    final List<LoneWrite> statements = new ArrayList<>();
    private int bytes;
    private int guesses;

    WriteGroup(StatementContext context, Table table, ReadSize readSize) {
        this.context = context;
        this.table = table;
        this.readSize = readSize;
    }

    /** An empty group, in the order that the session has asked for. */
    public static WriteGroup of(StatementContext context, Table table, ReadSize readSize) {
        return context.session().settings().get(KnownSettings.BATCH_ORDER).equals(KnownSettings.BY_KEY)
                ? new GroupByKey(context, table, readSize)
                : new OrderedGroup(context, table, readSize);
    }

    public final boolean isFull() {
        return statements.size() >= MAX_STATEMENTS || bytes >= MAX_BYTES || guesses >= readSize.rows();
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
    public abstract int run(Progress progress);

    /** For each of the statements, its row if it is a guess and has one. */
    final List<Optional<Row>> readAhead(List<LoneWrite> some, Progress progress) {
        List<Key> keys =
                some.stream().filter(LoneWrite::isGuess).map(LoneWrite::key).toList();
        List<Optional<Row>> read = keys.isEmpty()
                ? List.of()
                : progress.await(() -> context.cancellation().await(table.getAll(keys)));
        readSize.note(read);
        Iterator<Optional<Row>> rows = read.iterator();
        List<Optional<Row>> stored = new ArrayList<>(some.size());
        some.forEach(statement -> stored.add(statement.isGuess() ? rows.next() : Optional.empty()));
        return stored;
    }
}
