package io.minitable.gateway.statement;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What a transaction has asked for, and has yet to commit. Nothing leaves the gateway before that, so a rollback or a lost connection
 * leaves no trace.
 *
 * <p>The block is <em>implicit</em> if it is that of a query string or a pipeline, with no {@code BEGIN}. That holds only rows, and truncations ahead of them. It never
 * fails because of a rival: its commit runs statements again instead, and until then their counts are not sent. Where it cannot hold the
 * next statement, it is committed early.
 */
public final class HeldBlock implements AutoCloseable {
    private static final int MAX_TABLES = 1_000;

    /** An implicit block leaves the rest of the spool to its next statement. */
    private static final int SHARE_OF_SPOOL = 3;

    /** How much the block held at a savepoint. */
    record Mark(int definitions, Map<Long, Long> bytesByTableId) {}

    /**
     * The writes to one table.
     *
     * @param table as the first of their statements was planned on it, under its name in the catalog
     */
    public record Written(Table.Stored table, HeldRows rows) {}

    private final HeldDefinitions definitions = new HeldDefinitions();
    private final Map<Long, Written> byTableId = new LinkedHashMap<>();
    private final List<Runnable> closers = new ArrayList<>();

    /** For the statements that may be run again. */
    private final Claim claim;

    private long followedVersion;
    private long revisableBytes;
    private boolean lacksMemory;
    private boolean isImplicit = true;
    private Privilege needed = Privilege.ANALYST;

    HeldBlock(MemoryAccount memory) {
        this.claim = memory.claim(Use.SPARE);
    }

    public boolean isImplicit() {
        return isImplicit;
    }

    /** For a {@code BEGIN}, which takes in the statements before it. */
    void makeExplicit() {
        isImplicit = false;
    }

    /** The user may lose a right while the block is open. */
    void requireAtCommit(Privilege privilege) {
        needed = Comparators.max(needed, privilege);
    }

    public HeldDefinitions definitions() {
        return definitions;
    }

    /** The kind of user that may commit it. */
    public Privilege needed() {
        return needed;
    }

    /** The writes to a table of the block's {@linkplain HeldDefinitions#applyTo catalog}. */
    public Written open(Table.Stored table, Supplier<HeldRows> empty) {
        definitions.requireUnaltered(table.id(), table.name());
        if (byTableId.size() == MAX_TABLES && !byTableId.containsKey(table.id())) {
            throw SqlState.LIMIT_EXCEEDED.error("a block can write to at most " + MAX_TABLES + " tables");
        }
        return byTableId.computeIfAbsent(table.id(), _ -> new Written(table, empty.get()));
    }

    /**
     * Lets an implicit block's later statements join its rows, whatever rivals have done to their tables' names. The rows of a table that
     * has been truncated or replaced go to the new one, as they would at the commit.
     */
    public void follow(Catalog now) {
        if (!isImplicit || byTableId.isEmpty() || now.version() == followedVersion) {
            return;
        }
        followedVersion = now.version();
        Map<Long, Written> before = new LinkedHashMap<>(byTableId);
        byTableId.clear();
        before.forEach((id, written) -> {
            if (written.rows().sizeBytes() == 0) {
                // A statement that starts over in this catalog must not be kept to the columns of its first attempt.
                written.rows().close();
                return;
            }
            Table.Stored table = now.table(id)
                    .map(same ->
                            new Table.Stored(same.name(), id, written.table().schema()))
                    .or(() -> successorOf(written.table(), now))
                    .filter(next -> !HeldDefinitions.isHeld(id) && (next.id() == id || !before.containsKey(next.id())))
                    .orElse(written.table());
            written.rows().moveTo(table);
            byTableId.put(table.id(), new Written(table, written.rows()));
        });
    }

    /** The table that has taken the place of one that is gone, if it has all its columns. Tablets fill in those that it has gained. */
    public static Optional<Table.Stored> successorOf(Table.Stored table, Catalog now) {
        TableSchema known = table.schema();
        return now.table(table.name())
                .filter(named -> now.table(table.id()).isEmpty()
                        && named.schema().keyColumns().equals(known.keyColumns())
                        && Collections.indexOfSubList(named.schema().columns(), known.columns()) == 0)
                .map(named -> new Table.Stored(table.name(), named.id(), known));
    }

    /**
     * The columns by which an implicit block has begun to write the table. Its later statements are bound to them too, and so count as made
     * before a rival's {@code ALTER TABLE}, which in PostgreSQL would have waited for the commit.
     */
    public Optional<TableSchema> columnsOf(long tableId) {
        return Optional.ofNullable(byTableId.get(tableId))
                .filter(_ -> isImplicit)
                .map(written -> written.table().schema());
    }

    /** Empty if it has no writes to the table. */
    Optional<HeldRows> rowsOf(long tableId) {
        return Optional.ofNullable(byTableId.get(tableId)).map(Written::rows).filter(rows -> rows.sizeBytes() > 0);
    }

    public boolean holds(HeldRows rows) {
        return byTableId.values().stream().anyMatch(written -> written.rows().equals(rows));
    }

    public boolean hasRowsOf(long tableId) {
        return rowsOf(tableId).isPresent();
    }

    /** Whether it has written one of these keys. */
    public boolean hasAny(long tableId, List<Key> keys) {
        return rowsOf(tableId).filter(rows -> keys.stream().anyMatch(rows::has)).isPresent();
    }

    /** Counts what is kept of a statement that the commit may run again. */
    public void keepRevisable(long heapBytes) {
        revisableBytes += heapBytes;
        lacksMemory |= !claim.tryResizeLeavingRoom(revisableBytes);
    }

    /** Keeps something that such a statement needs until the block ends. */
    public void closeAtEnd(Runnable closer) {
        closers.add(closer);
    }

    /** Whether the commit may still change the count of one of its statements. */
    public boolean isRevisable() {
        return isImplicit && revisableBytes > 0;
    }

    /** Whether an implicit block has room for writes to this table, and knows it by the same id and columns. */
    boolean takes(io.minitable.client.Table table, SpoolSpace spools) {
        long bytes = 0;
        for (Written written : byTableId.values()) {
            Table.Stored known = written.table();
            if (known.id() == table.id()
                    ? !known.schema().columns().equals(table.schema().columns())
                    : known.name().equals(table.name())) {
                return false;
            }
            bytes += written.rows().sizeBytes();
        }
        return !lacksMemory && byTableId.size() < MAX_TABLES && bytes < spools.capacityBytes() / SHARE_OF_SPOOL;
    }

    /** By table id, the writes that are to be committed: none to a table that the block has gone on to drop or truncate. */
    public Map<Long, Written> due() {
        return new LinkedHashMap<>(Maps.filterValues(
                byTableId,
                written -> written.rows().sizeBytes() > 0
                        && !definitions.hasEnded(written.table().id())));
    }

    boolean hasRows() {
        return !byTableId.isEmpty();
    }

    public boolean isEmpty() {
        return byTableId.isEmpty() && definitions.count() == 0;
    }

    Mark mark() {
        Map<Long, Long> sizes = new LinkedHashMap<>();
        byTableId.forEach((id, written) -> sizes.put(id, written.rows().sizeBytes()));
        return new Mark(definitions.count(), sizes);
    }

    void rollBackTo(Mark mark) {
        definitions.keepFirst(mark.definitions());
        byTableId.forEach(
                (id, written) -> written.rows().rollBackTo(mark.bytesByTableId().getOrDefault(id, 0L)));
    }

    @Override
    public void close() {
        claim.close();
        closers.forEach(Runnable::run);
        closers.clear();
        byTableId.values().forEach(written -> written.rows().close());
        byTableId.clear();
    }
}
