package io.minitable.sql.generated;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Generation;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.GenerationBinder;
import io.minitable.sql.tree.Scalar;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the generated columns of one table. Any thread may use it. */
public final class GeneratedColumns implements Generation.Values {
    private static final GeneratedColumns NONE = new GeneratedColumns(Map.of(), List.of());

    /** By identity, for as long as a schema is in use. */
    private static final LoadingCache<TableSchema, GeneratedColumns> KNOWN =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(GeneratedColumns::compile));

    private final Map<Integer, GeneratedColumn> byPosition;
    private final List<Integer> cellPositions;
    private final List<GeneratedColumn> refusing;

    private GeneratedColumns(Map<Integer, GeneratedColumn> byPosition, List<Integer> cellPositions) {
        this.byPosition = byPosition;
        this.cellPositions = cellPositions;
        this.refusing =
                byPosition.values().stream().filter(GeneratedColumn::mayRefuse).toList();
    }

    public static GeneratedColumns of(TableSchema schema) {
        return schema.generatedColumns().isEmpty() ? NONE : KNOWN.getUnchecked(schema);
    }

    private static GeneratedColumns compile(TableSchema schema) {
        return new GeneratedColumns(
                Maps.toMap(schema.generatedColumns(), position -> new GeneratedColumn(schema, position)),
                schema.valueColumns());
    }

    /** Fails unless a new column's expression is one that every node can compute from a key. */
    public static void requireComputable(TableSchema schema, int position, ClusterVersion version) {
        GenerationBinder.requireOfKeyAlone(schema, position, version);
        var _ = new GeneratedColumn(schema, position);
    }

    /** A stored row's values in column order, with those that are generated. */
    public static List<@Nullable Object> decode(TableSchema schema, Key key, ByteString value) {
        List<@Nullable Object> row = schema.decode(key, value);
        of(schema).byPosition.forEach((position, column) -> row.set(position, column.valueOf(key)));
        return row;
    }

    @Override
    public @Nullable Object valueAt(int position, Key key) {
        return at(position).valueOf(key);
    }

    /** The expression of a column. A variable's id is its column's place in the key. */
    public Scalar expressionAt(int position) {
        return at(position).expression();
    }

    /** Whether some key may give the column no value that it can hold, as {@code 'a/b'} does for {@code split_part(k, '/', 1)::int}. */
    public boolean mayRefuse(int position) {
        return at(position).mayRefuse();
    }

    private GeneratedColumn at(int position) {
        return requireNonNull(byPosition.get(position));
    }

    /** Fails unless the key of a new row gives each column a value that it can hold. */
    public void require(Key key) {
        for (GeneratedColumn column : refusing) {
            var _ = column.require(key);
        }
    }

    /** A stored row with the cells of the generated columns. */
    public ByteString fill(Key key, ByteString value) {
        if (byPosition.isEmpty()) {
            return value;
        }
        var patch = new RowValue.Builder(64);
        for (int position : cellPositions) {
            if (byPosition.containsKey(position)) {
                patch.add(valueAt(position, key));
            } else {
                patch.addAbsent();
            }
        }
        return RowValue.merge(value, patch.build());
    }
}
