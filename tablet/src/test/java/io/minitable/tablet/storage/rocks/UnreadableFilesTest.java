package io.minitable.tablet.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.SystemError;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class UnreadableFilesTest {
    private static final StoreOptions SMALL = new StoreOptions(1 << 20, 1 << 20);

    @TempDir
    Path folder;

    @Test
    void aSectorThatCannotBeReadCountsAsDamage() {
        String message = "While pread offset 4096 len 4096: 000012.sst: Input/output error";
        try (RocksDatabase database = new RocksDatabase(folder, SMALL)) {
            assertThatThrownBy(() -> database.run(_ -> {
                        throw new RocksDBException(
                                message, new Status(Status.Code.IOError, Status.SubCode.None, message));
                    }))
                    .isInstanceOf(StoreException.class);

            assertThat(database.corrupt()).as("the store counts as damaged").isTrue();
        }
    }

    @Test
    void aStoreWithoutItsManifestIsSetAside() throws IOException {
        Path directory = folder.resolve("store");
        byte[] key = {1};
        try (RocksStore store = new RocksStore(directory, SMALL)) {
            store.write(batch -> batch.put(Space.ROWS, key, key));
            store.flush();
        }
        assertThat(Files.deleteIfExists(directory.resolve(
                        Files.readString(directory.resolve("CURRENT")).strip())))
                .isTrue();

        try (RocksStore store = new RocksStore(directory, SMALL)) {
            assertThat(store.get(Space.ROWS, key)).isNull();
        }
        assertThat(folder.resolve("store.corrupt")).isDirectoryContaining("glob:**.sst");
    }

    @Test
    void aStoreWithoutTheNameOfItsManifestKeepsItsFiles() throws IOException {
        Path directory = folder.resolve("store");
        try (RocksStore store = new RocksStore(directory, SMALL)) {
            store.write(batch -> batch.put(Space.ROWS, new byte[1], new byte[1]));
            store.flush();
        }
        Files.delete(directory.resolve("CURRENT"));
        new RocksStore(directory, SMALL).close();
        assertThat(folder.resolve("store.corrupt")).isDirectoryContaining("glob:**.sst");
    }

    @Test
    void shortagesAndFailedWritesAreNoDamage() {
        try (RocksDatabase database = new RocksDatabase(folder, SMALL)) {
            for (Status.Code code : List.of(Status.Code.IOError, Status.Code.Corruption)) {
                for (String words : SystemError.DENIED.wordings()) {
                    assertThat(kind(database, code, "While open a file for random read: 000012.sst: " + words))
                            .isEqualTo(StoreException.Kind.OTHER);
                }
                for (String words : SystemError.FULL_DISK.wordings()) {
                    assertThat(kind(database, code, "While appending to file: 000012.sst: " + words))
                            .isEqualTo(StoreException.Kind.DISK_FULL);
                }
            }
            assertThat(kind(database, Status.Code.IOError, "While fsync: 000012.sst: Input/output error"))
                    .isEqualTo(StoreException.Kind.OTHER);
            assertThat(database.corrupt()).isFalse();
        }
    }

    private static StoreException.Kind kind(RocksDatabase database, Status.Code code, String message) {
        return database.translate(new RocksDBException(message, new Status(code, Status.SubCode.None, message)))
                .kind();
    }
}
