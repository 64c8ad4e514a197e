package io.minitable.gateway.statement;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.tree.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has asked for, and has yet to commit. Only its {@link Locks} leave the gateway before that, so a rollback or a lost
 * connection leaves no trace.
 *
 * <p>The block is <em>implicit</em> if it is that of a query string or a pipeline, with no {@code BEGIN}. That holds only rows and
 * truncations, and is committed before any other DDL.
 */
public final class HeldBlock implements AutoCloseable {
    private static final int MAX_TABLES = 1_000;

    /** Twice the catalog, since an alteration has its table's columns as they were and as they will be. */
    private static final int MAX_DEFINITION_BYTES = 16 << 20;

    /** On the heap it is a message, a parsed schema and a part of the block's catalog. */
    private static final int COPIES_OF_A_DEFINITION = 4;

    /** How much the block held at a savepoint. */
    record Mark(int definitions, int tableLocks, Map<Long, Long> bytesByTableId) {}

    /**
     * The writes to one table.
     *
     * @param table as the first of their statements was planned on it, under its name in the catalog
     */
    public record Written(Table.Stored table, HeldRows rows) {}

    private final HeldDefinitions definitions = new HeldDefinitions();
    private final Map<Long, Written> byTableId = new LinkedHashMap<>();

    private final Locks locks = new Locks(this);

    private @Nullable Claim definitionsMemory;
    private boolean isImplicit = true;
    private Privilege needed = Privilege.ANALYST;

    HeldBlock() {}

    public Locks locks() {
        return locks;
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
        Written known = byTableId.get(table.id());
        if (known != null
                && !known.table().schema().columns().equals(table.schema().columns())) {
            if (known.rows().sizeBytes() > 0) {
                throw changedMeanwhile(table.name());
            }
            byTableId.remove(table.id());
            known.rows().close();
        }
        return byTableId.computeIfAbsent(table.id(), _ -> new Written(table, empty.get()));
    }

    /**
     * Fails if a rival has erased or renamed a table that it has written, as one can that has not waited for its locks. Its next statement
     * would otherwise take another table for that one.
     */
    public void requireSameTables(Catalog stored) {
        byTableId.forEach((id, written) -> {
            String name = written.table().name();
            if (written.rows().sizeBytes() > 0
                    && !HeldDefinitions.isHeld(id)
                    && stored.table(id)
                            .filter(table -> table.name().equals(name) || definitions.hasRenamed(id))
                            .isEmpty()) {
                throw changedMeanwhile(name);
            }
        });
    }

    /** Fails unless the name means a table with these columns. */
    public long idByName(Catalog catalog, String name, TableSchema schema) {
        return catalog.table(name)
                .filter(table -> Messages.of(table.schema()).equals(Messages.of(schema)))
                .orElseThrow(() -> changedMeanwhile(name))
                .id();
    }

    /** The error of a transaction whose table a rival has changed. */
    public MinitableException changedMeanwhile(String table) {
        return (isImplicit ? SqlState.OVERLOADED : SqlState.SERIALIZATION_FAILURE)
                .error(
                        "\"" + table
                                + "\" was created, altered, truncated, dropped or given a view while this transaction was open",
                        "Nothing was written. Run the transaction again.");
    }

    /** Empty if it has no writes to the table. */
    Optional<HeldRows> rowsOf(long tableId) {
        return Optional.ofNullable(byTableId.get(tableId)).map(Written::rows).filter(HeldRows::hasWrites);
    }

    public boolean hasRowsOf(long tableId) {
        return rowsOf(tableId).isPresent();
    }

    /** Whether it has written one of these keys. */
    public boolean hasAny(long tableId, List<Key> keys) {
        return rowsOf(tableId).filter(rows -> keys.stream().anyMatch(rows::has)).isPresent();
    }

    /** By table id, the writes that are to be committed: none to a table that the block has gone on to drop or truncate. */
    public Map<Long, Written> due() {
        return new LinkedHashMap<>(Maps.filterValues(
                byTableId,
                written -> written.rows().hasWrites()
                        && !definitions.hasEnded(written.table().id())));
    }

    /** The stored tables in which it has locked keys. */
    Set<Long> lockedTableIds() {
        return Set.copyOf(locked().keySet());
    }

    List<HeldRows> lockedRows() {
        return locked().values().stream().map(Written::rows).toList();
    }

    private Map<Long, Written> locked() {
        return Maps.filterValues(
                byTableId,
                written -> written.rows().sizeBytes() > 0
                        && !HeldDefinitions.isHeld(written.table().id()));
    }

    /** For the commit. Returns whether it had locked keys in a table that it has gone on to drop or truncate. */
    boolean dropRowsOfEndedTables() {
        List<Written> ended = locked().values().stream()
                .filter(written -> definitions.hasEnded(written.table().id()))
                .toList();
        ended.forEach(written -> written.rows().rollBackTo(0));
        return !ended.isEmpty();
    }

    /** The size of its rows for temporary tables. */
    long temporaryBytes() {
        return byTableId.values().stream()
                .filter(written -> TemporaryName.is(written.table().name()))
                .mapToLong(written -> written.rows().sizeBytes())
                .sum();
    }

    /** Claims the memory of its definitions, to which one has just been added. */
    public void claimDefinitions(MemoryAccount memory) {
        if (definitionsMemory == null) {
            definitionsMemory = memory.claim(Use.KEPT);
        }
        if (definitionBytes() > MAX_DEFINITION_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a block can hold at most " + (MAX_DEFINITION_BYTES >> 20) + " MiB of definitions");
        }
        definitionsMemory.require(COPIES_OF_A_DEFINITION * definitionBytes(), "this block's definitions");
    }

    private long definitionBytes() {
        return definitions.steps().stream()
                .mapToLong(step -> step.change().getSerializedSize())
                .sum();
    }

    public boolean isEmpty() {
        return byTableId.isEmpty() && definitions.count() == 0;
    }

    Mark mark() {
        Map<Long, Long> sizes = new LinkedHashMap<>();
        byTableId.forEach((id, written) -> sizes.put(id, written.rows().sizeBytes()));
        return new Mark(definitions.count(), locks.tableCount(), sizes);
    }

    void rollBackTo(Mark mark) {
        definitions.keepFirst(mark.definitions());
        if (definitionsMemory != null) {
            definitionsMemory.resize(COPIES_OF_A_DEFINITION * definitionBytes());
        }
        byTableId.forEach(
                (id, written) -> written.rows().rollBackTo(mark.bytesByTableId().getOrDefault(id, 0L)));
        locks.keepFirstTables(mark.tableLocks());
        // The statements that are undone have shown their rows, whose versions are now forgotten.
        locks.noteRead();
        if (locked().isEmpty()) {
            locks.releaseRows();
        }
    }

    @Override
    public void close() {
        locks.close();
        if (definitionsMemory != null) {
            definitionsMemory.close();
        }
        byTableId.values().forEach(written -> written.rows().close());
        byTableId.clear();
    }
}
