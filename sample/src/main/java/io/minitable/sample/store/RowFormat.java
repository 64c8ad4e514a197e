package io.minitable.sample.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.engine.RowLayout;
import io.minitable.engine.TableWriter;
import io.minitable.protocol.StoredRow;

/**
 * The columns of a base, and of signed rows. Ahead of the table's own they are:
 *
 * <ul>
 *   <li>{@code _band}, {@code _sign}, {@code _ts} (when the change committed) and {@code _due} (the lowest cut that folds it), in
 *       signed rows only;
 *   <li>{@code _hash}, the sampling hash with its top bit flipped, so that it sorts as a signed number;
 *   <li>{@code _id}, which with {@code _commit_ts} names a version. Joining on it is several times cheaper than on the
 *       key. It is a hash with a secret seed, since a writer could find keys whose sampling hashes collide.
 * </ul>
 */
record RowFormat(RowLayout layout, Hasher64 identity) {
    /** The condition, between two relations, of being the same version of a row. */
    static final String SAME_VERSION = "USING (_id, _commit_ts)";

    static RowFormat of(TableSchema schema, long seed) {
        return new RowFormat(RowLayout.of(schema), Hashing.xxh3_64(seed));
    }

    RowFormat withSchema(TableSchema schema) {
        return new RowFormat(RowLayout.of(schema), identity);
    }

    String baseColumns() {
        return "_hash BIGINT, _id BIGINT, " + layout.definitions();
    }

    String signedColumns() {
        return "_band BIGINT, _sign BIGINT, _ts BIGINT, _due BIGINT, " + baseColumns();
    }

    void writeBase(TableWriter writer, StoredRow row) {
        writer.beginRow();
        finishRow(
                writer,
                Key.from(row.getKey()),
                row.getCommitTimestamp(),
                row.getValue().toByteArray());
    }

    /** Starts a signed row, which {@link #finishRow} completes. */
    static void beginSigned(TableWriter writer, Band band, int sign, long timestamp) {
        writer.beginRow();
        writer.add(band.id());
        writer.add(sign);
        writer.add(timestamp);
        writer.add(band.due(timestamp));
    }

    void finishRow(TableWriter writer, Key key, long commitTimestamp, byte[] value) {
        writer.add(key.hash() ^ Long.MIN_VALUE);
        writer.add(identity.hashBytesToLong(key.bytes()));
        layout.write(writer, key, commitTimestamp, value);
        writer.endRow();
    }

    static String hashAtMost(long lastHash) {
        return "_hash <= CAST('" + (lastHash ^ Long.MIN_VALUE) + "' AS BIGINT)";
    }

    KeyConditions keys() {
        return new KeyConditions(layout.schema());
    }
}
