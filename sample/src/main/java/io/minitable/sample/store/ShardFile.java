package io.minitable.sample.store;

import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.engine.EngineSession;
import io.minitable.engine.Sql;
import io.minitable.engine.TableName;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.rpc.Messages;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a shard's attached file: a base for each band, and the small ones that say what the bases hold. The
 * caller puts each change in one transaction with the rows that it describes.
 */
record ShardFile(String database) {
    private static final long VERSION = 1;

    record Header(TableSchema schema, long identitySeed) {}

    record StoredBand(long id, HashBand hashes, long cut, KeyRangeMap<Long> floors, long rowCount) {}

    TableName base(long bandId) {
        return table("band_" + bandId);
    }

    private TableName table(String name) {
        return new TableName(database, name);
    }

    /** The file's header, which is written first if the file is new. */
    Header open(EngineSession session, TableSchema schema) {
        if (session.queryAll("FROM duckdb_tables() WHERE database_name = " + Sql.text(database))
                .isEmpty()) {
            create(session, schema);
        }
        var header = session.queryAll("SELECT version, schema, seed FROM " + table("header"))
                .getFirst();
        if (number(header[0]) != VERSION) {
            throw SqlState.DATA_CORRUPTED.error("a sample file has format " + header[0] + ", not " + VERSION);
        }
        try {
            return new Header(Messages.schema(SchemaDescriptor.parseFrom(bytes(header[1]))), number(header[2]));
        } catch (InvalidProtocolBufferException e) {
            throw SqlState.DATA_CORRUPTED.error("a sample file's schema is unreadable: " + e.getMessage());
        }
    }

    private void create(EngineSession session, TableSchema schema) {
        session.execute("CREATE TABLE " + table("header") + " (version BIGINT, schema BLOB, seed BIGINT)");
        session.execute("CREATE TABLE " + table("bands") + " (id BIGINT, first BIGINT, last BIGINT, cut BIGINT)");
        // A floor only rises, so where entries overlap the highest counts.
        session.execute("CREATE TABLE " + table("floors") + " (band BIGINT, start BLOB, stop BLOB, floor BIGINT)");
        session.execute("INSERT INTO %s VALUES (%s, %s, %s)"
                .formatted(table("header"), VERSION, encoded(schema), new SecureRandom().nextLong()));
    }

    void saveSchema(EngineSession session, TableSchema schema) {
        session.execute("UPDATE " + table("header") + " SET schema = " + encoded(schema));
    }

    private static String encoded(TableSchema schema) {
        return Sql.bytes(Messages.of(schema).toByteArray());
    }

    List<StoredBand> bands(EngineSession session) {
        return session.queryAll("SELECT id, first, last, cut FROM " + table("bands")).stream()
                .map(row -> new StoredBand(
                        number(row[0]),
                        new HashBand(number(row[1]), number(row[2])),
                        number(row[3]),
                        floors(session, number(row[0])),
                        count(session, base(number(row[0])).toString())))
                .toList();
    }

    private KeyRangeMap<Long> floors(EngineSession session, long bandId) {
        KeyRangeMap<Long> floors = new KeyRangeMap<>();
        for (var row : session.queryAll(
                "SELECT start, stop, floor FROM " + table("floors") + " WHERE band = " + bandId + " ORDER BY floor")) {
            floors.put(new KeyRange(Key.wrap(bytes(row[0])), Key.wrap(bytes(row[1]))), number(row[2]));
        }
        return floors;
    }

    void addBand(EngineSession session, StoredBand band, RowFormat format) {
        session.execute("CREATE TABLE " + base(band.id()) + " (" + format.baseColumns() + ")");
        session.execute("INSERT INTO %s VALUES (%s, %s, %s, %s)"
                .formatted(
                        table("bands"),
                        band.id(),
                        band.hashes().first(),
                        band.hashes().last(),
                        band.cut()));
    }

    void dropBand(EngineSession session, long bandId) {
        session.execute("DROP TABLE " + base(bandId));
        session.execute("DELETE FROM " + table("bands") + " WHERE id = " + bandId);
        session.execute("DELETE FROM " + table("floors") + " WHERE band = " + bandId);
    }

    void addFloors(EngineSession session, long bandId, List<KeyRangeMap.Part<Long>> floors) {
        session.append(table("floors"), writer -> {
            for (KeyRangeMap.Part<Long> floor : floors) {
                writer.beginRow();
                writer.add(bandId);
                writer.add(floor.range().start().bytes());
                writer.add(floor.range().end().bytes());
                writer.add(floor.value());
                writer.endRow();
            }
        });
    }

    /** Records a fold's cut, and all the floors as they are after it. */
    void saveCut(EngineSession session, long bandId, long cut, List<KeyRangeMap.Part<Long>> floors) {
        session.execute("UPDATE " + table("bands") + " SET cut = " + cut + " WHERE id = " + bandId);
        session.execute("DELETE FROM " + table("floors") + " WHERE band = " + bandId);
        addFloors(session, bandId, floors);
    }

    /** A join that keeps the signed rows above their band's cut, as the statement that holds it sees the cuts. */
    String joinUnfolded() {
        return "SEMI JOIN " + table("bands") + " ON id = _band AND _due > cut";
    }

    static long count(EngineSession session, String relation) {
        return number(session.queryAll("SELECT count(*) FROM " + relation).getFirst()[0]);
    }

    static long sum(EngineSession session, String column, String relation) {
        return number(session.queryAll("SELECT coalesce(sum(" + column + "), 0)::BIGINT FROM " + relation)
                .getFirst()[0]);
    }

    private static long number(@Nullable Object value) {
        return (Long) Objects.requireNonNull(value);
    }

    private static byte[] bytes(@Nullable Object value) {
        return (byte[]) Objects.requireNonNull(value);
    }
}
