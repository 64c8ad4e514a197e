package io.minitable.rpc;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ColumnsMark;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableDescriptor;

/**
 * Tells whether a Java client's columns are still its table's. Alterations only add columns, and never change what one was made as. But
 * a cluster that goes back in time may forget a column, and give its place to another.
 */
public final class ColumnMarks {
    /** The hash of the first column, that of the first two, and so on. */
    private final long[] hashes;

    public ColumnMarks(SchemaDescriptor schema) {
        HashStream64 stream = Hashing.xxh3_64().hashStream();
        this.hashes = schema.getColumnsList().stream()
                .mapToLong(column ->
                        stream.putByteArray(asMade(column).toByteArray()).getAsLong())
                .toArray();
    }

    public static ColumnsMark of(TableDescriptor table) {
        long[] hashes = new ColumnMarks(table.getSchema()).hashes;
        return ColumnsMark.newBuilder()
                .setCount(hashes.length)
                .setHash(hashes[hashes.length - 1])
                .setAlteredVersion(table.getAlteredVersion())
                .build();
    }

    public boolean areFewerThan(ColumnsMark mark) {
        return mark.getCount() > hashes.length;
    }

    /** Having fewer columns than the mark contradicts it only if these are from a catalog that would have had its alteration. */
    public boolean contradict(ColumnsMark mark, long catalogVersion) {
        return areFewerThan(mark)
                ? catalogVersion >= mark.getAlteredVersion()
                : mark.getCount() > 0 && hashes[mark.getCount() - 1] != mark.getHash();
    }

    /** What stays of a column when it is renamed, dropped, left out of samples or given another default. The last release's client hashes every field that it does not know, so it must be told of none that this leaves out. */
    public static ColumnDescriptor asMade(ColumnDescriptor column) {
        return column.toBuilder()
                .setName(firstName(column))
                .clearFirstName()
                .clearDefaultSql()
                .clearDropped()
                .clearNotNull()
                .clearUnsampled()
                .build();
    }

    public static String firstName(ColumnDescriptor column) {
        return column.getFirstName().isEmpty() ? column.getName() : column.getFirstName();
    }
}
