package io.minitable.gateway.statement;

import io.minitable.core.SqlState;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a {@link HeldBlock} has created, truncated or dropped. Until its commit they have changed only in the catalog that the
 * block's own statements see. A table that it has made or emptied has a negative id there, and no stored rows.
 */
public final class HeldDefinitions {
    private static final int MAX_DEFINITIONS = 1_000;

    /** Far above those of real tables, and low enough for an OID. */
    private static final int FIRST_ORDINAL = 700_000_000;

    /**
     * One statement's change to one table.
     *
     * @param formerId that of the table which had the name before, or 0
     * @param after empty if the table is dropped
     */
    private record Definition(
            String name, long formerId, Optional<TableDescriptor> after, Consumer<StatementContext> action) {}

    private record Applied(Catalog base, Catalog result) {}

    private final List<Definition> definitions = new ArrayList<>();
    private long lastId;
    private @Nullable Applied applied;

    /** Whether the table exists only in a block. */
    public static boolean isHeld(long tableId) {
        return tableId < 0;
    }

    /** Gives the name to an empty table like this one. The action makes it so in the cluster. */
    public void putEmpty(Catalog seen, TableDescriptor like, Consumer<StatementContext> action) {
        TableDescriptor.Builder table = like.toBuilder().setId(--lastId);
        if (like.getOrdinal() == 0) {
            table.setOrdinal(FIRST_ORDINAL + definitions.size());
        }
        add(seen, like.getName(), Optional.of(table.build()), action);
    }

    public void remove(Catalog seen, String name, Consumer<StatementContext> action) {
        add(seen, name, Optional.empty(), action);
    }

    private void add(Catalog seen, String name, Optional<TableDescriptor> after, Consumer<StatementContext> action) {
        if (definitions.size() == MAX_DEFINITIONS) {
            throw SqlState.LIMIT_EXCEEDED.error("a block can hold at most " + MAX_DEFINITIONS + " definitions");
        }
        definitions.add(new Definition(name, idOf(name, seen), after, action));
        applied = null;
    }

    private static long idOf(String name, Catalog catalog) {
        return catalog.table(name).map(Catalog.Table::id).orElse(0L);
    }

    /** The catalog as the block sees it. It is the same object for as long as neither has changed. */
    public Catalog applyTo(Catalog base) {
        if (definitions.isEmpty()) {
            return base;
        }
        if (applied == null || applied.base().version() != base.version()) {
            Map<String, TableDescriptor> tables = new LinkedHashMap<>();
            base.tables().forEach(table -> tables.put(table.name(), table.descriptor()));
            definitions.forEach(
                    each -> tables.compute(each.name(), (_, _) -> each.after().orElse(null)));
            applied = new Applied(
                    base,
                    new Catalog(base.state().toBuilder()
                            .clearTables()
                            .addAllTables(tables.values())
                            .build()));
        }
        return applied.result();
    }

    /** Whether the block has gone on to drop or truncate the table. */
    boolean hasEnded(Catalog.Table table) {
        return definitions.stream().anyMatch(each -> each.formerId() == table.id());
    }

    boolean defines(String name) {
        return definitions.stream().anyMatch(each -> each.name().equals(name));
    }

    int count() {
        return definitions.size();
    }

    void keepFirst(int count) {
        definitions.subList(count, definitions.size()).clear();
        applied = null;
    }

    /** Commands name their tables, so a DROP must not meet one that another session has put in its table's place. */
    void requireSameTables(Catalog now) {
        Map<String, Long> firstIds = new LinkedHashMap<>();
        definitions.forEach(each -> firstIds.putIfAbsent(each.name(), each.formerId()));
        firstIds.forEach((name, id) -> {
            if (idOf(name, now) != id) {
                throw HeldBlock.changedMeanwhile(name);
            }
        });
    }

    void carryOut(StatementContext context) {
        definitions.forEach(each -> each.action().accept(context));
    }
}
