package io.minitable.sample.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import io.minitable.sql.generated.GeneratedColumns;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    /** The bytes of equal rows may differ: the source has no cells for columns that were added later, nor values for generated ones. */
    private boolean same(StoredRow source, StoredRow sampled) {
        if (source.getCommitTimestamp() != sampled.getCommitTimestamp()) {
            return false;
        }
        Key key = Key.from(source.getKey());
        return (schema.generatedColumns().isEmpty() && source.getValue().equals(sampled.getValue()))
                || Arrays.deepEquals(
                        comparable(GeneratedColumns.decode(schema, key, source.getValue())),
                        comparable(schema.decode(key, sampled.getValue())));
    }

    private static Object[] comparable(List<@Nullable Object> values) {
        return values.stream()
                .map(value -> value instanceof List<?> elements ? elements.toArray() : value)
                .toArray();
    }
}
