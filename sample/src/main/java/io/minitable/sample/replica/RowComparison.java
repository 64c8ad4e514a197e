package io.minitable.sample.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the source's rows of some keys with a replica's, which are shown to it one by one. */
final class RowComparison {
    private final TableSchema schema;
    private final Map<ByteString, StoredRow> unseen = new HashMap<>();
    private final Set<ByteString> wrong = new LinkedHashSet<>();

    RowComparison(TableSchema schema, List<StoredRow> source) {
        this.schema = schema;
        source.forEach(row -> unseen.put(row.getKey(), row));
    }

    void see(StoredRow sampled) {
        StoredRow source = unseen.remove(sampled.getKey());
        if (source == null || !same(source, sampled)) {
            wrong.add(sampled.getKey());
        }
    }

    /** The keys whose row is missing, extra, repeated or different. */
    List<Key> mismatches() {
        wrong.addAll(unseen.keySet());
        return wrong.stream().map(Key::from).sorted().toList();
    }

    /** A row from before a column was added has fewer cells than the same row in the store. */
    private boolean same(StoredRow source, StoredRow sampled) {
        return source.getCommitTimestamp() == sampled.getCommitTimestamp()
                && (source.getValue().equals(sampled.getValue()) || Arrays.deepEquals(values(source), values(sampled)));
    }

    private Object[] values(StoredRow row) {
        List<@Nullable Object> values = schema.decode(Key.from(row.getKey()), row.getValue());
        // Only samples store what is generated from the key.
        return IntStream.range(0, values.size())
                .filter(position -> schema.columns().get(position).generation() == null)
                .<@Nullable Object>mapToObj(values::get)
                .map(value -> value instanceof List<?> elements ? elements.toArray() : value)
                .toArray();
    }
}
