package io.minitable.rpc.net;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * A folder made by {@code minitable certs}. Whoever holds a certificate signed by the cluster's own authority is a
 * member of the cluster, whatever its host is called.
 */
public record Credentials(Path directory) {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "node.crt";
    public static final String KEY_FILE = "node.key";
    /** The name by which a TLS handshake asks for PostgreSQL's protocol. */
    public static final String SQL_PROTOCOL = "postgresql";

    private static final String NODE_TLS = "TLSv1.3";

    /** Fails unless the folder has all that a node needs. */
    public void requireReadable() {
        var _ = forNodeServer();
    }

    /** For listening to SQL clients, which prove who they are with a password. */
    public SslContext forPublicServer() {
        return build(() -> server().applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        SQL_PROTOCOL))
                .build());
    }

    /** The same for browsers, on the JDK's HTTP server. */
    public SSLContext forHttpsServer() {
        return ofTheJdk(this::server);
    }

    /** For asking a node's HTTP port. It trusts this cluster's authority alone. */
    public SSLContext forHttpsClient() {
        return ofTheJdk(() -> SslContextBuilder.forClient().trustManager(file(AUTHORITY_FILE)));
    }

    private SSLContext ofTheJdk(Supplier<SslContextBuilder> builder) {
        return ((JdkSslContext)
                        build(() -> builder.get().sslProvider(SslProvider.JDK).build()))
                .context();
    }

    /** The properties with which PostgreSQL's JDBC driver trusts this cluster's gateways alone, or uses no TLS. */
    public static Properties jdbcProperties(Optional<Credentials> credentials) {
        Properties properties = new Properties();
        properties.setProperty("sslmode", credentials.isPresent() ? "verify-ca" : "disable");
        credentials.ifPresent(files ->
                properties.setProperty("sslrootcert", files.file(AUTHORITY_FILE).getPath()));
        return properties;
    }

    SslContext forNodeServer() {
        return build(() -> server().trustManager(file(AUTHORITY_FILE))
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(NODE_TLS)
                .build());
    }

    SslContext forNodeClient() {
        return build(() -> SslContextBuilder.forClient()
                .keyManager(file(CERTIFICATE_FILE), file(KEY_FILE))
                .trustManager(file(AUTHORITY_FILE))
                .endpointIdentificationAlgorithm(null)
                .protocols(NODE_TLS)
                .build());
    }

    private SslContextBuilder server() {
        return SslContextBuilder.forServer(file(CERTIFICATE_FILE), file(KEY_FILE));
    }

    private File file(String name) {
        return directory.resolve(name).toFile();
    }

    private SslContext build(ContextSource source) {
        try {
            return source.get();
        } catch (SSLException | IllegalArgumentException unreadable) {
            throw new MinitableException(
                    SqlState.CONFIGURATION_ERROR,
                    "cannot read the certificates in " + directory + ": " + unreadable.getMessage(),
                    "Make them with: minitable certs",
                    unreadable);
        }
    }

    private interface ContextSource {
        SslContext get() throws SSLException;
    }
}
