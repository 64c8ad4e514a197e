package io.minitable.tablet.server;

import com.google.protobuf.ByteString;
import io.minitable.core.Column;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.execute.RowExpressions;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives defaults to the columns that were added after a Java client opened its table. Left out, they would read as those of
 * the rows that existed when they were added. For the rows of one request, which is as one statement in UTC.
 */
final class AddedColumns implements Namespace {
    private final TableSchema schema;
    private final Instant now;
    private final RandomGenerator random;

    /** By position, for the defaults that are the same in each row. */
    private final Map<Integer, @Nullable Object> stable = new HashMap<>();

    AddedColumns(TableSchema schema, Instant now, RandomGenerator random) {
        this.random = random;
        this.schema = schema;
        this.now = now;
    }

    /** The row with those defaults. Fails with a MinitableException if one cannot be computed here, or does not fit. */
    ByteString fill(ByteString row) {
        List<Integer> positions = schema.valueColumns();
        Map<Integer, @Nullable Object> defaults = new HashMap<>();
        for (int cell = RowValue.cellCount(row); cell < positions.size(); cell++) {
            int position = positions.get(cell);
            if (schema.columns().get(position).defaultSql() != null) {
                defaults.put(position, defaultAt(position));
            }
        }
        return defaults.isEmpty() ? row : RowValue.merge(row, schema.patchOf(defaults));
    }

    private @Nullable Object defaultAt(int position) {
        if (stable.containsKey(position)) {
            return stable.get(position);
        }
        Column column = schema.columns().get(position);
        BoundQuery query = Defaults.query(column, this, 1);
        Object value = RowExpressions.constantRows(Trees.replaceAll(query.relation(), this::drawn), query.variables())
                .orElseThrow(() -> SqlState.FEATURE_NOT_SUPPORTED.error("the default needs a gateway"))
                .getFirst()[0];
        if (!Trees.containsScalar(query.relation(), Scalars::isVolatile)) {
            stable.put(position, value);
        }
        return value;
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
            case "clock_timestamp" -> new Scalar.Constant(now, scalar.type());
            default -> scalar;
        };
    }

    /** Of version 4. {@link UUID#randomUUID} would not draw from the node's environment. */
    private UUID randomUuid() {
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
    }

    @Override
    public Optional<Table> table(Name name) {
        return Optional.empty();
    }

    @Override
    public List<Routine> routines(Name name) {
        return List.of();
    }

    @Override
    public ZoneId timeZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Instant now() {
        return now;
    }
}
