package io.minitable.rpc.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.NoSuchAlgorithmException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * One reading of a folder of {@link Credentials}, with a TLS context for each kind of connection.
 *
 * @param sqlServer for SQL clients, which prove who they are with a password
 * @param httpsServer the same for browsers, on the JDK's HTTP server
 */
record CertificateSet(
        Pems pems,
        Instant expiry,
        X509TrustManager trust,
        SslContext nodeServer,
        SslContext nodeClient,
        SslContext sqlServer,
        SSLContext httpsServer) {
    private static final String NODE_TLS = "TLSv1.3";

    /** The text of the three files. All contexts are made from it, so they agree though a file changes meanwhile. */
    record Pems(String authority, String certificate, String key) {
        static Pems read(Path directory) throws IOException {
            return new Pems(
                    Files.readString(directory.resolve(Credentials.AUTHORITY_FILE), ISO_8859_1),
                    Files.readString(directory.resolve(Credentials.CERTIFICATE_FILE), ISO_8859_1),
                    Files.readString(directory.resolve(Credentials.KEY_FILE), ISO_8859_1));
        }

        @Override
        public String toString() {
            return "certificates and a private key";
        }
    }

    static CertificateSet of(Pems pems) throws SSLException, CertificateException {
        var sqlProtocol = new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                Credentials.SQL_PROTOCOL);
        return new CertificateSet(
                pems,
                expiryOf(pems),
                trustIn(pems),
                server(pems)
                        .trustManager(stream(pems.authority))
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(NODE_TLS)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(stream(pems.certificate), stream(pems.key))
                        .trustManager(stream(pems.authority))
                        .endpointIdentificationAlgorithm(null)
                        .protocols(NODE_TLS)
                        .build(),
                server(pems).applicationProtocolConfig(sqlProtocol).build(),
                ((JdkSslContext) server(pems).sslProvider(SslProvider.JDK).build()).context());
    }

    private static X509TrustManager trustIn(Pems pems) throws CertificateException {
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate authority :
                    CertificateFactory.getInstance("X.509").generateCertificates(stream(pems.authority))) {
                authorities.setCertificateEntry(Integer.toString(authorities.size()), authority);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(authorities);
            return (X509TrustManager) factory.getTrustManagers()[0];
        } catch (IOException | KeyStoreException | NoSuchAlgorithmException failure) {
            throw new CertificateException(failure);
        }
    }

    /** Whether the peer of an open connection could connect under this set too. */
    boolean admitsPeerOf(SSLSession session) {
        try {
            Certificate[] chain = session.getPeerCertificates();
            trust.checkClientTrusted(
                    Arrays.copyOf(chain, chain.length, X509Certificate[].class),
                    chain[0].getPublicKey().getAlgorithm());
            return true;
        } catch (SSLException | CertificateException refusal) {
            return false;
        }
    }

    /** Clients refuse a certificate once its authority's has expired. */
    private static Instant expiryOf(Pems pems) throws CertificateException {
        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        var own = (X509Certificate) factory.generateCertificate(stream(pems.certificate));
        return factory.generateCertificates(stream(pems.authority)).stream()
                .map(X509Certificate.class::cast)
                .filter(authority -> authority.getSubjectX500Principal().equals(own.getIssuerX500Principal()))
                .map(authority -> authority.getNotAfter().toInstant())
                .reduce(own.getNotAfter().toInstant(), BinaryOperator.minBy(Comparator.naturalOrder()));
    }

    /**
     * Fails unless two nodes with this set could connect. A handshake in memory finds all that a real one would: the key of another
     * certificate, an authority that did not sign it, or a date outside its life.
     */
    void requireHandshake() throws SSLException {
        EmbeddedChannel server = new EmbeddedChannel();
        EmbeddedChannel client = new EmbeddedChannel();
        SslHandler accepting = nodeServer.newHandler(server.alloc());
        try {
            server.pipeline().addLast(accepting);
            client.pipeline().addLast(nodeClient.newHandler(client.alloc()));
            deliver(client, server);
            deliver(server, client);
            deliver(client, server);
            if (!accepting.handshakeFuture().isSuccess()) {
                throw new SSLException("the handshake did not end");
            }
        } catch (DecoderException refusal) {
            throw new SSLException(
                    "node.key is not the key of node.crt, or node.crt is not valid under ca.crt ("
                            + refusal.getMessage() + ")",
                    refusal);
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }

    private static SslContextBuilder server(Pems pems) {
        return SslContextBuilder.forServer(stream(pems.certificate), stream(pems.key));
    }

    private static InputStream stream(String pem) {
        return new ByteArrayInputStream(pem.getBytes(ISO_8859_1));
    }
}
