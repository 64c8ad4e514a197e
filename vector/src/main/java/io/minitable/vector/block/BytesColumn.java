package io.minitable.vector.block;

/** A column whose values are strings of bytes. */
public sealed interface BytesColumn extends BlockColumn permits CodedColumn, PlainColumn, IndirectColumn {
    Reader reader();

    /** One thread's place in the column. It is quickest when the rows rise. */
    interface Reader {
        /** Moves to a row that is not NULL. The array of the row before may be overwritten. */
        void seek(int row);

        byte[] bytes();

        int offset();

        int length();
    }
}
