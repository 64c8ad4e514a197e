package io.minitable.vector.block;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** Values as their codes in one dictionary or in a second, whose codes come after those. No block has one. */
public record IndirectColumn(IntegerColumn numbers, Codes values) implements BytesColumn {
    /** The first {@code firstCount} entries of one dictionary, and then those of another, which has none of the same. */
    public record Codes(
            @Nullable Dictionary first,
            int firstCount,
            @Nullable Dictionary rest) {
        public static Codes of(Dictionary only) {
            return new Codes(only, Integer.MAX_VALUE, null);
        }

        private Dictionary dictionaryOf(long code) {
            return requireNonNull(code < firstCount ? first : rest);
        }

        private int codeWithin(long code) {
            return (int) (code < firstCount ? code : code - firstCount);
        }

        /** The code of a value, or -1. */
        public long find(byte[] value) {
            int code = first == null ? -1 : first.find(value);
            if (code >= 0 && code < firstCount) {
                return code;
            }
            int later = rest == null ? -1 : rest.find(value);
            return later < 0 ? -1 : (long) firstCount + later;
        }

        /** Above every code that there is now. */
        public long size() {
            return (first == null ? 0 : Math.min(firstCount, first.size())) + (rest == null ? 0L : rest.size());
        }
    }

    /** The same values as a {@link CodedColumn} if all are in one of the dictionaries, and otherwise this column. */
    public BytesColumn direct() {
        Dictionary only =
                values.firstCount == 0 ? values.rest : numbers.max() < values.firstCount ? values.first : null;
        return only == null ? this : new CodedColumn(numbers, only);
    }

    @Override
    public Reader reader() {
        return new CopyingReader() {
            private long number = -1;

            @Override
            public void seek(int row) {
                long wanted = numbers.get(row);
                if (wanted != number) {
                    number = wanted;
                    Dictionary dictionary = values.dictionaryOf(wanted);
                    int code = values.codeWithin(wanted);
                    length = dictionary.length(code);
                    dictionary.copy(code, withRoom(length), 0);
                }
            }
        };
    }

    @Override
    public int rowCount() {
        return numbers.rowCount();
    }

    @Override
    public Nulls nulls() {
        return numbers.nulls();
    }

    @Override
    public long sizeBytes() {
        return numbers.sizeBytes();
    }
}
