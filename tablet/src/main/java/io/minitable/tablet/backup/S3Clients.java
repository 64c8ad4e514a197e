package io.minitable.tablet.backup;

import com.google.common.base.CharMatcher;
import io.minitable.core.SqlState;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Makes a client that contacts only the endpoint, or the proxy, that the operator has named. Left to itself, the SDK would ask the
 * instance's metadata address for a region and for credentials, take Amazon for the endpoint, and use the environment's proxy.
 */
final class S3Clients {
    private static final Pattern ENDPOINT = Pattern.compile("https?://([\\w.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?/?");

    /** With their pauses they outlast an outage of about 100 s, so a backup of many hours need not start over. */
    private static final int MAX_ATTEMPTS = 32;

    private static final BackoffStrategy BACKOFF =
            BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(5));

    /** Beyond those that the SDK retries: an upload that was altered on its way, and one that met another to its name. */
    private static final Set<String> PASSING_REFUSALS =
            Set.of("BadDigest", "XAmzContentSHA256Mismatch", "ConditionalRequestConflict");

    private S3Clients() {}

    static S3Client create(S3Settings settings) {
        String endpoint = given(settings.endpoint(), "endpoint_url", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                .filter(ENDPOINT.asMatchPredicate())
                .orElseThrow(() -> SqlState.CONFIGURATION_ERROR.error(
                        "the tablet servers have no S3 endpoint of the form https://host or https://host:port",
                        "Give them the setting backup.s3.endpoint."));
        return S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .region(given(settings.region(), "region", "AWS_REGION", "AWS_DEFAULT_REGION")
                        .map(Region::of)
                        .orElse(Region.US_EAST_1))
                .credentialsProvider(withoutDetails(credentials(settings)))
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(settings.pathStyle())
                // Many compatible servers refuse the newer checksums, so uploads carry Content-MD5.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // The breaker would let one storm of errors take the retries from every job's later requests.
                .overrideConfiguration(
                        options -> options.retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .circuitBreakerEnabled(false)
                                .maxAttempts(MAX_ATTEMPTS)
                                .backoffStrategy(BACKOFF)
                                .retryOnException(S3Clients::mayPass)
                                .build()))
                // The JDK's URL connection cannot be aborted while it writes, so its attempts would never time out.
                .httpClientBuilder(Apache5HttpClient.builder().proxyConfiguration(proxy(settings.proxy())))
                .build();
    }

    private static ProxyConfiguration proxy(String address) {
        ProxyConfiguration.Builder proxy =
                ProxyConfiguration.builder().useEnvironmentVariableValues(false).useSystemPropertyValues(false);
        if (address.isEmpty()) {
            return proxy.build();
        } else if (!ENDPOINT.matcher(address).matches()) {
            throw SqlState.CONFIGURATION_ERROR.error("backup.s3.proxy must have the form http://host:port");
        }
        return proxy.endpoint(URI.create(CharMatcher.is('/').trimTrailingFrom(address)))
                .build();
    }

    private static boolean mayPass(Throwable failure) {
        return failure instanceof S3Exception refusal
                && PASSING_REFUSALS.contains(
                        Objects.toString(refusal.awsErrorDetails().errorCode()));
    }

    /** The node's setting, or else an environment variable, or else a property of the user's AWS profile. */
    private static Optional<String> given(String setting, String property, String... variables) {
        return Stream.concat(Stream.of(setting), Stream.of(variables).<@Nullable String>map(System::getenv))
                .map(value -> Objects.requireNonNullElse(value, ""))
                .filter(value -> !value.isEmpty())
                .findFirst()
                .or(() -> ProfileFile.defaultProfileFile()
                        .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow())
                        .flatMap(profile -> profile.property(property)));
    }

    private static AwsCredentialsProvider credentials(S3Settings settings) {
        if (settings.credentialsFile().isEmpty()) {
            return AwsCredentialsProviderChain.of(
                    EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
        }
        // The file is read for each request. A new one may well have an older date than the SDK's last look.
        return ProfileCredentialsProvider.builder()
                .profileFile(() -> ProfileFile.builder()
                        .content(Path.of(settings.credentialsFile()))
                        .type(ProfileFile.Type.CREDENTIALS)
                        .build())
                .build();
    }

    /** The SDK's reasons describe the files and the programs that hold secrets. */
    private static AwsCredentialsProvider withoutDetails(AwsCredentialsProvider provider) {
        return () -> {
            try {
                return provider.resolveCredentials();
            } catch (RuntimeException failure) {
                throw SqlState.CONFIGURATION_ERROR.error(
                        "the tablet servers have no S3 credentials that they can read",
                        "Check backup.s3.credentials_file, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.");
            }
        };
    }
}
