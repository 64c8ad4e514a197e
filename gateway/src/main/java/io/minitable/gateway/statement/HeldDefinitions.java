package io.minitable.gateway.statement;

import com.google.common.collect.MapMaker;
import io.minitable.core.SqlState;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
     * A change to what one name means.
     *
     * @param formerId that of the table which had the name before, or 0
     * @param after empty if the table is dropped
     * @param creation what makes that table, unless it is the former one, truncated
     */
    public record Definition(
            String name, long formerId, Optional<TableDescriptor> after, Optional<CreateTable> creation) {
        private Definition then(Definition next) {
            return new Definition(
                    name, formerId, next.after, next.after.flatMap(_ -> next.creation.or(() -> creation)));
        }
    }

    private record Applied(Catalog base, Catalog result) {}

    private final List<Definition> definitions = new ArrayList<>();
    private final Map<CreateTable, List<String>> callsByCreation =
            new MapMaker().weakKeys().makeMap();

    private long lastId;
    private @Nullable Applied applied;

    HeldDefinitions() {}

    /** Whether the table exists only in a block. */
    public static boolean isHeld(long tableId) {
        return tableId < 0;
    }

    /** Gives the name to an empty table like this one. Without a creation, it truncates. */
    public void putEmpty(Catalog seen, TableDescriptor like, Optional<CreateTable> creation) {
        TableDescriptor.Builder table = like.toBuilder().setId(--lastId);
        if (like.getOrdinal() == 0) {
            table.setOrdinal(FIRST_ORDINAL + definitions.size());
        }
        add(seen, like.getName(), Optional.of(table.build()), creation);
    }

    public void remove(Catalog seen, String name) {
        add(seen, name, Optional.empty(), Optional.empty());
    }

    private void add(Catalog seen, String name, Optional<TableDescriptor> after, Optional<CreateTable> creation) {
        if (definitions.size() == MAX_DEFINITIONS) {
            throw SqlState.LIMIT_EXCEEDED.error("a block can hold at most " + MAX_DEFINITIONS + " definitions");
        }
        definitions.add(new Definition(name, idOf(name, seen), after, creation));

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
    boolean hasEnded(long tableId) {
        return definitions.stream().anyMatch(each -> each.formerId() == tableId);
    }

    /** Whether the name has a table now. Empty if the block has left it alone. */
    Optional<Boolean> leavesTableAt(String name) {
        return definitions.reversed().stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .map(last -> last.after().isPresent());
    }

    /** Notes which of users' functions the defaults of a new table call. */
    public void noteCalls(CreateTable creation, List<String> functions) {
        callsByCreation.put(creation, functions);
    }

    public List<String> callsOf(CreateTable creation) {
        return callsByCreation.getOrDefault(creation, List.of());
    }

    int count() {
        return definitions.size();
    }

    void keepFirst(int count) {
        definitions.subList(count, definitions.size()).clear();
        applied = null;
    }

    /** What all the statements come to, as one change for each name. A table that the block has made and dropped is left out. */
    public List<Definition> net() {
        Map<String, Definition> byName = new LinkedHashMap<>();
        definitions.forEach(each -> byName.merge(each.name(), each, Definition::then));
        return byName.values().stream()
                .filter(each -> each.formerId() != 0 || each.after().isPresent())
                .toList();
    }
}
