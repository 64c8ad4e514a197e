package io.minitable.tablet.storage;

/**
 * Rows that are written to a file beside the store, which then takes the file whole. One thread uses it at a time, and
 * ends with {@link #ingest} or {@link #discard}.
 */
public interface RowFile {
    /** Keys must rise. It blocks. */
    void add(byte[] key, byte[] value);

    /** Ends the file, which must have a row, and blocks until it is on the disk. */
    void seal();

    /**
     * Adds the rows of a sealed file to the store, as its next batch. For the thread that writes. Unlike other batches, this
     * one may survive a crash that loses earlier ones. So first flush whatever tells a restart what to do with the rows.
     */
    void ingest();

    /** It blocks. */
    void discard();
}
