package io.minitable.sample.store;

import static io.minitable.sample.store.ChurnedShard.BAND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.protocol.ExportedFile;
import io.minitable.sample.replica.StoreExport;
import io.minitable.sample.replica.StoreImport;
import io.minitable.sample.store.ChurnedShard.Moment;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
    private static final int KEYS = 150_000;

    private ChurnedShard donor;
    private ChurnedShard copy;
    private Moment floor;
    private Moment latest;

    @BeforeEach
    void fillTheDonor(@TempDir Path folder) {
        donor = new ChurnedShard(folder.resolve("donor"), KEYS);
        copy = new ChurnedShard(folder.resolve("copy"), KEYS);
        donor.snapshot(0, KEYS);
        donor.shard.fold(BAND, donor.churn(5_000));
        floor = donor.moment();
        donor.churn(5_000);
        latest = donor.moment();
        copy.shard.close();
    }

    @AfterEach
    void close() {
        donor.close();
        copy.close();
    }

    private static void transfer(StoreExport from, ExportedFile file, StoreImport to) {
        for (long offset = 0; offset < file.getSizeBytes(); ) {
            ByteString piece = from.read(file.getName(), offset);
            to.append(file, piece);
            offset += piece.size();
        }
    }

    private void install(StoreExport export) {
        try (export;
                StoreImport imported = copy.storage.beginImport(1)) {
            export.files().forEach(file -> transfer(export, file, imported));
            imported.install();
        }
        copy.reopen();
    }

    @Test
    void aCopyHasTheWholeRetentionThoughTheDonorHasSinceDeletedItsFiles() {
        StoreExport export = donor.export(KeyRange.ALL);
        donor.shard.fold(BAND, donor.churn(KEYS / 2));
        donor.runBackgroundWork();
        donor.checkpoint();
        donor.shard.close();
        donor.storage.files().delete(1);
        install(export);

        assertThat(copy.shard.floors().get(BAND).get(Key.EMPTY)).isEqualTo(floor.at());
        assertThat(copy.shard.savedFrontiers().get(BAND).get(Key.EMPTY)).isEqualTo(latest.at());
        copy.assertHas(floor);
        copy.assertHas(latest);
    }

    @Test
    void aCopyOfSomeKeysHasNoOthersAndLeavesTheirBlocksBehind() {
        int end = KEYS / 4;
        var keys = new KeyRange(Key.EMPTY, Key.of(end));
        install(donor.export(keys));

        assertThat(copy.shard.floors().get(BAND).gaps(KeyRange.ALL))
                .containsExactly(new KeyRange(keys.end(), Key.EMPTY));
        for (Moment moment : new Moment[] {floor, latest}) {
            Arrays.fill(moment.commits(), end, KEYS, 0);
            copy.assertHas(moment);
        }
        assertThat(copy.shard.blocks()).hasSizeLessThan(donor.shard.blocks().size());
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", ".block", ".dictionary"})
    void aCopyWithAFlippedBitIsNotInstalled(String suffix) {
        try (StoreExport export = donor.export(KeyRange.ALL);
                StoreImport imported = copy.storage.beginImport(1)) {
            for (ExportedFile file : export.files()) {
                transfer(export, file, file.getName().endsWith(suffix) ? flipping(imported) : imported);
            }
            assertThatThrownBy(imported::install).isInstanceOf(MinitableException.class);
        }

        assertThat(copy.storage.files().draft(1)).doesNotExist();
        copy.reopen();
        assertThat(copy.shard.floors()).isEmpty();
    }

    private static StoreImport flipping(StoreImport imported) {
        return new StoreImport() {
            @Override
            public void append(ExportedFile file, ByteString piece) {
                byte[] bytes = piece.toByteArray();
                bytes[bytes.length / 2] ^= 1;
                imported.append(file, ByteString.copyFrom(bytes));
            }

            @Override
            public void install() {}

            @Override
            public void close() {}
        };
    }

    @Test
    void aCrashInACopyLeavesNothing() {
        try (StoreExport export = donor.export(KeyRange.ALL)) {
            StoreImport imported = copy.storage.beginImport(1);
            export.files().forEach(file -> transfer(export, file, imported));
        }
        copy.reopen();

        assertThat(copy.shard.floors()).isEmpty();
        assertThat(copy.storage.files().draft(1)).doesNotExist();
    }
}
