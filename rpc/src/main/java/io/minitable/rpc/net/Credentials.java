package io.minitable.rpc.net;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Optional;
import java.util.Properties;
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

    /** Fails unless the folder has all that a node needs. */
    public void requireReadable() {
        var _ = read();
    }

    CertificateSet read() {
        try {
            return CertificateSet.of(CertificateSet.Pems.read(directory));
        } catch (IOException | CertificateException | IllegalArgumentException failure) {
            throw unreadable(failure);
        }
    }

    /** For asking a node's HTTP port. It trusts this cluster's authority alone. */
    public SSLContext forHttpsClient() {
        try {
            return ((JdkSslContext) SslContextBuilder.forClient()
                            .trustManager(authority())
                            .sslProvider(SslProvider.JDK)
                            .build())
                    .context();
        } catch (SSLException | IllegalArgumentException failure) {
            throw unreadable(failure);
        }
    }

    /** The properties with which PostgreSQL's JDBC driver trusts this cluster's gateways alone, or uses no TLS. */
    public static Properties jdbcProperties(Optional<Credentials> credentials) {
        Properties properties = new Properties();
        properties.setProperty("sslmode", credentials.isPresent() ? "verify-ca" : "disable");
        credentials.ifPresent(
                files -> properties.setProperty("sslrootcert", files.authority().getPath()));
        return properties;
    }

    private File authority() {
        return directory.resolve(AUTHORITY_FILE).toFile();
    }

    private MinitableException unreadable(Exception cause) {
        return new MinitableException(
                SqlState.CONFIGURATION_ERROR,
                "cannot read the certificates in " + directory + ": " + cause.getMessage(),
                "Make them with: minitable certs",
                cause);
    }
}
