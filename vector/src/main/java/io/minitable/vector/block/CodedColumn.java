package io.minitable.vector.block;

/**
 * Values as their codes in a dictionary. A column's blocks mostly share one, but not always: it is renewed when most of
 * its entries are out of use, and rows from before {@code ADD COLUMN} have one for the default. Codes are in no order of
 * their values. The code of a NULL row means nothing, and need not be in the dictionary.
 */
public record CodedColumn(IntegerColumn codes, Dictionary dictionary) implements BytesColumn {

    @Override
    public Reader reader() {
        return indirect().reader();
    }

    public IndirectColumn indirect() {
        return new IndirectColumn(codes, IndirectColumn.Codes.of(dictionary));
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
