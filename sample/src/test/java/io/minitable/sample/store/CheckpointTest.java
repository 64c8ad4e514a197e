package io.minitable.sample.store;

import static io.minitable.sample.store.ChurnedShard.BAND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sample.store.ChurnedShard.Moment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointTest {
    private static final int KEYS = 40_000;

    private ChurnedShard store;
    private Path files;
    private Moment floor;
    private Moment saved;

    @BeforeEach
    void saveSomeChanges(@TempDir Path folder) {
        store = new ChurnedShard(folder, KEYS);
        files = store.storage.files().store(1);
        store.snapshot(0, KEYS);
        store.shard.fold(BAND, store.churn(500));
        floor = store.moment();
        store.churn(500);
        saved = store.moment();
        store.checkpoint();
    }

    @AfterEach
    void close() {
        store.close();
    }

    private List<Path> files(String suffix) throws IOException {
        try (Stream<Path> all = Files.list(files)) {
            return all.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
        }
    }

    @Test
    void aCrashKeepsTheLastCheckpointWithItsRecentChangesAndNothingElse() throws IOException {
        List<Path> needed = files("");
        for (int round = 0; round < 3; round++) {
            store.shard.fold(BAND, store.churn(KEYS / 2));
            store.runBackgroundWork();
        }
        Files.write(files(".dictionary").getLast(), new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
        store.reopen();

        assertThat(store.shard.floors().get(BAND).get(Key.EMPTY)).isEqualTo(floor.at());
        assertThat(store.shard.savedFrontiers().get(BAND).get(Key.EMPTY)).isEqualTo(saved.at());
        store.assertHas(floor);
        store.assertHas(new Moment(Long.MAX_VALUE, saved.commits()));
        assertThat(files("")).isEqualTo(needed);
    }

    @Test
    void aCheckpointDeletesTheFilesThatNoLongerCount() throws IOException {
        for (int round = 0; round < 6; round++) {
            store.shard.fold(BAND, store.churn(KEYS / 2));
            store.runBackgroundWork();
            store.checkpoint();
            assertThat(files(".block")).hasSameSizeAs(store.shard.blocks());
        }
        store.shard.dropBand(BAND);
        store.checkpoint();
        assertThat(files(".block")).isEmpty();
    }

    @Test
    void aDroppedBandFreesItsFilesThoughNoCheckpointCanBeSavedAndMayBeFilledAgain() throws IOException {
        store.shard.dropBand(BAND);
        store.shard.checkpoint(Map.of()).close();
        assertThat(files(".block")).isEmpty();
        for (int restart = 0; restart < 2; restart++) {
            store.reopen();
            assertThat(store.shard.floors()).isEmpty();
        }

        store.shard.addBand(BAND, HashBand.ALL);
        store.snapshot(0, KEYS);
        Moment refilled = store.moment();
        store.checkpoint();
        store.reopen();
        store.assertHas(refilled);
    }

    @ParameterizedTest
    @CsvSource({
        "manifest, flip",
        "manifest, cut",
        ".dictionary, flip",
        ".dictionary, cut",
        ".dictionary, delete",
        ".block, cut",
        ".block, delete"
    })
    void aHarmedFileIsRefused(String suffix, String harm) throws IOException {
        store.shard.close();
        store.runBackgroundWork();
        Path file = files(suffix).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        switch (harm) {
            case "flip" -> Files.write(file, bytes);
            case "cut" -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
            default -> Files.delete(file);
        }
        assertThatThrownBy(store::reopen).isInstanceOf(MinitableException.class);
        store.runBackgroundWork();
        assertThat(store.gauge("memory.bytes")).isZero();

        store.storage.files().delete(1);
        store.reopen();
        assertThat(store.shard.floors()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aHarmedColumnIsFoundByAReadOrElseInTheBackground(boolean read) throws IOException {
        store.shard.close();
        store.runBackgroundWork();
        Path file = files("1.block").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length * 9 / 10] ^= 1;
        Files.write(file, bytes);
        store.reopen();

        if (read) {
            assertThatThrownBy(() -> store.shard.scan(BAND, KeyRange.ALL, saved.at(), _ -> {}))
                    .hasMessageContaining("checksum");
        } else {
            store.runBackgroundWork();
        }
        assertThat(store.shard.damaged()).isTrue();
        assertThatThrownBy(() -> store.view(saved.at()))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.UNAVAILABLE));
    }

    /** A mapped page past a file's end faults as one on a bad sector does. */
    @ParameterizedTest
    @CsvSource({"flip, true", "unreadable, true", "unreadable, false"})
    void harmToAMappedBlockIsFoundEvenJustAfterASoundRead(String harm, boolean readBefore) throws IOException {
        store.reopen();
        if (readBefore) {
            store.assertHas(saved);
        }
        try (var file = new RandomAccessFile(files("1.block").getFirst().toFile(), "rw")) {
            long place = file.length() * 9 / 10;
            if (harm.equals("flip")) {
                file.seek(place);
                int sound = file.read();
                file.seek(place);
                file.write(sound ^ 1);
            } else {
                file.setLength(file.length() / 2);
            }
        }

        assertThatThrownBy(() -> store.shard.scan(BAND, KeyRange.ALL, saved.at(), _ -> {}))
                .isInstanceOf(MinitableException.class)
                .hasMessageContaining("is damaged");
        assertThat(store.shard.damaged()).isTrue();
    }

    @Test
    void aFullDiskPutsOffTheCheckpointAndLosesNothing() throws IOException {
        Path full = Path.of("/dev/full");
        assumeTrue(Files.exists(full));
        int firstFree = files(".block").size() + 1;
        for (int number = firstFree; number < firstFree + 30; number++) {
            Files.createSymbolicLink(files.resolve(number + ".block"), full);
        }
        Files.createSymbolicLink(files.resolve("manifest.draft"), full);

        store.shard.fold(BAND, store.churn(KEYS));
        store.runBackgroundWork();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(store::checkpoint)
                    .isInstanceOfSatisfying(
                            MinitableException.class,
                            error -> assertThat(error.state()).isEqualTo(SqlState.DISK_FULL));
            store.assertHas(store.moment());
        }

        for (Path file : files("").stream().filter(Files::isSymbolicLink).toList()) {
            Files.delete(file);
        }
        store.checkpoint();
        store.reopen();
        store.assertHas(store.moment());
    }

    @Test
    void theFilesOfTheDuckDbStoreAreDeleted() throws IOException {
        Path old = Files.createDirectories(store.storage.files().store(2));
        Files.write(old.resolve("rows.db"), new byte[] {1});
        Files.write(old.resolve("rows.db.wal"), new byte[] {1});
        assertThat(store.storage.open(2, ChurnedShard.SCHEMA).floors()).isEmpty();
        assertThat(old).isEmptyDirectory();
    }
}
