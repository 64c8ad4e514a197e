package io.minitable.tablet.server;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.minitable.core.ClusterVersion;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.query.execute.RowExpressions;
import io.minitable.rpc.Futures;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives defaults to the columns that were added after a Java client opened its table. Left out, they would read as those of
 * the rows that existed when they were added. For the rows of one request, which is as one statement in UTC.
 */
final class AddedColumns {
    private final TableSchema schema;
    private final LoneTable names;
    private final RandomGenerator random;
    private final Map<Default, List<@Nullable Object>> fromEngine;

    /** For the defaults that are the same in each row. */
    private final Map<Default, @Nullable Object> stable = new HashMap<>();

    /** How many rows have asked for each default that needs the engine. */
    private final Multiset<Default> asked = LinkedHashMultiset.create();

    record Default(int position, String sql) {}

    AddedColumns(
            TableSchema schema,
            Instant now,
            ClusterVersion version,
            RandomGenerator random,
            Map<Default, List<@Nullable Object>> fromEngine) {
        this.random = random;
        this.schema = schema;
        this.names = new LoneTable(schema, ZoneOffset.UTC, now, version);
        this.fromEngine = fromEngine;
    }

    /** The row with those defaults, unless the engine has not given one. Fails with a MinitableException if one is bad. */
    Optional<ByteString> fill(ByteString row) {
        List<Integer> positions = schema.valueColumns();
        Map<Integer, @Nullable Object> defaults = new HashMap<>();
        boolean isWhole = true;
        for (int cell = RowValue.cellCount(row); cell < positions.size(); cell++) {
            int position = positions.get(cell);
            String sql = schema.columns().get(position).defaultSql();
            if (sql != null) {
                isWhole &= put(new Default(position, sql), defaults);
            }
        }
        if (!isWhole) {
            return Optional.empty();
        }
        return Optional.of(defaults.isEmpty() ? row : RowValue.merge(row, schema.encodePatch(defaults)));
    }

    private boolean put(Default wanted, Map<Integer, @Nullable Object> defaults) {
        if (stable.containsKey(wanted)) {
            defaults.put(wanted.position(), stable.get(wanted));
            return true;
        }
        Optional<@Nullable Object[]> evaluated = asked.contains(wanted) ? Optional.empty() : evaluate(wanted);
        if (evaluated.isPresent()) {
            defaults.put(wanted.position(), evaluated.get()[0]);
            return true;
        }
        int row = asked.add(wanted, 1);
        List<@Nullable Object> values = fromEngine.getOrDefault(wanted, List.of());
        if (row < values.size()) {
            defaults.put(wanted.position(), values.get(row));
        }
        return row < values.size();
    }

    private Optional<@Nullable Object[]> evaluate(Default wanted) {
        BoundQuery query = query(wanted, 1);
        Optional<@Nullable Object[]> row = RowExpressions.constantRows(
                        Trees.replaceAll(query.relation(), this::drawn), query.variables())
                .map(List::getFirst);
        if (row.isPresent() && !Trees.containsScalar(query.relation(), Scalars::isVolatile)) {
            stable.put(wanted, row.get()[0]);
        }
        return row;
    }

    private BoundQuery query(Default wanted, int rows) {
        return Defaults.query(schema.columns().get(wanted.position()), names, rows);
    }

    /** Whether some row was not filled for want of a default that the engine has not been asked for. */
    boolean needsEngine() {
        return !fromEngine.keySet().containsAll(asked.elementSet());
    }

    /** What the engine makes of the defaults that the rows have asked for. One that fails there has no values. */
    CompletableFuture<Map<Default, List<@Nullable Object>>> computeIn(DefaultEngine engine) {
        Map<Default, List<@Nullable Object>> computed = new HashMap<>();
        List<CompletableFuture<Default>> each = asked.elementSet().stream()
                .map(wanted -> engine.values(query(wanted, asked.count(wanted))).handle((values, failure) -> {
                    computed.put(wanted, List.of());
                    if (failure == null) {
                        computed.put(wanted, values);
                    }
                    return wanted;
                }))
                .toList();
        return Futures.all(each).thenApply(_ -> computed);
    }

    /** Gives a volatile call its value for one row, since the evaluator leaves those to the engine. */
    private Scalar drawn(Scalar scalar) {
        if (!(scalar instanceof Scalar.Call call)) {
            return scalar;
        }
        if (PlanFunction.DRAW.is(call)) {
            return drawn(call.arguments().getFirst());
        }
        return switch (call.name()) {
            case "random" -> new Scalar.Constant(random.nextDouble(), scalar.type());
            case "gen_random_uuid" -> new Scalar.Constant(randomUuid(), scalar.type());
            case "clock_timestamp" -> new Scalar.Constant(names.now(), scalar.type());
            default -> scalar;
        };
    }

    /** Of version 4. {@link UUID#randomUUID} would not draw from the node's environment. */
    private UUID randomUuid() {
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
    }
}
