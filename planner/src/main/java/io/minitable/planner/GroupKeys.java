package io.minitable.planner;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells groups apart in Java, as the engine does. */
public final class GroupKeys {
    private static final Set<PgType> PLAIN = Set.of(
            PgType.TEXT,
            PgType.VARCHAR,
            PgType.BOOL,
            PgType.DATE,
            PgType.TIME,
            PgType.TIMESTAMP,
            PgType.TIMESTAMPTZ,
            PgType.UUID,
            PgType.BYTEA);

    private GroupKeys() {}

    /** A floating numeric is grouped by all its bits but compared by 15 digits, so no condition can name its groups. */
    static boolean canIdentify(SqlType key) {
        return canTellApart(key) && !key.isFloatingNumeric();
    }

    /** Whether {@link #of} makes equal keys of just the values that sort as equal. */
    static boolean canTellApart(SqlType key) {
        return PLAIN.contains(key.kind()) || Numbers.isNumber(key);
    }

    /** Whether Java can group the rows of the result, and can ask for some groups again. */
    static boolean canIdentify(Fragment fragment) {
        return fragment.outputs().stream().map(Scalar::type).allMatch(GroupKeys::canIdentify)
                && fragment.scalars().stream().allMatch(Trees::isMovable);
    }

    /** A row's group, as a key for a map. */
    public static List<@Nullable Object> of(@Nullable Object[] row, int keyCount) {
        @Nullable Object[] key = new Object[keyCount];
        for (int i = 0; i < keyCount; i++) {
            key[i] = switch (row[i]) {
                case null -> null;
                case byte[] bytes -> ByteBuffer.wrap(bytes);
                case Double real -> real + 0.0;
                case Float real -> real + 0.0f;
                default -> row[i];
            };
        }
        return Arrays.asList(key);
    }
}
