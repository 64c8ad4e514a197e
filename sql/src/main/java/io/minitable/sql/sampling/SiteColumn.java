package io.minitable.sql.sampling;

import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Sampling;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** One of the columns that a sampling hashes, as it follows from a row's key. */
sealed interface SiteColumn {
    /** The rows without a value are one site. This byte is no text, number or truth value. */
    Key NULL = Key.of((Object) new byte[] {(byte) 0xFF});

    /**
     * Its value, as a key of one column. A key of another table gives {@link #NULL}: a tablet logs the delete of any
     * well-formed key, and must be able to apply it.
     */
    Key valueIn(Key key);

    /** A position after the key, up to which all keys have its value. */
    Key endOfRun(Key key);

    static SiteColumn of(Sampling.Part part) {
        return switch (part) {
            case Sampling.KeyPart inKey -> new InKey(inKey.keyIndex());
            case Sampling.GeneratedPart generated ->
                new Generated(GeneratedColumns.of(generated.schema()), generated.keyTypes());
        };
    }

    record InKey(int index) implements SiteColumn {
        @Override
        public Key valueIn(Key key) {
            try {
                return key.column(index);
            } catch (MinitableException tooShort) {
                return NULL;
            }
        }

        @Override
        public Key endOfRun(Key key) {
            return key.endOfPrefix(index + 1);
        }
    }

    record Generated(GeneratedColumns columns, List<ColumnType> keyTypes) implements SiteColumn {

        @Override
        public Key valueIn(Key key) {
            Object value = key.hasColumnsOf(keyTypes) ? columns.valueAt(keyTypes.size(), key) : null;
            return value == null ? NULL : Key.of(value);
        }

        @Override
        public Key endOfRun(Key key) {
            return endOfRun(columns.expressionAt(keyTypes.size()), key);
        }

        /** An expression keeps its value while the part of the key that it looks at stays the same. */
        private static Key endOfRun(Scalar expression, Key key) {
            if (expression instanceof Scalar.Variable column) {
                return key.endOfPrefix(column.id() + 1);
            }
            return endOfPart(expression, key)
                    .or(() -> expression.children().stream()
                            .map(child -> endOfRun(child, key))
                            .min(Comparator.naturalOrder()))
                    .orElseGet(() -> key.endOfPrefix(0));
        }

        /** {@code split_part(url, '/', 3)} looks no further than the third slash, if there is one. */
        private static Optional<Key> endOfPart(Scalar expression, Key key) {
            if (!(expression instanceof Scalar.Call call
                    && call.name().equals("split_part")
                    && asText(call.arguments().get(0)) instanceof Scalar.Variable column
                    && call.arguments().get(1) instanceof Scalar.Constant(String delimiter, var _)
                    && call.arguments().get(2) instanceof Scalar.Constant(Number part, var _)
                    && !delimiter.isEmpty()
                    && part.longValue() > 0)) {
                return Optional.empty();
            }
            String text = (String)
                    key.column(column.id()).values(List.of(ColumnType.TEXT)).getFirst();
            int end = 0;
            for (int passed = 0; passed < part.longValue(); passed++) {
                int found = text.indexOf(delimiter, end);
                if (found < 0) {
                    return Optional.empty();
                }
                end = found + delimiter.length();
            }
            return Optional.of(key.endOfPrefix(column.id(), text.substring(0, end)));
        }

        private static Scalar asText(Scalar value) {
            return value instanceof Scalar.Cast(Scalar varchar, SqlType type)
                            && type.is(PgType.TEXT)
                            && varchar.type().is(PgType.VARCHAR)
                    ? varchar
                    : value;
        }
    }
}
