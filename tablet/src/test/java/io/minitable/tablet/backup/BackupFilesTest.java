package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupPart;
import org.junit.jupiter.api.Test;

class BackupFilesTest {
    @Test
    void aManifestWithAFieldOfALaterReleaseIsRefused() {
        Bucket bucket = new Bucket();
        UnknownFieldSet later =
                UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build();
        bucket.objects.put(
                "/b/manifest",
                ManifestFormat.encode(
                        BackupManifest.newBuilder().setUnknownFields(later).build()));

        assertThatThrownBy(new BackupFiles(bucket.at("/b"), "/b", 7)::readManifest)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        failure -> assertThat(failure.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
    }

    @Test
    void aPartWhoseUploadEndsAfterTheBackupWasDiscardedIsDeletedToo() {
        Bucket bucket = new Bucket();
        BackupFiles files = new BackupFiles(bucket.at("s3://bucket/nightly"), "s3://bucket/nightly", 7);
        files.begin();
        bucket.duringUpload = files::discard;

        assertThatThrownBy(() -> files.write(BackupPart.getDefaultInstance(), ByteString.copyFromUtf8("rows")))
                .isInstanceOf(MinitableException.class);

        assertThat(bucket.objects).isEmpty();
    }
}
