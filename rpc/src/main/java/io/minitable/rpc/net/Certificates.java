package io.minitable.rpc.net;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;

/**
 * The certificates that a process uses now, which follow its folder of {@link Credentials}. A new connection gets the latest set that
 * worked, and an open one goes on for as long as that set would admit its peer. Any thread may ask.
 */
public final class Certificates {
    static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

    private static final System.Logger LOG = System.getLogger(Certificates.class.getName());

    private final Path directory;
    private final Map<Channel, SSLSession> sessions = new ConcurrentHashMap<>();
    private final Set<Channel> unchecked = ConcurrentHashMap.newKeySet();
    private volatile CertificateSet current;
    private volatile String refusal = "";

    Certificates(Credentials credentials) {
        this.directory = credentials.directory();
        this.current = credentials.read();
    }

    /** The gauges exist without certificates too, so that one list of alerts suits every cluster. */
    static void report(Optional<Certificates> certificates, MeterRegistry meters) {
        Gauge.builder(
                        "minitable.certificate.refused",
                        () -> certificates.filter(Certificates::hasRefused).isPresent() ? 1 : 0)
                .description(
                        "1 while the folder holds certificates that do not work, and the node keeps its earlier ones")
                .register(meters);
        Gauge.builder(
                        "minitable.certificate.expiry.timestamp.seconds",
                        () -> certificates
                                .map(own -> (double) own.current.expiry().getEpochSecond())
                                .orElse(Double.NaN))
                .description("When the certificate in use, or that of its authority, expires; NaN without one")
                .register(meters);
    }

    /** Reads the folder, so it blocks. A refused set is tried again each time, since its first day may come. */
    void reload() {
        try {
            CertificateSet.Pems pems = CertificateSet.Pems.read(directory);
            if (!pems.equals(current.pems())) {
                CertificateSet next = CertificateSet.of(pems);
                next.requireHandshake();
                current = next;
                unchecked.addAll(sessions.keySet());
                LOG.log(
                        Level.INFO,
                        "New connections use the new certificates in " + directory + ", which last until "
                                + next.expiry());
            }
            refusal = "";
        } catch (IOException | CertificateException | RuntimeException bad) {
            if (!refusal.equals(bad.toString())) {
                LOG.log(
                        Level.WARNING,
                        "Keeping the earlier certificates, since those in " + directory + " do not work: " + bad);
            }
            refusal = bad.toString();
        }
        closeUntrusted();
    }

    /** New connections are checked once too, since their handshakes may have begun under an earlier set. */
    private void closeUntrusted() {
        for (Channel channel : List.copyOf(unchecked)) {
            unchecked.remove(channel);
            SSLSession session = sessions.get(channel);
            if (session != null && !current.admitsPeerOf(session)) {
                LOG.log(
                        Level.WARNING,
                        "Closing the connection with {0}, whose certificate is no longer valid under ca.crt",
                        channel.remoteAddress());
                var _ = channel.close();
            }
        }
    }

    boolean hasRefused() {
        return !refusal.isEmpty();
    }

    NodeTls forNodeServer() {
        return following(CertificateSet::nodeServer);
    }

    NodeTls forNodeClient() {
        return following(CertificateSet::nodeClient);
    }

    private NodeTls following(Function<CertificateSet, SslContext> end) {
        return new NodeTls() {
            @Override
            public SslContext context() {
                return end.apply(current);
            }

            @Override
            public void noteSecured(Channel channel, SSLSession session) {
                sessions.put(channel, session);
                unchecked.add(channel);
                channel.closeFuture().addListener(_ -> sessions.remove(channel));
            }
        };
    }

    public SslContext forSqlServer() {
        return current.sqlServer();
    }

    /** Unlike the others, it follows later sets by itself. */
    public SSLContext forHttpsServer() {
        return new ForwardingSslContext(() -> current.httpsServer());
    }

    /** With these, PostgreSQL's JDBC driver trusts the gateway of this process alone, whatever the folder holds. */
    public Properties jdbcPropertiesForOwnGateway() {
        String pem = current.pems().certificate();
        Properties properties = new Properties();
        properties.setProperty("sslmode", "verify-ca");
        properties.setProperty("sslfactory", "org.postgresql.ssl.SingleCertValidatingFactory");
        properties.setProperty("sslfactoryarg", pem.substring(pem.indexOf("-----BEGIN")));
        return properties;
    }
}
