package io.minitable.tablet.storage.rocks;

import io.minitable.tablet.storage.RowFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A table file, which RocksDB links into the deepest level that has a gap for it. */
final class RocksRowFile implements RowFile {
    private final RocksStore store;
    private final RocksDatabase database;
    private final Path path;
    private final SstFileWriter writer;

    private RocksRowFile(RocksStore store, RocksDatabase database, Path path, SstFileWriter writer) {
        this.store = store;
        this.database = database;
        this.path = path;
        this.writer = writer;
    }

    static RocksRowFile create(RocksStore store, RocksDatabase database, Path path) {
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
                return new RocksRowFile(store, database, path, writer);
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
        store.ingest(database, path);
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
