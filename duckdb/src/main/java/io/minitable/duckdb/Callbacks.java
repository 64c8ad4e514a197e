package io.minitable.duckdb;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.JavaFunction;
import io.minitable.types.time.ZoneFunction;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/** Registers each {@link JavaFunction} and {@link ZoneFunction} with DuckDB, which then calls it for a chunk of rows at a time. */
final class Callbacks {
    private Callbacks() {}

    static void defineAll(Connection engine) throws SQLException {
        defineTextFunctions(engine);
        defineZoneFunctions(engine);
    }

    private static void defineZoneFunctions(Connection engine) throws SQLException {
        for (ZoneFunction function : ZoneFunction.values()) {
            try (var builder = DuckDBFunctions.scalarFunction();
                    var number = DuckDBLogicalType.of(DuckDBColumnType.BIGINT)) {
                builder.withName(function.sqlName())
                        .withVarArgs(number)
                        .withReturnType(number)
                        .withVectorizedFunction((rows, results) -> applyToRows(function, rows, results))
                        .register(engine);
            }
        }
    }

    private static void applyToRows(ZoneFunction function, DuckDBDataChunkReader rows, DuckDBWritableVector results) {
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
                zone = ZoneFunction.zoneOf((int) known);
            }
            results.setLong(row, function.apply(times.getLong(row), zone));
        }
    }

    private static void defineTextFunctions(Connection engine) throws SQLException {
        for (JavaFunction function : JavaFunction.values()) {
            try (var builder = DuckDBFunctions.scalarFunction();
                    var text = DuckDBLogicalType.of(DuckDBColumnType.VARCHAR)) {
                builder.withName(function.sqlName())
                        .withVarArgs(text)
                        .withReturnType(text)
                        .withVectorizedFunction((rows, results) -> applyToRows(function, rows, results));
                (function.isVolatile() ? builder.withVolatile() : builder).register(engine);
            }
        }
    }

    private static void applyToRows(JavaFunction function, DuckDBDataChunkReader rows, DuckDBWritableVector results) {
        DuckDBReadableVector[] columns = new DuckDBReadableVector[(int) rows.columnCount()];
        Arrays.setAll(columns, rows::vector);
        try {
            for (long row = 0, count = rows.rowCount(); row < count; row++) {
                results.setString(row, applyTo(function, columns, row));
            }
        } catch (MinitableException failure) {
            throw new Raised(failure);
        }
    }

    private static @Nullable String applyTo(JavaFunction function, DuckDBReadableVector[] columns, long row) {
        String[] given = new String[columns.length];
        for (int column = 0; column < columns.length; column++) {
            if (columns[column].isNull(row)) {
                return null;
            }
            given[column] = columns[column].getString(row);
            if (given[column].length() > JavaFunction.MAX_ARGUMENT_CHARACTERS) {
                throw SqlState.LIMIT_EXCEEDED.error("a text, a JSON value or a numeric is longer than "
                        + JavaFunction.MAX_ARGUMENT_CHARACTERS + " characters");
            }
        }
        return function.apply(given);
    }

    /** The driver reports an exception by printing it. This one prints as the errors that SQL raises do. */
    @SuppressWarnings({"OverrideThrowableToString", "serial"})
    private static final class Raised extends RuntimeException {
        Raised(MinitableException failure) {
            super(failure.state().code() + ": " + failure.getMessage(), null, false, false);
        }

        @Override
        public String toString() {
            return String.valueOf(getMessage());
        }
    }
}
