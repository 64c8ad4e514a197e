package io.minitable.vector.derive;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Micros;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.TestShard;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;

/** A table with a column of each form, its random rows, and expressions over it. */
final class Pages {
    static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("host", ColumnType.TEXT),
                    Column.of("url", ColumnType.TEXT),
                    Column.of("meta", ColumnType.TEXT),
                    Column.of("tags", ColumnType.TEXT),
                    Column.of("words", ColumnType.INTEGER),
                    Column.of("status", ColumnType.SMALLINT),
                    Column.of("at", ColumnType.TIMESTAMPTZ),
                    Column.of("day", ColumnType.DATE),
                    Column.of("score", ColumnType.REAL),
                    Column.of("ratio", ColumnType.DOUBLE),
                    Column.of("price", ColumnType.numeric(4, 2)),
                    Column.of("wide", ColumnType.numeric(30, 2)),
                    Column.of("flag", ColumnType.BOOLEAN),
                    Column.of("uid", ColumnType.UUID),
                    Column.of("raw", ColumnType.BYTEA)),
            "id");

    static final int HOST = 1;
    static final int URL = 2;
    static final int AT = 7;

    private static final List<String> WORDS =
            List.of("news", "News", "", "a", "a_b", "50%", "ÄÖ", "İx", "\u212Aey", "key", "例", "a\\b", "sport", "12");

    private Pages() {}

    static TestShard shard() {
        return new TestShard(SCHEMA, URL);
    }

    /** Rows with consecutive ids, and times in the days after {@code from}. */
    static List<List<Object>> rows(Random random, long firstId, int count, Instant from, int days) {
        return LongStream.range(firstId, firstId + count)
                .mapToObj(id -> row(random, id, from, days))
                .toList();
    }

    private static List<Object> row(Random random, long id, Instant from, int days) {
        long quarterHours = random.nextLong(days * 96L) * 900 * Micros.PER_SECOND;
        List<Object> row = Arrays.asList(
                id,
                word(random) + random.nextInt(1 + (int) id / 100) + ".example",
                "/" + word(random) + "/" + word(random) + word(random) + (random.nextBoolean() ? "?id=" + id : ""),
                "{\"server\": \"s" + random.nextInt(4) + "\", \"links\": {\"out\": " + random.nextInt(50) + "}}",
                String.join(
                        ",",
                        random.ints(random.nextInt(4))
                                .mapToObj(_ -> word(random))
                                .toList()),
                random.nextInt(-50, 100 + (int) id),
                (short) (random.nextInt(50) == 0 ? Short.MIN_VALUE : random.nextInt(600)),
                // Most lie just beside the start of a cell.
                Micros.toInstant(Micros.of(from)
                        + quarterHours
                        + (random.nextInt(3) == 0 ? random.nextLong(900_000_000) : random.nextInt(-1, 2))),
                LocalDate.ofEpochDay(random.nextInt(-400, 400)),
                random.nextInt(20) == 0 ? -0f : random.nextFloat(),
                random.nextInt(20) == 0 ? Double.NaN : random.nextGaussian(),
                BigDecimal.valueOf(random.nextInt(-9999, 10_000), 2),
                new BigDecimal(BigInteger.valueOf(random.nextInt(-99, 99)).pow(random.nextInt(14)), 2),
                random.nextBoolean(),
                new UUID(random.nextLong(), random.nextInt(3)),
                BigInteger.valueOf(random.nextInt(-999, 999)).toByteArray());
        for (int column = 1; column < row.size(); column++) {
            row.set(column, random.nextInt(12) == 0 ? null : row.get(column));
        }
        return row;
    }

    private static String word(Random random) {
        return WORDS.get(random.nextInt(WORDS.size()));
    }

    static Scalar expression(String sql) {
        return expression(sql, ZoneId.of("UTC"));
    }

    /** As a fragment has it. */
    static Scalar expression(String sql, ZoneId zone) {
        var project = (Relation.Project) Binder.bindQuery(
                        Parser.parseQuery("SELECT " + sql + " FROM pages"),
                        new LoneTable(SCHEMA, zone, Instant.parse("2024-03-31T12:00:00Z")),
                        Parameters.NONE)
                .relation();
        List<Variable> columns = Trees.scans(project).getFirst().columns();
        return Trees.replace(
                project.bindings().getFirst().value(),
                part -> part instanceof Variable column
                        ? Columns.stored(columns.indexOf(column), column.type())
                        : part);
    }
}
