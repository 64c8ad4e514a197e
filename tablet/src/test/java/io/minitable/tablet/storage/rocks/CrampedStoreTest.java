package io.minitable.tablet.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.tablet.storage.RowFile;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreHealth;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.tablet.storage.StoreReader;
import io.minitable.tablet.storage.StoreSnapshot;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store is told how much its disk has free, and RocksDB then refuses every compaction that reads more. */
class CrampedStoreTest {
    private static final long MB = 1 << 20;
    private static final StoreOptions OPTIONS = new StoreOptions(MB, MB, 8 * MB);
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int ROW_BYTES = 1000;
    private static final int ROWS_A_FILE = 500;

    private final AtomicLong freeBytes = new AtomicLong();
    private final Random random = new Random(1);
    private final List<TreeSet<Long>> tables = List.of(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    private Path directory;
    private RocksStore store;

    @BeforeEach
    void open(@TempDir Path folder) {
        directory = folder.resolve("store");
        store = new RocksStore(directory, OPTIONS, freeBytes::get);
    }

    @AfterEach
    void close() {
        store.close();
    }

    private static byte[] key(int table, long id) {
        return ByteBuffer.allocate(16).putLong(table).putLong(id).array();
    }

    private static Span span(int table) {
        return new Span(Space.ROWS, key(table, 0), key(table + 1, 0));
    }

    private byte[] value() {
        byte[] value = new byte[ROW_BYTES];
        random.nextBytes(value);
        return value;
    }

    /** Each file has rows of every table, in random order. */
    private void addFiles(int count) {
        for (int file = 0; file < count; file++) {
            store.write(batch -> {
                for (int row = 0; row < ROWS_A_FILE; row++) {
                    long id = random.nextLong() >>> 1;
                    tables.get(row % tables.size()).add(id);
                    batch.put(Space.ROWS, key(row % tables.size(), id), value());
                }
            });
            store.flush();
        }
    }

    /** Leaves 20 MB in the last level and some files in level 0, and then so much room. */
    private void fill(int level0Files, long roomBytes) {
        addFiles(40);
        freeBytes.set(1000 * MB);
        store.reclaim(Span.from(Space.ROWS, new byte[0]));
        freeBytes.set(0);
        var _ = store.health();
        addFiles(level0Files);
        freeBytes.set(roomBytes);
    }

    private long fileBytes() {
        return Arrays.stream(directory.toFile().listFiles((_, name) -> name.endsWith(".sst")))
                .mapToLong(File::length)
                .sum();
    }

    private void awaitFileBytesUnder(long bytes) {
        await().atMost(PATIENCE).untilAsserted(() -> assertThat(fileBytes()).isLessThan(bytes));
    }

    private static List<Long> ids(StoreReader reader, int table) {
        List<Long> ids = new ArrayList<>();
        try (StoreCursor cursor = reader.cursor(span(table))) {
            for (; cursor.valid(); cursor.next()) {
                ids.add(ByteBuffer.wrap(cursor.key()).getLong(Long.BYTES));
            }
        }
        return ids;
    }

    private void assertHasItsRows() {
        for (int table = 0; table < tables.size(); table++) {
            assertThat(ids(store, table)).isEqualTo(List.copyOf(tables.get(table)));
        }
    }

    private void drop(int table) {
        store.write(batch -> batch.delete(span(table)));
        tables.get(table).clear();
    }

    private void compactAll() {
        store.flush();
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> store.compact() == Store.Compaction.NONE_FITS);
    }

    private boolean tryReclaim(int table) {
        try {
            store.reclaim(span(table));
            return true;
        } catch (StoreException unfinished) {
            assertThat(unfinished.kind()).isEqualTo(StoreException.Kind.DISK_FULL);
            return false;
        }
    }

    @Test
    void aLevel0ThatIsLargerThanTheRoomIsStillMerged() {
        fill(50, 12 * MB);
        assertThat(store.health().backlog()).isEqualTo(StoreHealth.Backlog.HIGH);
        compactAll();
        assertThat(store.health().backlog()).isEqualTo(StoreHealth.Backlog.NONE);
        assertHasItsRows();
    }

    @Test
    void aStoreThatIsBehindWithoutAnyRoomCannotCatchUp() {
        fill(50, 0);
        await().atMost(PATIENCE).until(() -> store.compact() == Store.Compaction.CANNOT_CATCH_UP);
        freeBytes.set(1000 * MB);
        assertThat(store.compact()).isNotEqualTo(Store.Compaction.CANNOT_CATCH_UP);
    }

    @Test
    void deletedRowsFreeTheirSpaceOnAFullDisk() {
        fill(20, 5 * MB);
        long before = fileBytes();
        TreeSet<Long> doomed = tables.get(1);
        store.write(batch -> doomed.forEach(id -> batch.delete(Space.ROWS, key(1, id))));
        doomed.clear();
        compactAll();
        awaitFileBytesUnder(before * 3 / 4);
        assertHasItsRows();
    }

    @Test
    void aDroppedTableFreesItsSpaceInEveryLevelOnAFullDisk() {
        fill(20, 5 * MB);
        long before = fileBytes();
        drop(1);
        int tries = 1;
        while (!tryReclaim(1)) {
            assertThat(++tries).isLessThan(100);
        }
        awaitFileBytesUnder(before * 7 / 10);
        assertHasItsRows();
    }

    @Test
    void withNoRoomToMergeADropFreesWholeFilesAndACrashBringsNoRowBack() {
        fill(0, 0);
        long before = fileBytes();
        drop(1);
        var _ = tryReclaim(1);
        awaitFileBytesUnder(before * 4 / 5);
        store.close();
        store = new RocksStore(directory, OPTIONS, freeBytes::get);
        assertHasItsRows();
    }

    @Test
    void aSnapshotKeepsTheRowsOfADroppedTable() {
        fill(0, 0);
        List<Long> ids = List.copyOf(tables.get(1));
        try (StoreSnapshot before = store.snapshot()) {
            drop(1);
            assertThatThrownBy(() -> store.reclaim(span(1))).hasMessageContaining("still read");
            assertThat(ids(before, 1)).isEqualTo(ids);
        }
    }

    @Test
    void rowsThatHaveComeBackAreNotTakenForDeleted() {
        fill(0, 0);
        List<Long> returning = List.copyOf(tables.get(1).tailSet(Long.MAX_VALUE / 2));
        drop(1);
        RowFile file = store.newRowFile(span(1));
        returning.forEach(id -> file.add(key(1, id), value()));
        file.seal();
        file.ingest();
        tables.get(1).addAll(returning);
        for (long roomBytes : List.of(0L, 6 * MB, 6 * MB)) {
            freeBytes.set(roomBytes);
            var _ = tryReclaim(1);
            assertHasItsRows();
        }
    }

    @Test
    void aStoreWithoutRoomForAnyStepSaysSoAndMergesTheSmallFilesOfDeletes() {
        fill(30, 300 << 10);
        for (int file = 0; file < 30; file++) {
            long id = tables.getFirst().removeFirst();
            store.write(batch -> batch.delete(Space.ROWS, key(0, id)));
            store.flush();
        }
        assertThat(store.health().behind()).isTrue();
        compactAll();
        assertThat(store.health().behind()).isFalse();
        assertHasItsRows();
    }

    @Test
    void deletesThatCannotBeMergedAreNotCutToCrumbs() {
        fill(0, 600 << 10);
        int files = directory.toFile().list().length;
        store.write(batch -> tables.get(1).forEach(id -> batch.delete(Space.ROWS, key(1, id))));
        compactAll();
        assertThat(directory.toFile().list()).hasSizeLessThan(files + 50);
    }

    @Test
    void aFewDeletesAllOverATableFreeTheirSpace() {
        fill(0, 3 * MB);
        long before = store.approximateBytes(span(1));
        List<Long> ids = List.copyOf(tables.get(1));
        store.write(batch -> {
            for (int row = 0; row < ids.size(); row += 20) {
                batch.delete(Space.ROWS, key(1, ids.get(row)));
            }
        });
        compactAll();
        assertThat(store.approximateBytes(span(1)))
                .as("bytes of rows after the deletes")
                .isLessThan(before * 97 / 100);
        for (int row = 0; row < ids.size(); row += 20) {
            tables.get(1).remove(ids.get(row));
        }
        assertHasItsRows();
    }
}
