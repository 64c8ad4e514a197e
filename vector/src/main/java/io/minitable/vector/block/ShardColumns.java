package io.minitable.vector.block;

import com.google.common.primitives.Ints;
import io.minitable.core.Cells;
import io.minitable.core.Column;
import io.minitable.core.MinitableException;
import io.minitable.core.TableSchema;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the blocks of a shard share: the table's columns and their dictionaries. Any thread may use it. */
public final class ShardColumns {
    private static final Duration LATELY = Duration.ofMinutes(2);

    private final Dictionaries dictionaries;
    private final Function<String, MinitableException> onDamage;
    private final Map<Integer, Dictionary> defaults = new ConcurrentHashMap<>();

    /** By column id, when a query last took its digest. */
    private final Map<Integer, Long> digestedNanos = new ConcurrentHashMap<>();

    private volatile TableSchema schema;
    private volatile TableSchema latest;

    /** {@code onDamage} is told of a failed checksum, and gives the error for whoever was reading. */
    public ShardColumns(TableSchema schema, Memory memory, Function<String, MinitableException> onDamage) {
        this.schema = schema;
        this.latest = schema;
        this.dictionaries = new Dictionaries(memory);
        this.onDamage = onDamage;
    }

    public TableSchema schema() {
        return schema;
    }

    /** The same columns as they were last named or dropped, for whoever reads the store without a catalog. */
    public TableSchema latest() {
        return latest;
    }

    /** Takes the schema if it has more columns. */
    public synchronized void widen(TableSchema newer) {
        schema = newer.columns().size() > schema.columns().size() ? newer : schema;
        latest = newer.columns().size() == schema.columns().size() ? newer : latest;
    }

    public Dictionaries dictionaries() {
        return dictionaries;
    }

    void noteDigested(int[] columnIds) {
        long now = System.nanoTime();
        for (int columnId : columnIds) {
            digestedNanos.put(columnId, now);
        }
    }

    /** The ids of the columns whose digests queries have taken lately. */
    public int[] digestedLately() {
        long now = System.nanoTime();
        digestedNanos.values().removeIf(nanos -> now - nanos > LATELY.toNanos());
        return Ints.toArray(digestedNanos.keySet());
    }

    MinitableException damaged(String what) {
        return onDamage.apply(what);
    }

    static byte @Nullable [] defaultCell(Column column) {
        Object value = column.defaultValue();
        return value == null ? null : Cells.encode(value);
    }

    /** The dictionary of the rows that are older than a column. It has the default, if that is not NULL. */
    Dictionary defaultOf(int columnId) {
        return defaults.computeIfAbsent(columnId, _ -> {
            var dictionary = new Dictionary(Memory.HEAP);
            byte[] cell = defaultCell(schema.columns().get(columnId));
            if (cell != null) {
                dictionary.add(cell, 0, cell.length);
            }
            return dictionary;
        });
    }
}
