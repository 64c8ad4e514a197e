package io.minitable.tablet.backup;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.SqlState;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.metrics.CoreMetric;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.metrics.MetricCollection;
import software.amazon.awssdk.metrics.MetricPublisher;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.paginators.ListObjectsV2Iterable;

/** The objects under a prefix of a bucket. */
record S3Archive(S3Client client, S3Path path, Duration timeAMegabyte) implements Archive {
    static final Duration TIME_A_MEGABYTE = Duration.ofSeconds(4);

    /** Their time is for connecting, and for the store's own work. */
    private static final int SPARE_MEGABYTES = 4;

    /** How many attempts of a request may time out. */
    private static final int SLOW_ATTEMPTS = 8;

    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final int DELETES_AT_ONCE = 16;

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
                return Optional.of(UnsafeByteOperations.unsafeWrap(
                        client.getObjectAsBytes(get -> get.bucket(path.bucket())
                                        .key(path.key(name))
                                        .range("bytes=0-" + (maxBytes - 1))
                                        .overrideConfiguration(timeFor(maxBytes)))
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

    /** The store checks Content-MD5, and as a rule shows that by its ETag. Where it does not, as under encryption, the object is read back. */
    @Override
    @SuppressWarnings("deprecation") // The protocol prescribes MD5.
    public boolean create(String name, ByteString content) {
        Hasher hasher = Hashing.md5().newHasher();
        content.asReadOnlyByteBufferList().forEach(hasher::putBytes);
        HashCode md5 = hasher.hash();
        Optional<PutObjectResponse> stored = use("write", name, () -> put(name, content, md5));
        if (stored.isPresent()
                && !("\"" + md5 + "\"").equals(stored.get().eTag())
                && !read(name, content.size() + 1).equals(Optional.of(content))) {
            delete(name);
            throw Archive.altered(path.url(name));
        }
        return stored.isPresent();
    }

    /** Empty if the name is taken. */
    private Optional<PutObjectResponse> put(String name, ByteString content, HashCode md5) {
        try {
            return Optional.of(client.putObject(
                    put -> put.bucket(path.bucket())
                            .key(path.key(name))
                            .ifNoneMatch("*")
                            .contentMD5(Base64.getEncoder().encodeToString(md5.asBytes()))
                            .overrideConfiguration(timeFor(content.size())),
                    RequestBody.fromContentProvider(content::newInput, content.size(), "application/octet-stream")));
        } catch (S3Exception refusal) {
            if (refusal.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    @Override
    public boolean delete(String name) {
        var attempts = new Attempts();
        var _ = use(
                "delete",
                name,
                () -> deleteKey(
                        path.key(name),
                        timeFor(0).toBuilder().addMetricPublisher(attempts).build()));
        return attempts.wereOne;
    }

    /** Hears from the SDK how a request went. An attempt that it gave up, for whatever reason, may still be in the store's queue. */
    private static final class Attempts implements MetricPublisher {
        private boolean wereOne;

        @Override
        public void publish(MetricCollection request) {
            wereOne = request.metricValues(CoreMetric.RETRY_COUNT).equals(List.of(0));
        }

        @Override
        public void close() {}
    }

    private DeleteObjectResponse deleteKey(String key, AwsRequestOverrideConfiguration options) {
        return client.deleteObject(
                delete -> delete.bucket(path.bucket()).key(key).overrideConfiguration(options));
    }

    /** The limits of a request that moves so many bytes, and of each of its attempts. */
    private AwsRequestOverrideConfiguration timeFor(int bytes) {
        Duration attempt = timeAMegabyte.multipliedBy(SPARE_MEGABYTES + (bytes >> 20));
        return AwsRequestOverrideConfiguration.builder()
                .apiCallAttemptTimeout(attempt)
                .apiCallTimeout(attempt.multipliedBy(SLOW_ATTEMPTS))
                .build();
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
        return keysIn(folder)
                        .gather(Gatherers.mapConcurrent(DELETES_AT_ONCE, key -> deleteKey(key, timeFor(0))))
                        .count()
                > 0;
    }

    @Override
    public List<String> list(String folder) {
        int prefixLength = path.key(folder).length() + 1;
        return use(
                "list",
                folder,
                () -> keysIn(folder).map(key -> key.substring(prefixLength)).toList());
    }

    @Override
    public List<String> folders() {
        String prefix = path.key("");
        return use(
                "list",
                "",
                () -> listing(prefix, "/").commonPrefixes().stream()
                        .map(CommonPrefix::prefix)
                        .map(key -> key.substring(prefix.length(), key.length() - 1))
                        .toList());
    }

    private Stream<String> keysIn(String folder) {
        return listing(path.key(folder) + "/", null).contents().stream().map(S3Object::key);
    }

    /** It fetches a page at a time. */
    private ListObjectsV2Iterable listing(String prefix, @Nullable String delimiter) {
        return client.listObjectsV2Paginator(list ->
                list.bucket(path.bucket()).prefix(prefix).delimiter(delimiter).overrideConfiguration(timeFor(0)));
    }
}
