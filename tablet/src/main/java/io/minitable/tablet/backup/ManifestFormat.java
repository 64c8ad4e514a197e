package io.minitable.tablet.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import java.io.IOException;
import java.io.InputStream;

/** A manifest's file: a magic text, the version of the backup's format, the compressed message, and a checksum of all those. */
public final class ManifestFormat {
    private static final int VERSION = 1;
    private static final ByteString MAGIC = ByteString.copyFromUtf8("minitable backup");
    private static final int HEADER_BYTES = MAGIC.size() + Integer.BYTES;
    private static final int CHECKSUM_BYTES = 32;

    private ManifestFormat() {}

    public static ByteString encode(BackupManifest manifest) {
        ByteString checked = MAGIC.concat(ByteString.copyFrom(Ints.toByteArray(VERSION)))
                .concat(UnsafeByteOperations.unsafeWrap(Zstd.compress(manifest.toByteArray())));
        return checked.concat(PartFormat.sha256(checked));
    }

    /** Fails with XX001 if the file is damaged, and with 0A000 if it is of a later format. */
    public static BackupManifest decode(ByteString file) throws IOException {
        int end = file.size() - CHECKSUM_BYTES;
        if (end < HEADER_BYTES
                || !file.startsWith(MAGIC)
                || !file.endsWith(PartFormat.sha256(file.substring(0, end)))) {
            throw damaged("its manifest fails its checksum");
        }
        int version =
                Ints.fromByteArray(file.substring(MAGIC.size(), HEADER_BYTES).toByteArray());
        if (version != VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "the backup has format %d, and this version of Minitable reads only format %d"
                            .formatted(version, VERSION));
        }
        try (InputStream message =
                new ZstdInputStream(file.substring(HEADER_BYTES, end).newInput())) {
            return BackupManifest.parseFrom(message);
        }
    }

    static MinitableException damaged(String how) {
        return SqlState.DATA_CORRUPTED.error(
                "the backup is damaged: " + how, "Restore another copy, or another backup.");
    }
}
