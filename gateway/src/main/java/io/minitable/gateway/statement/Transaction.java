package io.minitable.gateway.statement;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.query.execute.WatermarkPin;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.bind.Namespace;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction: a BEGIN block, or else one query string or pipeline. Its writes are {@linkplain HeldBlock held}, and committed together
 * at its end. What a block cannot hold is refused. Outside one it takes effect at once, with all that came before it, and a later error
 * then owns up with 40003, since PostgreSQL would have undone that.
 */
public final class Transaction {
    public static final SqlState NO_TRANSACTION = new SqlState("25P01");

    private static final Set<SqlState> INTERRUPTIONS = Set.of(SqlState.QUERY_CANCELED, new SqlState("57P01"));
    /** About what a savepoint takes on the heap, and as much again for each table that it marks. */
    private static final int SAVEPOINT_BYTES = 128;

    /** Settings up to this size are never refused for want of memory. */
    private static final int FEW_SETTINGS_BYTES = 64 << 10;

    /** The codes are the protocol's. */
    public enum Status {
        NO_BLOCK('I'),
        IN_BLOCK('T'),
        FAILED('E');

        private final char code;

        Status(char code) {
            this.code = code;
        }

        public char code() {
            return code;
        }
    }

    /** Commits an implicit block. */
    public interface Committer {
        /** Returns the commit timestamp, or 0 if nothing was written. */
        long commit(HeldBlock block, StatementContext context);
    }

    private record Savepoint(
            String name,
            SessionSettings.Snapshot settings,
            long portalsOpened,
            long bytesUpToHere,
            HeldBlock.Mark held) {}

    private final SessionSettings settings;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private SessionSettings.Snapshot settingsAtStart;
    private final Claim settingsMemory;
    private Status status = Status.NO_BLOCK;
    private boolean written;

    /** Whether a transaction of the present query string or pipeline has committed writes. */
    private boolean hasCommittedWrites;

    /** Whether the present query string or pipeline may have more than one statement. */
    private boolean hasSeveralStatements;

    private long warnedTableId;
    private @Nullable Instant start;
    private @Nullable WatermarkPin pin;
    private final BlockSnapshot snapshot = new BlockSnapshot();
    private final SentWrites sentWrites;
    private @Nullable BlockDefinitions definitions;

    private final Committer committer;
    private HeldBlock held;
    private Runnable onLongWait = () -> {};

    /** Whether the statement that is running is known to be the last before the client is told that the server is ready. */
    private boolean isLastStatement;

    public Transaction(SessionSettings settings, MemoryAccount memory, Cluster cluster, Committer committer) {

        this.committer = committer;
        this.held = new HeldBlock();
        this.sentWrites = new SentWrites(cluster.clock());
        this.settingsMemory = memory.claim(Use.KEPT);
        this.settings = settings;
        this.settingsAtStart = settings.snapshot();
        settings.checkRoomWith(changed -> holdSettings(savedBytes() + changed.sizeBytes()));
    }

    private long savedBytes() {
        return savepoints.isEmpty() ? 0 : savepoints.getLast().bytesUpToHere();
    }

    private void holdSettings(long bytes) {
        if (bytes > FEW_SETTINGS_BYTES) {
            settingsMemory.require(bytes, "settings and savepoints");
        }
    }

    /** The task runs now and then while a statement waits long for a lock. It lets go of what the lock's holder may need. */
    public void onLongWait(Runnable task) {
        onLongWait = task;
    }

    void noteLongWait() {
        onLongWait.run();
    }

    public Status status() {
        return status;
    }

    public Instant start() {
        if (start == null) {
            start = Instant.now().truncatedTo(ChronoUnit.MICROS);
        }
        return start;
    }

    /** The holder of the one watermark for all the sample reads, if the isolation level asks for that. */
    @Nullable
    WatermarkPin pin() {
        if (pin == null && isRepeatable()) {
            pin = new WatermarkPin();
        }
        return pin;
    }

    /** The same for the source. A statement that is alone in its transaction needs none. */
    @Nullable
    BlockSnapshot snapshot() {
        return (status != Status.NO_BLOCK || hasSeveralStatements) && isRepeatable() ? snapshot : null;
    }

    /** The names for one attempt at a statement, given what they mean in this catalog. */
    public Namespace names(Namespace current, Catalog catalog) {
        if (snapshot() == null) {
            return current;
        }
        definitions = Objects.requireNonNullElseGet(definitions, BlockDefinitions::new);
        return definitions.check(current, catalog, settings.reads().sample() != null);
    }

    /** Starts the query that was last given {@link #names}. After it the modes and the definitions are fixed. */
    <T> T read(Supplier<T> start) {
        settings.fixModes();
        boolean hasStarted = false;
        try {
            T result = start.get();
            hasStarted = true;
            return result;
        } finally {
            if (definitions != null && (hasStarted || snapshot.hasBegun())) {
                definitions.keepLatest();
            }
        }
    }

    public boolean isRepeatable() {
        return !settings.get(KnownSettings.ISOLATION).startsWith("read ");
    }

    boolean isSerializable() {
        return settings.get(KnownSettings.ISOLATION).equals("serializable");
    }

    /** For a session that ends. */
    public void abandon() {
        held.close();
        settingsMemory.close();
        snapshot.close();
    }

    void requireWritable(String command, boolean canBeHeld) {
        if (settings.get(KnownSettings.READ_ONLY).equals("on")) {
            throw new SqlState("25006").error("cannot execute " + command + " in a read-only transaction");
        }
        if (status != Status.NO_BLOCK) {
            requireHoldable(command, canBeHeld);
        }
        // The write would not start from the rows that the transaction has read, and its later reads would not see it.
        requireIsolationKept(command, () -> !snapshot.hasBegun());
    }

    private void requireHoldable(String command, boolean canBeHeld) {
        boolean isRefused = settings.get(KnownSettings.TRANSACTIONS).equals(KnownSettings.REFUSE);
        if (!canBeHeld || status == Status.FAILED || isRefused) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    command + " cannot run inside a transaction block",
                    canBeHeld && isRefused ? "Use autocommit, or RESET minitable.transactions." : "Use autocommit.");
        }
        // The block's other statements may read or write other rows.
        requireIsolationKept(command, () -> false);
    }

    /** Whether the rows of a statement take effect together, and not one by one. */
    public boolean commitsAtomically() {
        return settings.get(KnownSettings.ATOMIC).equals(KnownSettings.ON);
    }

    /** Whether those of a whole query string or pipeline do. */
    public boolean spansStatements() {
        return commitsAtomically() && !settings.get(KnownSettings.BATCH_ORDER).equals(KnownSettings.BY_KEY);
    }

    /** Notes whether the next statement is the last of its query string or pipeline. If that is not known, it is not. */
    public void noteStatement(boolean isLast) {
        isLastStatement = isLast;
    }

    public boolean isLastStatement() {
        return isLastStatement;
    }

    /** Whether the transaction is to be committed as soon as the running statement has made its changes. */
    public boolean endsWithStatement() {
        return status == Status.NO_BLOCK && (isLastStatement || !spansStatements());
    }

    /** Whether the running statement's writes have to be committed together with others. */
    public boolean holdsNextWrite() {
        return !endsWithStatement() || !held.isEmpty();
    }

    /** Whether a TRUNCATE outside a block is held, with the transaction's other statements. */
    public boolean holdsNextTruncation() {
        return spansStatements() && holdsNextWrite() && !isRepeatable();
    }

    public HeldBlock held() {
        return held;
    }

    /** Whether {@link StatementContext#commitHeld} has anything to do. */
    public boolean owesCommit() {
        return status == Status.NO_BLOCK && !held.isEmpty();
    }

    long commitImplicit(StatementContext context) {
        if (!owesCommit()) {
            return 0;
        }
        try (HeldBlock block = takeHeld()) {
            return committer.commit(block, context.sibling());
        }
    }

    /** Lets go of all that it holds, with the locks. */
    public void discardHeld() {
        takeHeld().close();
    }

    /** Commits what a block holds. That ends the block whatever comes of it. */
    public void commitBlock(Consumer<HeldBlock> blockCommitter) {
        if (status != Status.NO_BLOCK && !held.isEmpty()) {
            try (HeldBlock block = takeHeld()) {
                status = Status.NO_BLOCK;
                blockCommitter.accept(block);
            }
        }
    }

    private HeldBlock takeHeld() {
        HeldBlock block = held;
        held = new HeldBlock();
        return block;
    }

    /** Above READ COMMITTED, refuses a write unless it depends on one row and changes no other, since only that one keeps the level. */
    public void requireIsolationKept(String command, BooleanSupplier isOfOneRow) {
        if (isRepeatable() && !isOfOneRow.getAsBoolean()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "this " + command + " cannot run at the isolation level "
                            + settings.get(KnownSettings.ISOLATION).toUpperCase(Locale.ROOT)
                            + ", which only reads, and writes of one row, can keep",
                    "Use READ COMMITTED, or write one row by its key, in autocommit and without reading a table.");
        }
    }

    /** They outlast the transaction that sent them. */
    public SentWrites sentWrites() {
        return sentWrites;
    }

    /** True only once for a run of statements on one table, so that a batch is not warned for each row. */
    public boolean isFirstWarningOf(long tableId) {
        boolean isFirst = warnedTableId != tableId;
        warnedTableId = tableId;
        return isFirst;
    }

    /** Whether a rollback would undo nothing. */
    public boolean isUntouched() {
        return status == Status.NO_BLOCK && held.isEmpty() && !written && settingsAtStart.equals(settings.snapshot());
    }

    public boolean hasWritten() {
        return written;
    }

    /** Notes that something has taken effect. Inside a block it is only held. */
    public void markWritten() {
        written |= status == Status.NO_BLOCK;
        settings.fixModes();
    }

    /** Runs work on tables that nobody can see, whose writes no error has to own up to. */
    public void outOfSight(Runnable work) {
        boolean wasWritten = written;
        try {
            work.run();
        } finally {
            written = wasWritten;
        }
    }

    /** As in PostgreSQL, the block takes in the earlier statements of its query string or pipeline. It cannot if they have taken effect. */
    public void begin() {

        if (written) {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "BEGIN cannot take in the writes before it, which stay written",
                    "Put a COMMIT before it, or send it by itself.");
        }
        settings.holdModes();
        held.makeExplicit();
        status = Status.IN_BLOCK;
        start = start();
    }

    public void commit() {
        checkState(held.isEmpty(), "a transaction has ended with writes that were not committed");
        hasCommittedWrites |= written;
        settings.commit();
        end();
    }

    /** Notes that another statement may follow this one before the client is told that the server is ready. */
    public void expectMoreStatements() {
        hasSeveralStatements = true;
    }

    /** Notes that the client has the whole answer to its query string or pipeline. */
    public void noteAnswered() {
        hasCommittedWrites = false;
        hasSeveralStatements = false;
    }

    public void rollBack() {
        boolean keptWrites = written;
        settings.restore(settingsAtStart);
        end();
        if (keptWrites) {
            throw SqlState.OUTCOME_UNKNOWN.error("ROLLBACK cannot undo the writes before it, which stay written");
        }
    }

    /** Gives the transaction up after an error, and returns the error that the client should see. */
    public MinitableException fail(MinitableException cause) {
        // A driver cannot tell which statement an interruption has hit, and would take the COMMIT before it for failed.
        boolean keptWrites = written || (hasCommittedWrites && INTERRUPTIONS.contains(cause.state()));
        written = false;
        if (status == Status.NO_BLOCK) {
            rollBack();
        } else {
            status = Status.FAILED;
            // As in PostgreSQL, others need not wait for the ROLLBACK.
            if (savepoints.isEmpty()) {
                discardHeld();
            } else {
                held.rollBackTo(savepoints.getLast().held());
            }
        }
        if (!keptWrites || cause.is(SqlState.OUTCOME_UNKNOWN)) {
            return cause;
        }
        return SqlState.OUTCOME_UNKNOWN.error(
                "some writes stay in place, although this failed: " + cause.getMessage() + " (SQLSTATE "
                        + cause.state().code() + ")",
                "They were not one atomic commit. Read the rows to see what was written, or repeat the write with ON CONFLICT or minitable.duplicate_keys = 'replace'.");
    }

    public void save(String name, long portalsOpened) {
        requireBlock("SAVEPOINT");

        SessionSettings.Snapshot saved = settings.snapshot();
        boolean isNew = savepoints.isEmpty() || !savepoints.getLast().settings().equals(saved);
        HeldBlock.Mark mark = held.mark();
        long bytes = savedBytes()
                + (isNew ? saved.sizeBytes() : 0)
                + name.length()
                + SAVEPOINT_BYTES * (1L + mark.bytesByTableId().size());
        holdSettings(bytes + saved.sizeBytes());
        settings.fixModes();
        savepoints.add(new Savepoint(name, saved, portalsOpened, bytes, mark));
    }

    public void release(String name) {
        requireBlock("RELEASE SAVEPOINT");
        savepoints.subList(indexOf(name), savepoints.size()).clear();
    }

    /** Returns how many portals had been opened at the savepoint. */
    public long rollBackTo(String name) {
        requireBlock("ROLLBACK TO SAVEPOINT");
        savepoints.subList(indexOf(name) + 1, savepoints.size()).clear();
        settings.restore(savepoints.getLast().settings());
        held.rollBackTo(savepoints.getLast().held());
        status = Status.IN_BLOCK;
        return savepoints.getLast().portalsOpened();
    }

    public void requireBlock(String command) {
        if (status == Status.NO_BLOCK) {
            throw NO_TRANSACTION.error(command + " can only be used in transaction blocks");
        }
    }

    private int indexOf(String name) {
        int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(name);
        if (index < 0) {
            throw new SqlState("3B001").error("savepoint \"" + name + "\" does not exist");
        }
        return index;
    }

    private void end() {
        if (!savepoints.isEmpty() || !settingsAtStart.equals(settings.snapshot())) {
            settingsMemory.resize(settings.snapshot().sizeBytes());
        }
        settingsAtStart = settings.snapshot();
        status = Status.NO_BLOCK;
        savepoints.clear();
        written = false;
        warnedTableId = 0;
        start = null;
        pin = null;
        definitions = null;

        if (!held.isEmpty() || !held.isImplicit() || held.locks().isInUse()) {
            discardHeld();
        }
        settings.freeModes();
        snapshot.close();
    }
}
