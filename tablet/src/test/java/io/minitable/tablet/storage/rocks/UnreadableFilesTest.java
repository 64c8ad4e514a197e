package io.minitable.tablet.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class UnreadableFilesTest {
    private static final StoreOptions SMALL = new StoreOptions(1 << 20, 1 << 20);

    @TempDir
    Path folder;

    @Test
    @KnownBug(
            value = "an unreadable sector does not count as damage, so the store goes on failing its readers",
            failsWith = "the store counts as damaged")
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
    @KnownBug(value = "a store without its MANIFEST is not set aside, and stops every start", failsWith = "MANIFEST-")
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
    }
}
