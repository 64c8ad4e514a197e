package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.SqlState;
import java.net.HttpURLConnection;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects under a prefix of a bucket. */
record S3Archive(S3Client client, S3Path path) implements Archive {
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private <T> T use(String verb, String name, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException failure) {
            // A server's own message may quote the request, with its credentials.
            String cause = failure instanceof S3Exception refusal
                    ? "the server answered %d %s"
                            .formatted(
                                    refusal.statusCode(),
                                    refusal.awsErrorDetails().errorCode())
                    : failure.getMessage();
            throw SqlState.IO_ERROR.error("could not %s \"%s\": %s".formatted(verb, path.url(name), cause));
        }
    }

    /** The answer to a HEAD request would not tell a missing bucket, or a wrong key, from any other refusal. */
    @Override
    public boolean exists(String name) {
        return read(name, 1).isPresent();
    }

    @Override
    public Optional<ByteString> read(String name, int maxBytes) {
        return use("read", name, () -> {
            try {
                return Optional.of(UnsafeByteOperations.unsafeWrap(client.getObjectAsBytes(get ->
                                get.bucket(path.bucket()).key(path.key(name)).range("bytes=0-" + (maxBytes - 1)))
                        .asByteArrayUnsafe()));
            } catch (NoSuchKeyException missing) {
                return Optional.empty();
            } catch (S3Exception refusal) {
                if (refusal.statusCode() != RANGE_NOT_SATISFIABLE) {
                    throw refusal;
                }
                return Optional.of(ByteString.EMPTY);
            }
        });
    }

    @Override
    public boolean create(String name, ByteString content) {
        return use("write", name, () -> {
            try {
                client.putObject(
                        put -> put.bucket(path.bucket()).key(path.key(name)).ifNoneMatch("*"),
                        RequestBody.fromContentProvider(content::newInput, content.size(), "application/octet-stream"));
                return true;
            } catch (S3Exception refusal) {
                if (refusal.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
                    throw refusal;
                }
                return false;
            }
        });
    }

    @Override
    public void createFolder(String name) {}

    @Override
    public void deleteFolder(String name) {
        // A server may have finished a part since the listing.
        for (boolean found = true; found; ) {
            found = use("delete", name, () -> deleteListed(name));
        }
    }

    private boolean deleteListed(String folder) {
        boolean found = false;
        for (S3Object object : client.listObjectsV2Paginator(
                        list -> list.bucket(path.bucket()).prefix(path.key(folder) + "/"))
                .contents()) {
            client.deleteObject(delete -> delete.bucket(path.bucket()).key(object.key()));
            found = true;
        }
        return found;
    }
}
