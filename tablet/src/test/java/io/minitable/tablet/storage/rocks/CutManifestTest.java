package io.minitable.tablet.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** RocksDB takes a list of files that was cut short for a torn write, and deletes the files that it no longer names. */
class CutManifestTest {
    private static final StoreOptions SMALL = new StoreOptions(1 << 20, 1 << 20);
    private static final byte[] EARLY = "early".getBytes(UTF_8);
    private static final byte[] LATE = "late".getBytes(UTF_8);

    @TempDir
    Path folder;

    @Test
    void theFilesThatItNoLongerNamesAreKept() throws IOException {
        Path directory = folder.resolve("store");
        byte[] whole = writeTwiceAndCut(directory);

        for (int start = 0; start < 2; start++) {
            try (RocksStore store = new RocksStore(directory, SMALL)) {
                assertThat(store.get(Space.ROWS, EARLY)).isEqualTo(EARLY);
            }
        }

        Path kept = folder.resolve("store.corrupt");
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("store", "store.corrupt");
        Files.write(manifest(kept), whole);
        try (RocksStore store = new RocksStore(kept, SMALL)) {
            assertThat(store.get(Space.ROWS, LATE)).isEqualTo(LATE);
        }
    }

    @Test
    void theirRowsCanBeSalvaged() throws IOException {
        Path directory = folder.resolve("store");
        writeTwiceAndCut(directory);
        new RocksStore(directory, SMALL).close();

        try (DamagedStore kept = DamagedStores.open(folder.resolve("store.corrupt"))) {
            assertThat(kept.get(Space.ROWS, LATE)).as("the later row").isEqualTo(LATE);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 50, 99})
    void theLatestVersionsAreSalvagedWhereverItIsCutAndNoFileChanges(int percent) throws IOException {
        Path directory = folder.resolve("store");
        byte[] deleted = "deleted".getBytes(UTF_8);
        byte[] erased = "erased".getBytes(UTF_8);
        try (RocksStore store = new RocksStore(directory, SMALL)) {
            List.of(EARLY, deleted, erased).forEach(key -> writeAndFlush(store, key));
            store.reclaim(Span.from(Space.ROWS, new byte[0]));
            store.write(batch -> {
                batch.put(Space.ROWS, EARLY, LATE);
                batch.delete(Space.ROWS, deleted);
                batch.delete(new Span(Space.ROWS, erased, LATE));
            });
            writeAndFlush(store, LATE);
        }
        byte[] whole = Files.readAllBytes(manifest(directory));
        Files.write(manifest(directory), Arrays.copyOf(whole, whole.length * percent / 100));
        new RocksStore(directory, SMALL).close();
        Path kept = folder.resolve("store.corrupt");
        String[] files = kept.toFile().list();

        try (DamagedStore store = DamagedStores.open(kept)) {
            assertThat(store.isRebuilt()).isTrue();
            assertThat(Stream.of(EARLY, deleted, erased, LATE).map(key -> store.get(Space.ROWS, key)))
                    .containsExactly(LATE, null, null, LATE);
        }
        assertThat(kept.toFile().list()).containsExactlyInAnyOrder(files);
    }

    @Test
    void soAreTheyIfOnlyACompactionIsCutOffThatNoMarkCovers() throws IOException {
        Path directory = folder.resolve("store");
        byte[] shorter;
        try (RocksStore store = new RocksStore(directory, SMALL)) {
            List.of(EARLY, LATE, EARLY).forEach(key -> writeAndFlush(store, key));
            shorter = Files.readAllBytes(manifest(directory));
            store.reclaim(Span.from(Space.ROWS, new byte[0]));
        }
        Files.write(manifest(directory), shorter);
        DamagedStores.setAside(directory);

        try (DamagedStore store = DamagedStores.open(folder.resolve("store.corrupt"))) {
            assertThat(Stream.of(EARLY, LATE).map(key -> store.get(Space.ROWS, key)))
                    .containsExactly(EARLY, LATE);
        }
    }

    @Test
    void aSoundStoreLeavesNothingAside() {
        for (int start = 0; start < 3; start++) {
            try (RocksStore store = new RocksStore(folder.resolve("store"), SMALL)) {
                writeAndFlush(store, EARLY);
            }
        }
        assertThat(folder.toFile().list()).containsExactly("store");
    }

    /** Gives the manifest as it was. */
    private static byte[] writeTwiceAndCut(Path directory) throws IOException {
        byte[] shorter;
        try (RocksStore store = new RocksStore(directory, SMALL)) {
            writeAndFlush(store, EARLY);
            shorter = Files.readAllBytes(manifest(directory));
            writeAndFlush(store, LATE);
        }
        byte[] whole = Files.readAllBytes(manifest(directory));
        Files.write(manifest(directory), shorter);
        return whole;
    }

    private static void writeAndFlush(RocksStore store, byte[] key) {
        store.write(batch -> batch.put(Space.ROWS, key, key));
        store.flush();
    }

    private static Path manifest(Path directory) throws IOException {
        return directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
    }
}
