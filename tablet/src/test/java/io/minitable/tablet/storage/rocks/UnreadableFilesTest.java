package io.minitable.tablet.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.minitable.core.SystemError;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.tablet.storage.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class UnreadableFilesTest {
    private static final StoreOptions SMALL = new StoreOptions(1 << 20, 1 << 20);

    @TempDir
    Path folder;

    /** A folder in a file's place fails every read. */
    private Path unreadableFile() throws IOException {
        return Files.createDirectory(folder.resolve("000912.sst"));
    }

    private static UnreadableFiles patient() {
        return new UnreadableFiles(Duration.ofDays(1), () -> true);
    }

    private static StoreException failedRead(RocksDatabase database, Path file) {
        String message = "While pread offset 4096 len 4096: " + file + ": Input/output error";
        return database.translate(
                new RocksDBException(message, new Status(Status.Code.IOError, Status.SubCode.None, message)));
    }

    @Test
    void aSectorThatStaysUnreadableCountsAsDamage() throws IOException {
        try (RocksDatabase database =
                new RocksDatabase(folder, SMALL, false, new UnreadableFiles(Duration.ofMillis(1), () -> true))) {
            Path file = unreadableFile();
            assertThatThrownBy(() -> database.unreadable().outlast(() -> {
                        throw failedRead(database, file);
                    }))
                    .isInstanceOfSatisfying(
                            StoreException.class,
                            failure -> assertThat(failure.kind()).isEqualTo(StoreException.Kind.CORRUPT));

            assertThat(database.corrupt()).as("the store counts as damaged").isTrue();
        }
    }

    @Test
    void aReadErrorThatPassesIsNoDamage() throws IOException {
        try (RocksDatabase database = new RocksDatabase(folder, SMALL, false, patient())) {
            Path file = unreadableFile();
            assertThat(failedRead(database, file).kind()).isEqualTo(StoreException.Kind.UNREADABLE);
            database.unreadable().retry();
            assertThat(database.unreadable().any()).isTrue();

            Files.delete(file);
            Files.write(file, new byte[3 << 20]);
            database.unreadable().retry();
            assertThat(database.unreadable().any()).isFalse();
            assertThat(database.corrupt()).isFalse();
        }
    }

    @Test
    void aStoreThatCannotBeReplacedOutlastsAnyReadError() throws IOException {
        var unreadable = new UnreadableFiles(Duration.ZERO, () -> false);
        try (RocksDatabase database = new RocksDatabase(folder, SMALL, false, unreadable)) {
            Path file = unreadableFile();
            var tries = new AtomicInteger();

            assertThat(unreadable.outlast(() -> {
                        if (tries.incrementAndGet() < 5) {
                            throw failedRead(database, file);
                        }
                        return "row";
                    }))
                    .isEqualTo("row");
            assertThat(database.corrupt()).isFalse();
        }
    }

    @Test
    void aStoreCanBeReplacedOnlyIfItsFilesFitBesideTheReserve() {
        var freeBytes = new AtomicLong(1 << 30);
        try (var store = new RocksStore(folder, new StoreOptions(1 << 20, 1 << 20, 1 << 20), freeBytes::get)) {
            store.write(batch -> batch.put(Space.ROWS, new byte[1], new byte[1]));
            store.flush();

            freeBytes.set((1 << 20) + store.probe());
            assertThat(store.hasRoomForACopy()).isTrue();
            freeBytes.decrementAndGet();
            assertThat(store.hasRoomForACopy()).isFalse();
        }
    }

    /** Opening a pipe blocks until its other end is opened. */
    @Test
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void oneProbeMeetsTheOneFileOfManyThatHangs() throws Exception {
        for (int number = 0; number < 200; number++) {
            Files.createFile(folder.resolve(number + ".sst"));
        }
        Path pipe = folder.resolve("77a.sst");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        Thread prober = Thread.ofPlatform()
                .daemon()
                .start(() ->
                        new FileProbe(Duration.ofDays(1)).read(folder.toFile().listFiles()));

        Files.newOutputStream(pipe, StandardOpenOption.WRITE).close();
        assertThat(prober.join(Duration.ofMinutes(2))).isTrue();
    }

    @Test
    void aCursorGoesOnAfterAReadErrorWithoutMissingOrRepeatingARow() {
        MemoryStore memory = new MemoryStore();
        memory.write(batch ->
                List.of("a", "a\0", "b").forEach(key -> batch.put(Space.ROWS, key.getBytes(UTF_8), new byte[1])));
        StoreSnapshot failing = Reflection.newProxy(StoreSnapshot.class, (_, opening, spans) -> {
            Object cursor = opening.invoke(memory.snapshot(), spans);
            return Reflection.newProxy(StoreCursor.class, (_, method, arguments) -> {
                if (method.getName().equals("next")) {
                    throw new StoreException(StoreException.Kind.UNREADABLE, "a bad moment", null);
                }
                return method.invoke(cursor, arguments);
            });
        });
        List<String> keys = new ArrayList<>();
        Span all = new Span(Space.ROWS, new byte[0], new byte[] {-1});
        try (StoreCursor cursor = new PatientCursor(failing, all, patient())) {
            for (; cursor.valid(); cursor.next()) {
                keys.add(new String(cursor.key(), UTF_8));
            }
        }
        assertThat(keys).containsExactly("a", "a\0", "b");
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
        try (RocksDatabase database = new RocksDatabase(folder, SMALL, false, patient())) {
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
