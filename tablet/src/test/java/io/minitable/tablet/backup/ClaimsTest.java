package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.minitable.protocol.BackupManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A base in one folder, and its increment on a share that is mounted beside it. */
class ClaimsTest {
    @TempDir
    Path root;

    private Path share;
    private Chain base;
    private Chain increment;

    private Chain begin(Path folder, long id) {
        var chain = new Chain(
                location -> new FolderArchive(Path.of(location), List.of(root)), folder.toString(), id, List.of());
        chain.own().begin();
        return chain;
    }

    @BeforeEach
    void claim() throws IOException {
        share = root.resolve("share");
        base = begin(root.resolve("monday"), 1);
        base.own().finish(BackupManifest.newBuilder().setId(1).build());
        increment = begin(share.resolve("daily/tuesday"), 2);
        increment.claimBase(base.own().location());
    }

    @Test
    void theBaseStaysWhileTheShareIsNotMounted() throws IOException {
        Files.move(share, root.resolve("away"));
        Files.createDirectory(share);

        assertThatThrownBy(base::delete).hasMessageContaining("may be the base");
        assertThat(base.own().readManifest().getId()).isOne();
    }

    @Test
    void anIncrementThatWasDroppedHoldsNothingThoughItLeftTheShareEmpty() {
        increment.delete();

        assertBaseGoes();
    }

    @Test
    void norDoesOneThatFailed() {
        increment.discard();

        assertBaseGoes();
    }

    @Test
    void norDoesOneThatWasRemovedByHandFromAmongOtherFiles() throws IOException {
        MoreFiles.deleteRecursively(share.resolve("daily/tuesday"), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.createFile(share.resolve("daily/notes"));

        assertBaseGoes();
    }

    private void assertBaseGoes() {
        base.delete();
        assertThat(root.resolve("monday")).doesNotExist();
    }
}
