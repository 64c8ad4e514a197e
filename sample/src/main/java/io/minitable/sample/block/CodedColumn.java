package io.minitable.sample.block;

/**
 * Values as their codes in a dictionary. A column's blocks mostly share one, but not always: it is renewed when most of
 * its entries are out of use, and rows from before {@code ADD COLUMN} have one for the default. Codes are in no order of
 * their values. The code of a NULL row means nothing, and need not be in the dictionary.
 */
public record CodedColumn(IntegerColumn codes, Dictionary dictionary) implements BytesColumn {
    /** A column of these values, which are added to the dictionary if it lacks them. */
    public static CodedColumn of(ByteValues values, Dictionary dictionary) {
        return new CodedColumn(
                IntegerColumn.of(dictionary.addAll(values), values.nulls, values.rowCount()), dictionary);
    }

    @Override
    public Reader reader() {
        return new Reader() {
            private byte[] value = {};
            private long code = -1;

            @Override
            public void seek(int row) {
                long wanted = codes.get(row);
                if (wanted != code) {
                    code = wanted;
                    value = dictionary.get((int) wanted);
                }
            }

            @Override
            public byte[] bytes() {
                return value;
            }

            @Override
            public int offset() {
                return 0;
            }

            @Override
            public int length() {
                return value.length;
            }
        };
    }

    @Override
    public int rowCount() {
        return codes.rowCount();
    }

    @Override
    public Nulls nulls() {
        return codes.nulls();
    }

    @Override
    public long sizeBytes() {
        return codes.sizeBytes();
    }
}
