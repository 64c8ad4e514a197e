package io.minitable.vector.derive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.ColumnType;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.Slice;
import io.minitable.vector.block.TestShard;
import io.minitable.vector.block.Values;
import io.minitable.vector.scan.Computed;
import io.minitable.vector.scan.Source;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** The same rows in blocks, with their derivations, and in a table of plain DuckDB. */
final class Twins implements AutoCloseable {
    static final long ROOMY = 256 << 20;

    private final Engine engine;
    private final EngineWorkers workers;
    private MeterRegistry meters;

    final EngineSession plain;
    Duration now = Duration.ZERO;
    TestShard shard;
    Derivations derivations;

    Twins(Path folder) {
        engine = Engine.open(folder.resolve("plain"), ROOMY, 2);
        plain = engine.session();
        workers = new EngineWorkers(
                folder.resolve("workers"),
                new WorkerOptions(ROOMY, 2, Duration.ofMinutes(10), true, List.of()),
                Thread::startVirtualThread,
                new SimpleMeterRegistry(),
                "test");
        put(List.of());
    }

    /** Starts again with no rows and an empty cache. */
    void reset(long cacheBytes) {
        shard = Pages.shard();
        meters = new SimpleMeterRegistry();
        derivations = new Derivations(workers, cacheBytes, CacheBudget.unlimited(), meters, new Ticker() {
            @Override
            public long read() {
                return now.toNanos();
            }
        });
        plain.execute("DELETE FROM pages");
    }

    /** Adds a block of rows with new keys. */
    void put(List<List<Object>> rows) {
        if (!rows.isEmpty()) {
            shard.put(rows);
        }
        plain.load(
                "pages",
                Pages.SCHEMA.columns().stream()
                        .map(column -> DuckDbSql.type(SqlType.of(column.type())))
                        .toList(),
                rows.stream().map(List::toArray).toList());
    }

    /** How many values the engine has been given. */
    long evaluated() {
        return (long) meters.counter("minitable.sample.derived.values", "by", "worker")
                .count();
    }

    long computedInPlace() {
        return (long) meters.counter("minitable.sample.derived.values", "by", "server")
                .count();
    }

    long cachedBytes() {
        return (long) meters.get("minitable.sample.derived.bytes").gauge().value();
    }

    static String sql(Scalar expression) {
        return "CAST(" + DuckDbSql.scalar(expression, variable -> "p" + variable.id()) + " AS "
                + DuckDbSql.type(expression.type()) + ")";
    }

    /** As DuckDB's cursor would give them. */
    static Values values(BlockColumn column, SqlType type) {
        return Values.of(
                column,
                switch (type.kind()) {
                    case BOOL -> ColumnType.BOOLEAN;
                    case INT2 -> ColumnType.SMALLINT;
                    case INT4 -> ColumnType.INTEGER;
                    case INT8 -> ColumnType.BIGINT;
                    case NUMERIC -> type.isFixedNumeric() ? ColumnType.numeric(38, type.scale()) : ColumnType.DOUBLE;
                    case DATE -> ColumnType.DATE;
                    case TIMESTAMP, TIMESTAMPTZ -> ColumnType.TIMESTAMP;
                    case UUID -> ColumnType.UUID;
                    case BYTEA -> ColumnType.BYTEA;
                    default -> ColumnType.TEXT;
                });
    }

    static String shown(Object value) {
        return value instanceof byte[] bytes
                ? Arrays.toString(bytes)
                : value instanceof String ? "'" + value + "'" : String.valueOf(value);
    }

    static long[] wanted(Slice slice, LongPredicate ids) {
        long[] rows = slice.rows();
        Values id = slice.block().values(0);
        Arrays.stream(Bitmaps.rows(rows))
                .filter(row -> !ids.test((Long) id.get(row)))
                .forEach(row -> Bitmaps.clear(rows, row));
        return rows;
    }

    /** The value, or the SQLSTATE, of each visible row with one of the ids. */
    Map<Long, String> derive(Scalar expression, LongPredicate ids) {
        Map<Long, String> byId = new HashMap<>();
        try (QueryDeriver query = derivations.open()) {
            for (Slice slice : shard.view().slices()) {
                long[] rows = wanted(slice, ids);
                Source source = query.source(slice.block());
                Computed computed = source.column(expression, rows);
                Values values = values(computed.values(), expression.type());
                Values id = slice.block().values(0);
                Computed.Failures failures = computed.failures();
                for (int row : Bitmaps.rows(failures == null ? Bitmaps.none(0) : failures.rows())) {
                    byId.put(
                            (Long) id.get(row),
                            failures.errors().apply(row).state().code());
                }
                for (int row : Bitmaps.rows(rows)) {
                    byId.computeIfAbsent((Long) id.get(row), _ -> shown(values.get(row)));
                }
                source.release();
            }
        }
        return byId;
    }

    void assertAgree(String name, Scalar expression, LongPredicate ids) {
        Map<Long, String> derived = derive(expression, ids);
        int compared = 0;
        for (Object[] row : plain.queryAll("SELECT p0, " + sql(expression) + " FROM pages")) {
            if (ids.test((Long) row[0])) {
                compared++;
                if (!shown(row[1]).equals(derived.get(row[0]))) {
                    assertThat(derived.get(row[0]))
                            .as("%s at id %s", name, row[0])
                            .isEqualTo(shown(row[1]));
                }
            }
        }
        assertThat(derived).as(name).hasSize(compared);
    }

    @Override
    public void close() {
        workers.close();
        plain.close();
        engine.close();
    }
}
