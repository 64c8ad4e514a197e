package io.minitable.tablet.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.tablet.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
    private static final StoreOptions SMALL = new StoreOptions(1 << 20, 1 << 20);
    private static final Span ALL_ROWS = new Span(Space.ROWS, new byte[0], new byte[] {-1});

    @TempDir
    Path folder;

    private RocksStore open() {
        return new RocksStore(folder.resolve("store"), SMALL);
    }

    private static byte[] bytes(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

    private static List<String> contents(StoreReader reader, Span span) {
        List<String> entries = new ArrayList<>();
        try (StoreCursor cursor = reader.cursor(span)) {
            for (; cursor.valid(); cursor.next()) {
                entries.add(Arrays.toString(cursor.key()) + Arrays.hashCode(cursor.value()));
            }
        }
        return entries;
    }

    /** Each batch has a row and the number of rows so far. */
    private static void fill(Store store, int from, int to) {
        Random random = new Random(from);
        for (int i = from; i < to; i++) {
            int row = i;
            byte[] value = new byte[1000];
            random.nextBytes(value);
            store.write(batch -> {
                batch.put(Space.ROWS, bytes(row), value);
                batch.put(Space.STATE, bytes(0), bytes(row + 1));
            });
        }
    }

    private List<Path> tableFiles() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("store"))) {
            return files.filter(file -> file.toString().endsWith(".sst")).toList();
        }
    }

    @Test
    void agreesWithItsTwinOnRandomEdits() {
        Random random = new Random(1);
        try (Store rocks = new BufferedStore(open(), ForkJoinPool.commonPool(), 1000);
                Store twin = new MemoryStore()) {
            for (int step = 0; step < 3000; step++) {
                byte[] key = bytes(random.nextInt(300));
                byte[] value = bytes(step);
                int start = random.nextInt(300);
                Span span = new Span(Space.ROWS, bytes(start), bytes(start + 1 + random.nextInt(30)));
                Consumer<Batch> edits = switch (random.nextInt(12)) {
                    case 0 -> batch -> batch.delete(span);
                    case 1 -> batch -> batch.delete(Space.ROWS, key);
                    default -> batch -> batch.put(Space.ROWS, key, value);
                };
                if (random.nextInt(10) > 0) {
                    rocks.write(edits);
                    twin.write(edits);
                    assertThat(rocks.get(Space.ROWS, key)).isEqualTo(twin.get(Space.ROWS, key));
                    continue;
                }
                try (StoreSnapshot rocksBefore = rocks.snapshot();
                        StoreSnapshot twinBefore = twin.snapshot()) {
                    rocks.write(edits);
                    twin.write(edits);
                    if (step % 50 == 0) {
                        rocks.reclaim(ALL_ROWS);
                    }
                    assertThat(contents(rocksBefore, span)).isEqualTo(contents(twinBefore, span));
                }
                assertThat(rocks.get(Space.ROWS, key)).isEqualTo(twin.get(Space.ROWS, key));
            }
            assertThat(contents(rocks, ALL_ROWS)).isNotEmpty().isEqualTo(contents(twin, ALL_ROWS));
        }
    }

    @Test
    void stoppingWithoutAFlushLosesTheSameLatestBatchesInEverySpace() {
        try (Store store = open()) {
            fill(store, 0, 100);
            store.flush();
            fill(store, 100, 5500);
        }
        try (Store store = open()) {
            long counted = ByteBuffer.wrap(store.get(Space.STATE, bytes(0))).getLong();
            assertThat(counted).isBetween(100L, 5499L);
            assertThat(contents(store, ALL_ROWS)).hasSize((int) counted);
        }
    }

    private static long writeUntilAFlushIsDue(Store store) {
        long written = 0;
        for (; !store.health().flushDue(); written += 2000) {
            byte[] key = bytes(written);
            store.write(batch -> {
                batch.put(Space.ROWS, key, new byte[1000]);
                batch.put(Space.CHANGES, key, new byte[1000]);
            });
        }
        return written;
    }

    @Test
    void storesThatFlushTogetherForAnotherReasonAreNextDueAtDifferentSizes() throws IOException {
        Set<Long> sizes = new HashSet<>();
        try (Store store = open()) {
            for (int round = 0; round < 12; round++) {
                store.flush();
                store.flush();
                sizes.add(writeUntilAFlushIsDue(store) * 8 / SMALL.writeBufferBytes());
            }
        }

        assertThat(sizes).hasSizeGreaterThan(1);
    }

    @Test
    void aFlushIsDueForAllSpacesTogetherBeforeAnyMakesAFileByItself() throws IOException {
        try (Store store = open()) {
            assertThat(writeUntilAFlushIsDue(store)).isLessThanOrEqualTo(SMALL.writeBufferBytes());
            assertThat(tableFiles()).isEmpty();
            store.flush();
            List<Path> files = tableFiles();

            assertThat(writeUntilAFlushIsDue(store))
                    .isBetween(SMALL.writeBufferBytes() * 3 / 4, SMALL.writeBufferBytes());
            assertThat(tableFiles()).containsExactlyInAnyOrderElementsOf(files);

            store.flush();

            assertThat(store.health().flushDue()).isFalse();
            assertThat(store.health().usedBytes())
                    .isEqualTo(tableFiles().stream()
                            .mapToLong(file -> file.toFile().length())
                            .sum());
        }
    }

    private static RowFile sealedFile(Store store, int from, int to) {
        RowFile file = store.newRowFile(ALL_ROWS);
        for (int row = from; row < to; row++) {
            file.add(bytes(row), bytes(row));
        }
        file.seal();
        return file;
    }

    @Test
    void aFileTakesItsPlaceAmongTheBatchesAndEarlierSnapshotsDoNotSeeIt() {
        try (Store store = new BufferedStore(open(), _ -> {}, 1 << 20)) {
            store.write(batch -> batch.delete(ALL_ROWS));
            try (StoreSnapshot before = store.snapshot()) {
                sealedFile(store, 0, 100).ingest();
                store.write(batch -> batch.delete(new Span(Space.ROWS, bytes(0), bytes(40))));

                assertThat(contents(store, ALL_ROWS)).hasSize(60);
                assertThat(contents(before, ALL_ROWS)).isEmpty();
            }
        }
    }

    @Test
    void aRestartDeletesAFileThatWasNotIngested() {
        try (Store store = open()) {
            sealedFile(store, 0, 100);
        }
        assertThat(folder.resolve("store")).isDirectoryContaining("glob:**.incoming");
        try (Store store = open()) {
            assertThat(contents(store, ALL_ROWS)).isEmpty();
            assertThat(folder.resolve("store")).isDirectoryNotContaining("glob:**.incoming");
        }
    }

    @Test
    void deletedRowsGiveTheirSpaceBack() throws IOException {
        try (Store store = open()) {
            fill(store, 0, 5000);
            store.flush();
            assertThat(store.approximateBytes(ALL_ROWS)).isGreaterThan(4_000_000);
            store.write(batch -> batch.delete(ALL_ROWS));
            store.reclaim(ALL_ROWS);
        }
        assertThat(tableFiles().stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isLessThan(100_000);
    }

    @Test
    void aScrubFindsAFlippedByteAndAScanFailsInsteadOfEndingEarly() throws IOException {
        try (Store store = open()) {
            fill(store, 0, 500);
            store.flush();
        }
        // Reading a new file back has left its blocks in the cache.
        try (Store store = open()) {
            List<Path> files = tableFiles();
            Path largest = Collections.max(
                    files, Comparator.comparingLong(file -> file.toFile().length()));
            byte[] damaged = Files.readAllBytes(largest);
            damaged[damaged.length / 2] ^= 1;
            Files.write(largest, damaged, StandardOpenOption.WRITE);

            assertThatThrownBy(() -> files.forEach(_ -> store.scrub())).isInstanceOf(StoreException.class);
            assertThat(store.isCorrupt()).isTrue();
            assertThatThrownBy(() -> contents(store, ALL_ROWS)).hasMessageContaining("checksum");

            store.reset();
            assertThat(store.isCorrupt()).isFalse();
            assertThat(contents(store, ALL_ROWS)).isEmpty();
            assertThat(folder.resolve("store.corrupt")).isNotEmptyDirectory();
        }
    }

    @Test
    void aStoreThatHasLostAFileStartsEmpty() throws IOException {
        try (Store store = open()) {
            fill(store, 0, 10);
            store.flush();
        }
        Files.delete(tableFiles().getFirst());
        try (Store store = open()) {
            assertThat(contents(store, ALL_ROWS)).isEmpty();
            assertThat(store.get(Space.STATE, bytes(0))).isNull();
        }
    }

    @Test
    void aReaderFailsCleanlyWhenTheStoreIsResetUnderIt() {
        try (Store store = open()) {
            fill(store, 0, 10);
            try (StoreSnapshot snapshot = store.snapshot()) {
                StoreCursor cursor = snapshot.cursor(ALL_ROWS);
                store.reset();
                assertThatThrownBy(cursor::next).isInstanceOf(StoreException.class);
                assertThatThrownBy(() -> snapshot.get(Space.ROWS, bytes(1))).isInstanceOf(StoreException.class);
            }
        }
    }
}
