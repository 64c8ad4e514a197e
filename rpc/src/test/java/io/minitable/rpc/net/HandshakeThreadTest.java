package io.minitable.rpc.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.junit.jupiter.api.Test;

class HandshakeThreadTest {
    private final Thread loopThread = Thread.currentThread();
    private final CompletableFuture<Thread> signer = new CompletableFuture<>();
    private final CompletableFuture<Boolean> turnEnded = new CompletableFuture<>();

    @Test
    void aHandshakeIsNotComputedOnTheLoop() throws Exception {
        SslContext tls = SslContextBuilder.forServer(new NoKeys()).build();
        EmbeddedChannel server = new EmbeddedChannel(Connection.pipeline(() -> tls, () -> new Connection() {
            @Override
            void onFrame(Frame frame) {}
        }));
        SSLEngine client = SSLContext.getDefault().createSSLEngine();
        client.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
        client.wrap(ByteBuffer.allocate(0), hello);

        server.writeInbound(Unpooled.wrappedBuffer(hello.flip()));
        turnEnded.complete(true);

        assertThat(signer.get(1, TimeUnit.MINUTES)).isNotEqualTo(loopThread);
    }

    private final class NoKeys extends X509ExtendedKeyManager {
        @Override
        public String chooseEngineServerAlias(String type, Principal[] issuers, SSLEngine engine) {
            signer.complete(Thread.currentThread());
            if (!Thread.currentThread().equals(loopThread)) {
                // An embedded channel is for one thread at a time.
                turnEnded.join();
            }
            return null;
        }

        @Override
        public String[] getClientAliases(String type, Principal[] issuers) {
            return null;
        }

        @Override
        public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
            return null;
        }

        @Override
        public String[] getServerAliases(String type, Principal[] issuers) {
            return null;
        }

        @Override
        public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
            return null;
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return null;
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return null;
        }
    }
}
