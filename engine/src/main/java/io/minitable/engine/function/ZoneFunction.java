package io.minitable.engine.function;

import io.minitable.core.Micros;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Locale;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/** Moves between instants and the local times of the {@link Regions}. These run for every row of a scan, so they take no text. */
public enum ZoneFunction {
    TO_LOCAL,
    TO_INSTANT;

    /** What stands for a zone within one query. */
    public static int numberOf(String name) {
        return Collections.binarySearch(Regions.ALL, Regions.nameOf(Regions.named(name)));
    }

    /** The SQL of a call, given that of a timestamp and of a zone's number. */
    public String sql(String timestamp, String zoneNumber) {
        return "make_timestamp(" + sqlName() + "(epoch_us(" + timestamp + "), CAST(" + zoneNumber + " AS BIGINT)))";
    }

    private String sqlName() {
        return "java_" + name().toLowerCase(Locale.ROOT);
    }

    /** Both the time and the result are microseconds since 1970. */
    public long apply(long micros, ZoneId zone) {
        Instant time = Micros.toInstant(micros);
        return this == TO_LOCAL
                ? Math.addExact(micros, zone.getRules().getOffset(time).getTotalSeconds() * Micros.PER_SECOND)
                : Micros.of(Regions.toInstant(LocalDateTime.ofInstant(time, ZoneOffset.UTC), zone));
    }

    public static void defineAll(Connection engine) throws SQLException {
        for (ZoneFunction function : values()) {
            try (var builder = DuckDBFunctions.scalarFunction();
                    var number = DuckDBLogicalType.of(DuckDBColumnType.BIGINT)) {
                builder.withName(function.sqlName())
                        .withVarArgs(number)
                        .withReturnType(number)
                        .withVectorizedFunction(function::applyToRows)
                        .register(engine);
            }
        }
    }

    private void applyToRows(DuckDBDataChunkReader rows, DuckDBWritableVector results) {
        DuckDBReadableVector times = rows.vector(0);
        DuckDBReadableVector numbers = rows.vector(1);
        long known = -1;
        ZoneId zone = ZoneOffset.UTC;
        for (long row = 0, count = rows.rowCount(); row < count; row++) {
            if (times.isNull(row) || numbers.isNull(row)) {
                results.setNull(row);
                continue;
            }
            if (numbers.getLong(row) != known) {
                known = numbers.getLong(row);
                zone = Regions.named(Regions.ALL.get((int) known));
            }
            results.setLong(row, apply(times.getLong(row), zone));
        }
    }
}
