package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupRef;
import io.minitable.protocol.KnownIncrements;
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

    private Chain open(Path folder, long id, List<BackupRef> bases) {
        return new Chain(location -> new FolderArchive(Path.of(location), List.of(root)), folder.toString(), id, bases);
    }

    private Chain begin(Path folder, long id) {
        Chain chain = open(folder, id, List.of());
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
    void norDoesOneThatTheLastReleaseRemovedFromAmongOtherFiles() throws IOException {
        increment.discard();
        begin(share.resolve("daily/tuesday"), 3).claimBaseLoosely(base.own().location());
        MoreFiles.deleteRecursively(share.resolve("daily/tuesday"), RecursiveDeleteOption.ALLOW_INSECURE);
        Files.createFile(share.resolve("daily/notes"));

        assertBaseGoes();
    }

    @Test
    void theBaseStaysThoughAFailedIncrementLeftItsFolderInTheMountPoint() throws IOException {
        Files.move(share, root.resolve("away"));
        begin(share.resolve("daily/wednesday"), 3).discard();

        assertBaseStays();
    }

    @Test
    void theBaseStaysThoughAFullBackupWasWrittenIntoTheMountPoint() throws IOException {
        Files.move(share, root.resolve("away"));
        begin(share.resolve("daily/wednesday"), 3)
                .own()
                .finish(BackupManifest.newBuilder().setId(3).build());

        assertBaseStays();
    }

    @Test
    void theBaseOfAnIncrementThatWasMovedAwayStaysUntilItsClaimIsDeleted() throws IOException {
        finishIncrement();
        Files.move(
                share.resolve("daily/tuesday"),
                Files.createDirectory(share.resolve("kept")).resolve("tuesday"));
        Files.createFile(share.resolve("daily/notes"));

        assertBaseStays();

        Files.delete(root.resolve("monday/increments-0000000000000001/0000000000000002"));
        assertBaseGoes();
    }

    @Test
    void theDropOfACopyDoesNotEndTheClaimOfTheOriginal() throws IOException {
        finishIncrement();
        increment = begin(share.resolve("daily/copy"), 2);
        finishIncrement();

        increment.delete();
        Files.move(share, root.resolve("away"));

        assertBaseStays();
    }

    @Test
    void anIncrementThatWasRenamedEndsItsClaimFromThere() throws IOException {
        finishIncrement();
        Path renamed = Files.move(share.resolve("daily/tuesday"), share.resolve("daily/renamed"));

        open(renamed, 2, List.of()).delete();

        assertBaseGoes();
    }

    @Test
    void soDoesTheDropOfOneThatWasRemovedByHandIfItsBasesAreRemembered() throws IOException {
        MoreFiles.deleteRecursively(share.resolve("daily/tuesday"), RecursiveDeleteOption.ALLOW_INSECURE);
        BackupRef remembered = BackupRef.newBuilder()
                .setId(1)
                .setLocation(base.own().location())
                .build();

        open(share.resolve("daily/tuesday"), 2, List.of(remembered)).delete();

        assertBaseGoes();
    }

    @Test
    void theBaseStaysWhenTheFolderOfIncrementsIsRenamed() throws IOException {
        finishIncrement();
        Files.move(share.resolve("daily"), share.resolve("daily-2026"));

        assertBaseStays();
    }

    @Test
    void aDropEndsTheClaimsOfAnIncrementThatDidNotNoteThem() throws IOException {
        finishIncrement();
        Files.delete(share.resolve("daily/tuesday/parts-0000000000000002/claimed"));
        increment.delete();

        assertBaseGoes();
    }

    @Test
    void aBaseThatWasCopiedBeforeItsClaimStaysForTheIncrementBesideIt() throws IOException {
        MoreFiles.deleteRecursively(
                root.resolve("monday/increments-0000000000000001"), RecursiveDeleteOption.ALLOW_INSECURE);
        increment = begin(root.resolve("tuesday"), 2);
        finishIncrement();

        assertThatThrownBy(base::delete).hasMessageContaining("is the base");
    }

    @Test
    void anotherToolsFolderHoldsNothing() throws IOException {
        Files.createDirectories(root.resolve("other/manifest"));
        increment.delete();

        assertBaseGoes();
    }

    @Test
    void anUnreadableBackupHoldsTheBaseOnlyWhileAClaimIsOpen() throws IOException {
        begin(root.resolve("other"), 3);
        Files.createDirectory(root.resolve("other/manifest"));
        Files.delete(share.resolve("daily/tuesday/parts-0000000000000002/begun"));
        assertThatThrownBy(base::delete).hasMessageContaining("could not read");

        increment.delete();
        assertBaseGoes();
    }

    @Test
    void anUnreadableCopyOfADroppedIncrementHoldsTheBase() throws IOException {
        begin(root.resolve("copy"), 2);
        Files.createDirectory(root.resolve("copy/manifest"));
        increment.delete();

        assertThatThrownBy(base::delete).hasMessageContaining("could not read");
    }

    @Test
    void onlyTheNearestBaseHasToTakeAClaim() throws IOException {
        finishIncrement();
        // Permissions would not stop a test that runs as root.
        Path claims = root.resolve("monday/increments-0000000000000001");
        Files.move(claims, root.resolve("away"));
        Files.createFile(claims);
        Chain next = begin(share.resolve("daily/wednesday"), 3);

        assertThatThrownBy(() -> next.claimBase(base.own().location())).hasMessageContaining("could not");
        assertThat(next.claimBase(increment.own().location()).getId()).isEqualTo(2);
        assertThatThrownBy(increment::delete).hasMessageContaining("is the base");
    }

    private void finishAsTheLastReleaseDid() throws IOException {
        finishIncrement();
        Files.delete(root.resolve("monday/increments-0000000000000001/0000000000000002.firm"));
        Files.createFile(share.resolve("daily/notes"));
    }

    @Test
    void anIncrementOfTheLastReleaseHoldsItsBaseFromWhereverItCanBeRestored() throws IOException {
        finishAsTheLastReleaseDid();
        Files.move(
                share.resolve("daily/tuesday"),
                Files.createDirectories(root.resolve("attic/kept")).resolve("tuesday"));

        assertThatThrownBy(base::delete).hasMessageContaining("attic/kept/tuesday");
    }

    @Test
    void andFromAnywhereWhileTheControllersRememberIt() throws IOException {
        finishAsTheLastReleaseDid();
        Files.move(
                share.resolve("daily/tuesday"),
                Files.createDirectories(root.resolve("far/far/away")).resolve("tuesday"));

        assertThatThrownBy(() ->
                        base.delete(KnownIncrements.newBuilder().addKeptIds(2).build()))
                .hasMessageContaining("may be the base");
    }

    @Test
    void aCopyInAnotherFolderHoldsTheBaseAfterTheOriginalWasDropped() {
        finishIncrement();
        increment.delete();
        increment = begin(root.resolve("attic/kept/tuesday"), 2);
        finishIncrement();

        assertThatThrownBy(base::delete).hasMessageContaining("attic/kept/tuesday");

        increment.delete();
        assertBaseGoes();
    }

    @Test
    void aCopyThatHasItsOwnCopyOfTheBaseHoldsNothing() {
        increment.delete();
        BackupRef.Builder copied = BackupRef.newBuilder().setId(1).setLocation(root + "/attic/kept/monday");
        begin(root.resolve("attic/kept/tuesday"), 2)
                .own()
                .finish(BackupManifest.newBuilder().setId(2).addBases(copied).build());

        assertBaseGoes();
    }

    @Test
    void aRememberedDropEndsNoClaimInACopyOfTheChain() throws IOException {
        Files.move(share, root.resolve("away"));
        KnownIncrements.Builder known = KnownIncrements.newBuilder();
        known.addDroppedBuilder().setId(2).setLocation("/original/tuesday");

        assertThatThrownBy(() -> base.delete(known.build())).hasMessageContaining("may be the base");
    }

    private void finishIncrement() {
        increment
                .own()
                .finish(BackupManifest.newBuilder()
                        .setId(2)
                        .addBases(BackupRef.newBuilder()
                                .setId(1)
                                .setLocation(base.own().location()))
                        .build());
    }

    private void assertBaseStays() {
        Throwable refusal = catchThrowable(base::delete);
        assertThat(base.own().readManifest().getId()).isOne();
        assertThat(refusal).hasMessageContaining("may be the base");
    }

    private void assertBaseGoes() {
        base.delete();
        assertThat(root.resolve("monday")).doesNotExist();
    }
}
