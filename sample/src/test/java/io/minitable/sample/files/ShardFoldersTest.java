package io.minitable.sample.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.Folders;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardFoldersTest {
    private static final ByteString RECORD = ByteString.copyFromUtf8("record");

    @TempDir
    private Path root;

    private ShardFolders folders;

    @BeforeEach
    void open() {
        folders = new ShardFolders(root);
    }

    @Test
    void aStoreIsSetAsideWithANoteAndLeavesItsRecord() throws IOException {
        folders.saveHistory(7, RECORD);

        setAside(7, Defect.LOST_HISTORY);

        assertThat(root.resolve("aside/1-lost-shard-7/rows")).hasContent("rows");
        assertThat(root.resolve("aside/1-lost-shard-7.txt")).hasContent("why");
        assertThat(folders.store(7)).doesNotExist();
        assertThat(folders.history(7)).contains(RECORD);
        assertThat(folders.shards()).containsExactly(7L);
    }

    @Test
    void onlyDamagedCopiesAreBoundedSinceAnyOtherMayBeTheLast() throws IOException {
        for (int i = 0; i < 5; i++) {
            setAside(7, Defect.LOST_HISTORY);
        }
        setAside(8, Defect.UNVERIFIABLE);
        for (int shard = 7; shard < 10; shard++) {
            setAside(shard, Defect.DAMAGED);
        }

        assertThat(root.resolve("aside").toFile().list((_, name) -> !name.endsWith(".txt")))
                .containsExactlyInAnyOrder(
                        "1-lost-shard-7",
                        "2-lost-shard-7",
                        "3-lost-shard-7",
                        "4-lost-shard-7",
                        "5-lost-shard-7",
                        "6-unverified-shard-8",
                        "8-damaged-shard-8",
                        "9-damaged-shard-9");
        assertThat(root.resolve("aside").toFile().list()).hasSize(16);
    }

    @Test
    void aRecordThatWasCutShortIsDamage() throws IOException {
        folders.saveHistory(7, RECORD);
        Files.write(root.resolve("shards/7.history"), new byte[0]);

        assertThatThrownBy(() -> folders.history(7))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.DATA_CORRUPTED));
    }

    private void setAside(long shardId, Defect defect) throws IOException {
        Files.writeString(Folders.create(folders.store(shardId)).resolve("rows"), "rows");
        folders.setAside(shardId, defect, "why");
    }
}
