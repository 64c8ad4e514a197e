package io.minitable.vector.block;

/** A reader that puts each value at the start of one array. */
abstract class CopyingReader implements BytesColumn.Reader {
    /** So that a value can be written and searched by whole words up to its end. */
    private static final int SPARE_BYTES = 2 * Long.BYTES;

    int length;
    private byte[] value = {};

    final byte[] withRoom(int bytes) {
        if (bytes + SPARE_BYTES > value.length) {
            value = new byte[bytes + bytes / 2 + SPARE_BYTES];
        }
        return value;
    }

    @Override
    public final byte[] bytes() {
        return value;
    }

    @Override
    public final int offset() {
        return 0;
    }

    @Override
    public final int length() {
        return length;
    }
}
