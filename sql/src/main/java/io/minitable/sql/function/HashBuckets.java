package io.minitable.sql.function;

import io.minitable.sql.fragment.ValueCounts;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.zip.CRC32C;

/**
 * Deals the values that {@linkplain ValueCounts#hasCodes have codes} into {@link #COUNT} buckets. Equal values have the same bucket on
 * every node, in Java and in DuckDB. Servers of two releases may answer one query, so the rule must never change.
 */
public final class HashBuckets {
    public static final int COUNT = 256;

    /** The golden ratio, which spreads ids evenly whatever their stride. */
    private static final long FACTOR = 0x9E37_79B9_7F4A_7C15L;

    private static final int SHIFT = Long.SIZE - Byte.SIZE;

    private HashBuckets() {}

    /** Of a code that is not wide. */
    public static long of(long code) {
        return (code * FACTOR) >>> SHIFT;
    }

    /** Of a string: the UTF-8 of a text, or the 16 bytes of a uuid. */
    public static long of(byte[] string, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(string, offset, length);
        return of(checksum.getValue());
    }

    static String sql(Invocation call) {
        SqlType type = call.argument(0).type();
        String code = ValueCounts.hasWideCodes(type)
                ? InWorker.DIGEST.sql(Template.text("crc32c"), hexSql(type))
                : ValueCounts.codeSql("{0}", type);
        return call.fill(
                "CAST(((CAST(CAST(%s AS HUGEINT) & %s AS UHUGEINT) * CAST('%s' AS UHUGEINT)) >> %d) & %d AS SMALLINT)"
                        .formatted(code, Long.toUnsignedString(-1), Long.toUnsignedString(FACTOR), SHIFT, COUNT - 1));
    }

    private static String hexSql(SqlType type) {
        return type.is(PgType.UUID)
                ? "replace(CAST({0} AS VARCHAR), '-', '')"
                : type.is(PgType.BYTEA) ? "hex({0})" : "hex(encode({0}))";
    }
}
