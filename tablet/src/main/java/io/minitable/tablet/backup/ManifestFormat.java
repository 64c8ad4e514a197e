package io.minitable.tablet.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.KnownFields;
import java.io.IOException;
import java.io.InputStream;

/** The file of a manifest, an index or a plan: a magic text, the version of the backup's format, the compressed message, and a checksum of all those. */
public final class ManifestFormat {
    private static final int VERSION = 2;
    private static final ByteString MAGIC = ByteString.copyFromUtf8("minitable backup");
    private static final int HEADER_BYTES = MAGIC.size() + Integer.BYTES;
    private static final int CHECKSUM_BYTES = 32;

    private ManifestFormat() {}

    public static ByteString encode(MessageLite message) {
        ByteString checked = MAGIC.concat(ByteString.copyFrom(Ints.toByteArray(VERSION)))
                .concat(UnsafeByteOperations.unsafeWrap(Zstd.compress(message.toByteArray())));
        return checked.concat(PartFormat.sha256(checked));
    }

    /** Fails with XX001 if the file is damaged, and with 0A000 if it has the format or a field of a later release. */
    public static <M extends MessageLite> M decode(ByteString file, Parser<M> parser, String name) throws IOException {
        int end = file.size() - CHECKSUM_BYTES;
        if (end < HEADER_BYTES
                || !file.startsWith(MAGIC)
                || !file.endsWith(PartFormat.sha256(file.substring(0, end)))) {
            throw damaged(name + " fails its checksum");
        }
        int version =
                Ints.fromByteArray(file.substring(MAGIC.size(), HEADER_BYTES).toByteArray());
        if (version < 1 || version > VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "the backup has format %d, and this version of Minitable reads only formats up to %d"
                            .formatted(version, VERSION));
        }
        try (InputStream message =
                new ZstdInputStream(file.substring(HEADER_BYTES, end).newInput())) {
            return KnownFields.parse(parser, message.readAllBytes());
        }
    }

    static MinitableException damaged(String how) {
        return SqlState.DATA_CORRUPTED.error(
                "the backup is damaged: " + how, "Restore another copy, or another backup.");
    }
}
