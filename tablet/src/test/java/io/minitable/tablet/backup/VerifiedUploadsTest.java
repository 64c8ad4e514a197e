package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupPart;
import io.minitable.tablet.backup.MockS3.Fault;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.services.s3.S3Client;

/** A part counts as written only once it is known to be stored as it was sent. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class VerifiedUploadsTest {
    /** More than the buffers of a socket, so that a stalled upload blocks in its write. */
    private static final ByteString CONTENT = randomBytes(10_000_001);

    private static final BackupPart PART = BackupPart.newBuilder()
            .setId(1)
            .setFileBytes(CONTENT.size())
            .setSha256(PartFormat.sha256(CONTENT))
            .build();

    @TempDir
    Path folder;

    @AutoClose
    private MockS3 store;

    @AutoClose
    private S3Client client;

    private BackupFiles files;

    private static ByteString randomBytes(int count) {
        byte[] bytes = new byte[count];
        new Random(1).nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    @BeforeEach
    void beginABackup() throws IOException {
        store = new MockS3();
        Files.writeString(
                folder.resolve("credentials"), "[default]\naws_access_key_id = id\naws_secret_access_key = key\n");
        client = clientThrough("");
        files = filesWithin(S3Archive.TIME_A_MEGABYTE);
        files.begin();
    }

    private S3Client clientThrough(String proxy) {
        return S3Clients.create(new S3Settings(
                store.endpoint(), proxy, "test-1", folder.resolve("credentials").toString(), true));
    }

    @Test
    void onlyTheSettingSendsRequestsThroughAProxy() throws IOException {
        S3Path path = S3Path.parse("s3://bucket/nightly").orElseThrow();
        try (var proxy = new MockS3()) {
            System.setProperty("http.proxyHost", "127.0.0.1");
            System.setProperty(
                    "http.proxyPort", "" + URI.create(proxy.endpoint()).getPort());
            try (S3Client direct = clientThrough("");
                    S3Client proxied = clientThrough(proxy.endpoint())) {
                new S3Archive(direct, path, S3Archive.TIME_A_MEGABYTE).create("direct", ByteString.copyFromUtf8("a"));
                new S3Archive(proxied, path, S3Archive.TIME_A_MEGABYTE).create("proxied", ByteString.copyFromUtf8("b"));
            } finally {
                System.clearProperty("http.proxyHost");
                System.clearProperty("http.proxyPort");
            }

            assertThat(store.objects).containsKey("/bucket/nightly/direct");
            assertThat(proxy.objects).containsOnlyKeys("/bucket/nightly/proxied");
        }
    }

    private BackupFiles filesWithin(Duration timeAMegabyte) {
        String location = "s3://bucket/nightly";
        return new BackupFiles(new S3Archive(client, S3Path.parse(location).orElseThrow(), timeAMegabyte), location, 7);
    }

    @ParameterizedTest
    @EnumSource(names = {"FLIP", "CONFLICT", "OPAQUE_TAG"})
    void anUploadOutlastsAFault(Fault fault) {
        store.faults.add(fault);

        files.write(PART, CONTENT);

        assertThat(store.faults).isEmpty();
        assertThat(files.read(PART)).isEqualTo(CONTENT);
    }

    @Test
    void aStalledUploadIsGivenUpAndMadeAgain() {
        store.faults.add(Fault.STALL);

        filesWithin(Duration.ofMillis(200)).write(PART, CONTENT);

        assertThat(files.read(PART)).isEqualTo(CONTENT);
    }

    @Test
    void aPartThatAStoreHasAlteredUnnoticedFailsTheBackupAndIsDeleted() {
        store.faults.add(Fault.UNCHECKED_FLIP);

        assertThatThrownBy(() -> files.write(PART, CONTENT))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.IO_ERROR))
                .hasMessageContaining("other bytes");
        assertThat(store.objects.keySet()).noneMatch(name -> name.endsWith(".zst"));
    }

    @Test
    void aRequestOutlastsAnOutage() {
        store.errorsToCome.add("/bucket/nightly/manifest", 8);

        assertThat(files.archive().create("manifest", ByteString.copyFromUtf8("text")))
                .isTrue();
    }

    @Test
    void anOutageThatLastsFailsTheRequest() {
        store.errorsToCome.add("/bucket/nightly/manifest", Integer.MAX_VALUE);

        assertThatThrownBy(() -> filesWithin(Duration.ofMillis(100)).archive().exists("manifest"))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.IO_ERROR));
    }

    @Test
    void aDeleteWhoseConnectionBrokeMayYetLand() {
        assertThat(files.archive().delete("manifest"))
                .as("settled by one attempt")
                .isTrue();

        store.hangsUpOnNextDelete = true;

        assertThat(files.archive().delete("manifest"))
                .as("settled after a retry")
                .isFalse();
    }

    @Test
    void aPartThatAnUnansweredAttemptLeftIsChecked() {
        files.write(PART, CONTENT);
        store.objects.values().forEach(bytes -> bytes[0] ^= 1);

        assertThatThrownBy(() -> files.write(PART, CONTENT)).hasMessageContaining("fails its checksum");
    }

    @Test
    void aFileInAFolderMatchesOnlyItsVeryBytes() throws IOException {
        Path file = Files.write(folder.resolve("part"), CONTENT.toByteArray());
        byte[] altered = CONTENT.toByteArray();
        altered[altered.length - 1] ^= 1;

        assertThat(ReadBack.matches(file, CONTENT)).isTrue();
        assertThat(ReadBack.matches(file, ByteString.copyFrom(altered))).isFalse();
        assertThat(ReadBack.matches(file, CONTENT.substring(0, 1 << 20))).isFalse();
    }

    @Test
    void newKeysAreUsedThoughTheirFileHasAnOlderDate() throws IOException {
        Path rotated = Files.writeString(
                folder.resolve("credentials"), "[default]\naws_access_key_id = next\naws_secret_access_key = key\n");
        Files.setLastModifiedTime(rotated, FileTime.fromMillis(0));

        assertThat(files.isBegun()).isTrue();

        assertThat(store.lastAuthorization).contains("Credential=next/");
    }

    @Test
    void noBackupBeginsInAStoreThatIgnoresIfNoneMatch() {
        store.overwrites = true;

        assertThatThrownBy(files::begin).hasMessageContaining("ignores If-None-Match");
    }

    @Test
    void eachRequestKeepsItsRetriesInAStormOfErrors() {
        List<String> names = IntStream.range(0, 300).mapToObj(Integer::toString).toList();
        names.forEach(name -> store.errorsToCome.add("/bucket/nightly/" + name, 3));

        assertThat(names.stream().gather(Gatherers.mapConcurrent(names.size(), files.archive()::exists)))
                .containsOnly(false);
        assertThat(store.errorsToCome).isEmpty();
    }
}
