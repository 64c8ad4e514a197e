package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.protocol.BackupManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** No test here makes a request of S3. */
class LocationsTest {
    @TempDir
    private Path folder;

    private Path allowed;
    private Locations locations;

    @BeforeEach
    void allow() throws IOException {
        allowed = Files.createDirectory(folder.resolve("backups"));
        locations = new Locations(new Settings(Map.of(
                "backup.locations",
                allowed + ",s3://vault/nightly",
                "backup.s3.endpoint",
                "http://me:hunter2@127.0.0.1")));
    }

    private static void fails(String sqlState, Executable action) {
        MinitableException error = assertThrows(MinitableException.class, action);
        assertThat(error.state().code()).as(error.getMessage()).isEqualTo(sqlState);
        assertThat(error).hasMessageNotContaining("hunter2");
    }

    private void refuses(String sqlState, Object location) {
        fails(sqlState, () -> locations.open(location.toString()));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aMountBelowAnAllowedFolderIsDescribed() {
        Path link = Path.of("/proc/self/root");
        String mount = link.resolve("proc").toString();
        locations = new Locations(new Settings(Map.of("backup.locations", link.toString())));

        Map<String, String> above = locations.disksAbove(mount + "/monday");

        assertThat(above).containsOnlyKeys(link.toString(), mount, mount + "/monday");
        assertThat(locations.disks()).containsEntry(mount, above.get(mount));
    }

    @Test
    void nothingIsAllowedByDefault() {
        locations = new Locations(Settings.defaults());
        refuses("42501", allowed);
        refuses("42501", "s3://vault/nightly");
    }

    @Test
    void aFolderMustBeUnderAnAllowedOne() {
        refuses("42501", folder);
        refuses("42501", allowed + "-old/x");
        refuses("22023", allowed + "/../x");
        refuses("22023", allowed + "/new/..");
        refuses("22023", "backups/x");
        refuses("22023", "");
    }

    @Test
    void noLinkLeadsOut() throws IOException {
        Path outside = Files.createDirectory(folder.resolve("outside"));
        refuses(
                "42501",
                Files.createSymbolicLink(allowed.resolve("out"), outside).resolve("a/b"));
        refuses("42501", Files.createSymbolicLink(allowed.resolve("dangling"), outside.resolve("missing")));
        Files.createSymbolicLink(allowed.resolve("manifest"), Files.writeString(outside.resolve("file"), "private"));
        Archive archive = locations.open(allowed.toString());
        fails("42501", () -> archive.read("manifest", 100));
        fails("42501", () -> archive.create("out/new", ByteString.EMPTY));
        fails("42501", () -> archive.deleteFolder("out"));
    }

    @Test
    void aPrefixMustBeUnderAnAllowedOneByWholeSegments() {
        refuses("42501", "s3://vault");
        refuses("42501", "s3://vault/nightly-old/x");
        refuses("42501", "s3://vault2/nightly/x");
        refuses("22023", "s3://vault/nightly/../x");
        refuses("22023", "s3://vault/nightly/..\\x");
        refuses("22023", "s3://me:hunter2@vault/nightly");
        // Allowed, so the endpoint is looked at.
        refuses("F0000", "s3://vault/nightly/x");
    }

    @Test
    void ofTwoBackupsToOneLocationOnlyTheFirstToFinishIsKept() throws IOException {
        String location = allowed + "/a/b";
        var first = new BackupFiles(locations.open(location), location, 1);
        var second = new BackupFiles(locations.open(location), location, 2);
        BackupManifest manifest = BackupManifest.newBuilder().setId(1).build();
        first.begin();
        second.begin();
        first.finish(manifest);
        first.finish(manifest);
        fails("58P02", () -> second.finish(manifest.toBuilder().setId(2).build()));
        second.discard();
        assertThat(second.readManifest()).isEqualTo(manifest);
        assertThat(Path.of(location).toFile().list()).containsExactlyInAnyOrder("manifest", "parts-0000000000000001");
    }

    @Test
    void aServerThatDoesNotShareTheFolderWritesNothing() {
        var files = new BackupFiles(locations.open(allowed.toString()), allowed.toString(), 1);
        fails("58P01", () -> files.finish(BackupManifest.getDefaultInstance()));
        assertThat(allowed).isEmptyDirectory();
    }
}
