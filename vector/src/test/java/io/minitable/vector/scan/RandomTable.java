package io.minitable.vector.scan;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.TableSchema;
import io.minitable.planner.FirstRead;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.block.TestShard;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;

/** A table with every type, whose rows are made up from a seed. */
final class RandomTable {
    static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("wildness", ColumnType.SMALLINT),
                    Column.of("flag", ColumnType.BOOLEAN),
                    Column.of("small", ColumnType.SMALLINT),
                    Column.of("whole", ColumnType.INTEGER),
                    Column.of("big", ColumnType.BIGINT),
                    Column.of("price", ColumnType.numeric(12, 3)),
                    Column.of("wide", ColumnType.numeric(30, 2)),
                    Column.of("single", ColumnType.REAL),
                    Column.of("measure", ColumnType.DOUBLE),
                    Column.of("day", ColumnType.DATE),
                    Column.of("local", ColumnType.TIMESTAMP),
                    Column.of("at", ColumnType.TIMESTAMPTZ),
                    Column.of("coded", ColumnType.TEXT),
                    Column.of("plain", ColumnType.TEXT),
                    Column.of("bytes", ColumnType.BYTEA),
                    Column.of("token", ColumnType.UUID),
                    Column.of("huge", ColumnType.numeric(38, 18))),
            "id");

    /** Rows of wildness 0 have small positive numbers, 1 have both signs and zeros, and 2 have the ends of their types. */
    static final int WILDEST = 2;

    static final Instant START = Instant.parse("2026-03-01T00:00:00Z");
    static final Duration SPAN = Duration.ofDays(60);

    private static final double[] ODD_DOUBLES = {
        Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, -0.0, 0, 1e300, -1e300, 1e-300, 0.5, -2.5
    };

    final TestShard shard = new TestShard(SCHEMA, SCHEMA.positionOf("plain"));
    private final Random random;
    private final int maxWildness;
    private long nextId;

    RandomTable(Random random, int maxWildness) {
        this.random = random;
        this.maxWildness = maxWildness;
    }

    static Fragment fragmentOf(String sql) {
        return FirstRead.of(sql, SCHEMA);
    }

    static Variable column(String name) {
        int position = SCHEMA.positionOf(name);
        return Columns.stored(
                position, SqlType.of(SCHEMA.columns().get(position).type()));
    }

    /** Adds a block. Blocks differ in how far their values spread, and so in their widths, and in how many are NULL. */
    RandomTable insert(int rowCount) {
        return put(LongStream.range(nextId, nextId += rowCount));
    }

    /** Updates, deletes and inserts about this many rows each. */
    void churn(int rowCount) {
        put(random.longs(rowCount, 0, nextId).distinct());
        shard.delete(
                random.longs(rowCount, 0, nextId).distinct().mapToObj(Key::of).toList());
        insert(rowCount);
        if (random.nextInt(8) == 0) {
            shard.renewDictionaries();
        }
    }

    private RandomTable put(LongStream ids) {
        int spread = List.of(1, 7, 200, 250, 30_000, 3_000_000).get(random.nextInt(6));
        double nullShare = List.of(0.0, 0.05, 0.6).get(random.nextInt(3));
        shard.put(ids.mapToObj(id -> row(id, spread, nullShare)).toList());
        return this;
    }

    private List<Object> row(long id, int spread, double nullShare) {
        int wildness = random.nextInt(maxWildness + 1);
        List<Object> row = new ArrayList<>(List.of(id, (short) wildness));
        for (Column column : SCHEMA.columns().subList(2, SCHEMA.columns().size())) {
            row.add(random.nextDouble() < nullShare ? null : value(column.type(), wildness, spread));
        }
        return row;
    }

    /** A value such as the rows have. */
    Object value(ColumnType type, int wildness, int spread) {
        long number = wildness == 0 ? 1 + random.nextInt(spread) : random.nextInt(-spread, spread + 1);
        boolean extreme = wildness == WILDEST && random.nextInt(4) == 0;
        long end = (random.nextBoolean() ? Long.MAX_VALUE : Long.MIN_VALUE) ^ random.nextInt(3);
        double real =
                extreme ? ODD_DOUBLES[random.nextInt(ODD_DOUBLES.length)] : number / (random.nextBoolean() ? 8.0 : 7.0);
        long spanMicros = SPAN.toNanos() / 1000;
        long micros = Micros.of(START)
                + (extreme ? random.nextLong(-600, 600) * spanMicros : 0)
                + random.nextLong(spanMicros) / (spread < 200 ? 900_000_000 : 1) * (spread < 200 ? 900_000_000 : 1);
        return switch (type.kind()) {
            case BOOLEAN -> random.nextBoolean();
            case SMALLINT -> (short) (extreme ? end >> 48 : number % 300);
            case INTEGER -> (int) (extreme ? end >> 32 : number);
            case BIGINT -> extreme ? end : number * (spread > 200 ? 5000 : 1);
            case NUMERIC ->
                type.precision() == 38 && spread >= 200
                        ? new BigDecimal(
                                BigInteger.valueOf(number)
                                        .shiftLeft(extreme ? 63 : 57)
                                        .add(BigInteger.valueOf(number % 3)),
                                type.scale())
                        : BigDecimal.valueOf(extreme ? end / 10_000_000 : number * 25, type.scale());
            case REAL -> Math.abs(real) == 1e300 ? (float) (real / 1e262) : (float) real;
            case DOUBLE -> real;
            case DATE -> LocalDate.ofInstant(Micros.toInstant(micros), ZoneOffset.UTC);
            case TIMESTAMP -> LocalDateTime.ofInstant(Micros.toInstant(micros), ZoneOffset.UTC);
            case TIMESTAMPTZ -> Micros.toInstant(micros);
            case TEXT, VARCHAR -> number == 0 ? "" : (number % 3 == 0 ? "é" : "a long prefix ") + number % 500;
            case BYTEA -> BigInteger.valueOf(number % 400).toByteArray();
            case UUID -> new UUID(number % 50 << 58, -number % 3);
            case CHAR, JSONB, ARRAY -> throw new IllegalArgumentException("only derived columns read " + type);
        };
    }
}
