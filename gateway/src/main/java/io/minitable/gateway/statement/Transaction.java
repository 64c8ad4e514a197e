package io.minitable.gateway.statement;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.query.execute.WatermarkPin;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ClusterClock;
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
 * What PostgreSQL would treat as one transaction: a BEGIN block, or else one query string or pipeline. Minitable
 * cannot roll back writes, so in a block it refuses or {@linkplain HeldBlock holds} them, and elsewhere owns up with 40003 when PostgreSQL would have undone one.
 */
public final class Transaction {
    public static final SqlState NO_TRANSACTION = new SqlState("25P01");

    private static final Set<SqlState> INTERRUPTIONS = Set.of(SqlState.QUERY_CANCELED, new SqlState("57P01"));
    private static final int MAX_SAVEPOINTS = 1000;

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
    private HeldBlock held = new HeldBlock();
    private boolean isSendingHeld;

    /** An ALTER TABLE that waits for the commit. It is the block's only change and its last statement, so no row is held, or read, in two shapes. */
    private @Nullable Consumer<StatementContext> alteration;

    public Transaction(SessionSettings settings, MemoryAccount memory, ClusterClock clock) {
        this.sentWrites = new SentWrites(clock);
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

    private boolean isRepeatable() {
        return !settings.get(KnownSettings.ISOLATION).startsWith("read ");
    }

    /** For a session that ends. */
    public void abandon() {
        held.close();
        settingsMemory.close();
        snapshot.close();
    }

    void requireWritable(String command, boolean canBeHeld) {
        if (status != Status.NO_BLOCK) {
            requireHoldable(command, canBeHeld);
        }
        if (settings.get(KnownSettings.READ_ONLY).equals("on")) {
            throw new SqlState("25006").error("cannot execute " + command + " in a read-only transaction");
        }
        // The write would not start from the rows that the transaction has read, and its later reads would not see it.
        requireIsolationKept(command, () -> !snapshot.hasBegun());
    }

    private void requireHoldable(String command, boolean canBeHeld) {
        if (!canBeHeld
                || status == Status.FAILED
                || !settings.get(KnownSettings.TRANSACTIONS).equals(KnownSettings.BUFFERED)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    command + " cannot run inside a transaction block, because it could not be rolled back",
                    canBeHeld
                            ? "Use autocommit, or SET minitable.transactions = buffered, which holds writes until a COMMIT that is not atomic."
                            : "Use autocommit.");
        }
        // The block's other statements may read or write other rows.
        requireIsolationKept(command, () -> false);
    }

    /** Empty outside a block. */
    public HeldBlock held() {
        return held;
    }

    /** Sends what the block holds. That ends the block whatever comes of it, and an error then tells of what stays written. */
    public void sendHeld(Consumer<HeldBlock> sender) {
        if (!held.isEmpty()) {
            try (HeldBlock block = held) {
                held = new HeldBlock();
                status = Status.NO_BLOCK;
                block.end();
                isSendingHeld = true;
                sender.accept(block);
            } finally {
                isSendingHeld = false;
            }
        }
    }

    public boolean isSendingHeld() {
        return isSendingHeld;
    }

    public void holdAlteration(Consumer<StatementContext> atCommit) {
        if (!held.isEmpty()) {
            throw alterationIsNotAlone();
        }
        alteration = atCommit;
    }

    public boolean holdsAlteration() {
        return alteration != null;
    }

    public void requireNoAlteration() {
        if (holdsAlteration()) {
            throw alterationIsNotAlone();
        }
    }

    private static MinitableException alterationIsNotAlone() {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "ALTER TABLE must be the only change of a transaction block, and its last statement",
                "Commit first, or use autocommit.");
    }

    /** As {@link #sendHeld}, it ends the block whatever comes of it. */
    public void makeAlteration(StatementContext commit) {
        Consumer<StatementContext> due = alteration;
        if (due != null) {
            alteration = null;
            status = Status.NO_BLOCK;
            commit.markUnrepeatable();
            due.accept(commit);
        }
    }

    /** Above READ COMMITTED, refuses a write unless it depends on one row and changes no other, since only that one keeps the level. */
    public void requireIsolationKept(String command, BooleanSupplier isOfOneRow) {
        if (isRepeatable() && !isOfOneRow.getAsBoolean()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "this " + command + " cannot run at the isolation level "
                            + settings.get(KnownSettings.ISOLATION).toUpperCase(Locale.ROOT)
                            + ", because there are no transactions across rows",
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

    /** Inside a block the write is only held. */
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

    /** PostgreSQL takes the earlier statements of a query string or a pipeline into the block, which could then not be rolled back. */
    public void begin() {
        if (written) {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "BEGIN cannot take in the writes before it, which stay written",
                    "Put a COMMIT before it, or send it by itself.");
        }
        settings.holdModes();
        held = status == Status.NO_BLOCK ? new HeldBlock() : held;
        status = Status.IN_BLOCK;
        start = start();
    }

    public void commit() {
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
        }
        if (!keptWrites || cause.is(SqlState.OUTCOME_UNKNOWN)) {
            return cause;
        }
        return SqlState.OUTCOME_UNKNOWN.error(
                "some writes stay in place, although this failed: " + cause.getMessage() + " (SQLSTATE "
                        + cause.state().code() + ")",
                "Minitable cannot roll back. Read the rows to see what was written, or repeat the write with ON CONFLICT or minitable.duplicate_keys = 'replace'.");
    }

    public void save(String name, long portalsOpened) {
        requireBlock("SAVEPOINT");
        if (savepoints.size() == MAX_SAVEPOINTS) {
            throw SqlState.LIMIT_EXCEEDED.error("a transaction can hold at most " + MAX_SAVEPOINTS + " savepoints");
        }
        SessionSettings.Snapshot saved = settings.snapshot();
        boolean isNew = savepoints.isEmpty() || !savepoints.getLast().settings().equals(saved);
        long bytes = savedBytes() + (isNew ? saved.sizeBytes() : 0);
        holdSettings(bytes + saved.sizeBytes());
        settings.fixModes();
        savepoints.add(new Savepoint(name, saved, portalsOpened, bytes, held.mark()));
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
        alteration = null;
        status = Status.IN_BLOCK;
        return savepoints.getLast().portalsOpened();
    }

    public void requireBlock(String command) {
        if (status == Status.NO_BLOCK) {
            throw NO_TRANSACTION.error(command + " can only be used in transaction blocks");
        }
    }

    private int indexOf(String name) {
        int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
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
        alteration = null;
        if (!held.isEmpty()) {
            held.close();
            held = new HeldBlock();
        }
        settings.freeModes();
        snapshot.close();
    }
}
