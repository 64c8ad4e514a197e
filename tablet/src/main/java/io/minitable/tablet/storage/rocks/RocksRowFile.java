package io.minitable.tablet.storage.rocks;

import io.minitable.tablet.storage.RowFile;
import io.minitable.tablet.storage.Space;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A table file, which RocksDB links into the deepest level that has a gap for it. */
final class RocksRowFile implements RowFile {
    private final RocksDatabase database;
    private final Path path;
    private final SstFileWriter writer;

    private RocksRowFile(RocksDatabase database, Path path, SstFileWriter writer) {
        this.database = database;
        this.path = path;
        this.writer = writer;
    }

    static RocksRowFile create(RocksDatabase database, Path path) {
        return database.call(_ -> {
            try (EnvOptions writing = new EnvOptions()
                            .setBytesPerSync(RocksTuning.SYNC_BYTES)
                            .setAllowFallocate(false);
                    Options format = database.rowFileOptions()) {
                SstFileWriter writer = new SstFileWriter(writing, format);
                try {
                    writer.open(path.toString());
                } catch (RocksDBException e) {
                    writer.close();
                    throw e;
                }
                return new RocksRowFile(database, path, writer);
            }
        });
    }

    @Override
    public void add(byte[] key, byte[] value) {
        database.run(_ -> writer.put(key, value));
    }

    @Override
    public void seal() {
        database.run(_ -> writer.finish());
        writer.close();
    }

    @Override
    public void ingest() {
        try (IngestExternalFileOptions linking = new IngestExternalFileOptions().setMoveFiles(true)) {
            database.run(
                    rocks -> rocks.ingestExternalFile(database.family(Space.ROWS), List.of(path.toString()), linking));
        }
    }

    @Override
    public void discard() {
        writer.close();
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
