package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.protocol.BackupPart;
import org.junit.jupiter.api.Test;

class BackupFilesTest {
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
