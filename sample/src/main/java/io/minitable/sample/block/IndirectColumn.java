package io.minitable.sample.block;

import java.util.function.LongFunction;

/** Values that are looked up by a number when they are read. No block has one. */
public record IndirectColumn(IntegerColumn numbers, LongFunction<byte[]> values) implements BytesColumn {
    @Override
    public Reader reader() {
        return new Reader() {
            private byte[] value = {};
            private long number = -1;

            @Override
            public void seek(int row) {
                long wanted = numbers.get(row);
                if (wanted != number) {
                    number = wanted;
                    value = values.apply(wanted);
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
