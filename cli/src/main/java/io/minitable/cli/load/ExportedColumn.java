package io.minitable.cli.load;

import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A column on its way to Parquet. One whose values no Parquet type holds exactly, such as {@code jsonb}, goes as its text. */
record ExportedColumn(String name, SqlType type) {
    private static final Set<PgType> KEPT_TYPES = Set.of(
            PgType.BOOL,
            PgType.INT2,
            PgType.INT4,
            PgType.INT8,
            PgType.FLOAT4,
            PgType.FLOAT8,
            PgType.TEXT,
            PgType.VARCHAR,
            PgType.BYTEA,
            PgType.UUID,
            PgType.DATE,
            PgType.TIMESTAMP,
            PgType.TIMESTAMPTZ);

    /** The table is given as a quoted name. */
    static List<ExportedColumn> of(Connection connection, String table) throws SQLException {
        List<ExportedColumn> columns = new ArrayList<>();
        try (PreparedStatement statement = connection.prepareStatement(
                "SELECT attname, atttypid, atttypmod FROM pg_attribute"
                        + " WHERE attrelid = CAST(? AS regclass) AND attnum > 0 AND NOT attisdropped ORDER BY attnum")) {
            statement.setString(1, table);
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    columns.add(new ExportedColumn(
                            rows.getString(1),
                            typeOf(PgType.ofOid(rows.getInt(2)).orElse(PgType.TEXT), rows.getInt(3))));
                }
            }
        }
        return columns;
    }

    private static SqlType typeOf(PgType kind, int modifier) {
        SqlType plain = SqlType.of(kind);
        PgType element = kind.isArray() ? plain.element().kind() : kind;
        if (element == PgType.NUMERIC && modifier >= 0) {
            int digits = modifier - Integer.BYTES;
            return new SqlType(kind, digits >> Short.SIZE, (short) digits);
        }
        return KEPT_TYPES.contains(element) ? plain : SqlType.TEXT;
    }

    String engineType() {
        return DuckDbSql.type(type);
    }

    /** The engine holds an instant as a plain timestamp, which a file would mark as a local time. */
    String written(String sql) {
        return switch (type.kind()) {
            case TIMESTAMPTZ -> "make_timestamptz(epoch_us(" + sql + "))";
            case TIMESTAMPTZ_ARRAY ->
                "list_transform(" + sql + ", lambda instant: make_timestamptz(epoch_us(instant)))";
            default -> sql;
        };
    }

    @Nullable
    Object value(@Nullable String text) {
        return text == null ? null : TextValues.parse(type.kind(), text, ZoneOffset.UTC);
    }
}
