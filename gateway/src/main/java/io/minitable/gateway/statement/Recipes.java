package io.minitable.gateway.statement;

import io.minitable.core.Key;
import io.minitable.gateway.statement.HeldRows.Recipe;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The recipes of a block's latest writes, as many as fit. Each is for the block's only write to its row, since what it computes takes the
 * place of all of them.
 */
final class Recipes {
    private static final long MAX_HEAP_BYTES = 8 << 20;

    /** A guess at the plan that the recipes of one batch share. */
    private static final int PLAN_BYTES = 8 << 10;

    private record Row(long tableId, Key key) {}

    /** @param writesBefore how many the block held for the table before this one's batch */
    private record Kept(Recipe recipe, long writesBefore, long heapBytes) {}

    private final SequencedMap<Row, Kept> byRow = new LinkedHashMap<>();
    private long heapBytes;

    void add(long tableId, long writesBefore, Map<Key, Recipe> batch) {
        batch.forEach((key, recipe) -> {
            var kept = new Kept(recipe, writesBefore, (long) recipe.heapBytes() + PLAN_BYTES / batch.size());
            byRow.put(new Row(tableId, key), kept);
            heapBytes += kept.heapBytes();
        });
        while (heapBytes > MAX_HEAP_BYTES) {
            heapBytes -= byRow.pollFirstEntry().getValue().heapBytes();
        }
    }

    void remove(long tableId, Key key) {
        Kept kept = byRow.remove(new Row(tableId, key));
        heapBytes -= kept == null ? 0 : kept.heapBytes();
    }

    /** Drops those of each table's writes beyond so many. */
    void keepFirst(Map<Long, Long> writesByTableId) {
        byRow.entrySet()
                .removeIf(each -> each.getValue().writesBefore()
                        >= writesByTableId.getOrDefault(each.getKey().tableId(), 0L));
        heapBytes = byRow.values().stream().mapToLong(Kept::heapBytes).sum();
    }

    void clear() {
        byRow.clear();
        heapBytes = 0;
    }

    Map<Key, Recipe> of(long tableId) {
        Map<Key, Recipe> recipes = new HashMap<>();
        byRow.forEach((row, kept) -> {
            if (row.tableId() == tableId) {
                recipes.put(row.key(), kept.recipe());
            }
        });
        return recipes;
    }
}
