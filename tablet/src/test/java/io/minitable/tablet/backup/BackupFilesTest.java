package io.minitable.tablet.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.protocol.BackupPart;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BackupFilesTest {
    /** Like a bucket, it has no folders, so an upload can end after its folder was deleted. */
    private static final class Bucket implements Archive {
        final Map<String, ByteString> objects = new HashMap<>();
        Runnable duringUpload = () -> {};

        @Override
        public boolean exists(String name) {
            return objects.containsKey(name);
        }

        @Override
        public Optional<ByteString> read(String name, int maxBytes) {
            return Optional.ofNullable(objects.get(name));
        }

        @Override
        public boolean create(String name, ByteString content) {
            duringUpload.run();
            return objects.putIfAbsent(name, content) == null;
        }

        @Override
        public void createFolder(String name) {}

        @Override
        public void deleteFolder(String name) {
            objects.keySet().removeIf(key -> key.startsWith(name + "/"));
        }
    }

    @Test
    void aPartWhoseUploadEndsAfterTheBackupWasDiscardedIsDeletedToo() {
        Bucket bucket = new Bucket();
        BackupFiles files = new BackupFiles(bucket, "s3://bucket/nightly", 7);
        files.begin();
        bucket.duringUpload = files::discard;

        assertThatThrownBy(() -> files.write(BackupPart.getDefaultInstance(), ByteString.copyFromUtf8("rows")))
                .isInstanceOf(MinitableException.class);

        assertThat(bucket.objects).isEmpty();
    }
}
