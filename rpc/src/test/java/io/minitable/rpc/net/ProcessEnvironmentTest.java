package io.minitable.rpc.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.BuildDescription;
import io.minitable.protocol.Empty;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.NotLeaderException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProcessEnvironmentTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Method<KeySpan, KeySpan> ECHO = Method.live("test.echo", KeySpan.parser(), KeySpan.parser());
    private static final Method<KeySpan, Empty> TELL = Method.live("test.tell", KeySpan.parser(), Empty.parser());

    private final List<Throwable> halts = new CopyOnWriteArrayList<>();
    private final ProcessEnvironment caller = newProcess();
    private ProcessEnvironment server = newProcess();
    private String address;

    private ProcessEnvironment newProcess() {
        return ProcessEnvironment.start(
                NodeRef.getDefaultInstance(),
                Settings.defaults(),
                new SimpleMeterRegistry(),
                (_, cause) -> halts.add(cause));
    }

    private static ServerSocket freePort() throws IOException {
        return new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
    }

    @BeforeEach
    void listen() throws IOException {
        try (ServerSocket free = freePort()) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        server.listen(Address.parse(address).resolve());
    }

    @AfterEach
    void close() {
        caller.close();
        server.close();
        assertThat(halts).isEmpty();
    }

    private static KeySpan ofSize(int bytes) {
        return KeySpan.newBuilder()
                .setStart(ByteString.copyFrom(new byte[bytes]))
                .build();
    }

    private KeySpan echo(KeySpan message, Duration timeout) {
        return Futures.await(caller.rpc().call(address, ECHO, message, timeout));
    }

    private void assertNoAnswer(Duration timeout, boolean mayHaveArrived) {
        assertThatThrownBy(() -> echo(ofSize(1), timeout))
                .isInstanceOfSatisfying(
                        NoAnswerException.class,
                        error -> assertThat(error.mayHaveArrived()).isEqualTo(mayHaveArrived));
    }

    @Test
    void eachCallGetsItsOwnAnswerWhateverItsSize() {
        server.withNewLoop("other").rpc().serve(ECHO, CompletableFuture::completedFuture);
        List<KeySpan> messages = IntStream.of(0, 1, 16_380, 5, 3_000_000, 70_000, 2)
                .mapToObj(ProcessEnvironmentTest::ofSize)
                .toList();

        var answers = messages.stream().map(message -> caller.rpc().call(address, ECHO, message, PATIENCE));

        assertThat(Futures.await(Futures.all(answers.toList()))).isEqualTo(messages);
    }

    @Test
    void peersThatAreSpreadOverThreadsKeepOneConnectionEach() throws IOException {
        server.rpc().serve(ECHO, CompletableFuture::completedFuture);
        List<String> peers = new ArrayList<>();
        while (peers.size() < Dialers.PEERS_ON_FIRST + 8) {
            listen();
            peers.add(address);
        }

        for (int round = 0; round < 2; round++) {
            var answers = peers.stream().map(peer -> caller.rpc().call(peer, ECHO, ofSize(1), PATIENCE));
            assertThat(Futures.await(Futures.all(answers.toList()))).containsOnly(ofSize(1));
        }
        assertThat(caller.meters().get("minitable.rpc.connections").gauge().value())
                .isEqualTo(peers.size());
    }

    @Test
    void oneWayMessagesArriveInOrder() {
        List<Integer> sizes = new CopyOnWriteArrayList<>();
        server.rpc().receive(TELL, message -> sizes.add(message.getStart().size()));

        IntStream.range(0, 500).forEach(size -> caller.rpc().send(address, TELL, ofSize(size)));

        await().atMost(PATIENCE).until(() -> sizes.size() == 500);
        assertThat(sizes).isSorted();
    }

    @Test
    void errorsKeepTheirStateHintAndKind() {
        server.rpc().serve(ECHO, message -> {
            throw message.getStart().isEmpty()
                    ? new NotLeaderException("there:1")
                    : SqlState.DISK_FULL.error("full", "Free some.");
        });

        assertThatThrownBy(() -> echo(ofSize(0), PATIENCE))
                .isInstanceOfSatisfying(
                        NotLeaderException.class,
                        error -> assertThat(error.leaderAddress()).isEqualTo("there:1"));
        assertThatThrownBy(() -> echo(ofSize(1), PATIENCE)).isInstanceOfSatisfying(MinitableException.class, error -> {
            assertThat(error.state()).isEqualTo(SqlState.DISK_FULL);
            assertThat(error.hint()).isEqualTo("Free some.");
        });
    }

    @Test
    void aCallerKnowsWhenARequestCannotHaveBeenSeen() {
        assertNoAnswer(PATIENCE, false);
        server.rpc().serve(ECHO, _ -> new CompletableFuture<>());
        assertNoAnswer(Duration.ofMillis(20), true);
    }

    @Test
    void aPeerThatRestartsIsFoundAgain() {
        server.rpc().serve(ECHO, CompletableFuture::completedFuture);
        echo(ofSize(1), PATIENCE);
        server.close();
        server = newProcess();
        server.rpc().serve(ECHO, CompletableFuture::completedFuture);
        server.listen(Address.parse(address).resolve());

        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> echo(ofSize(3), PATIENCE).equals(ofSize(3)));
    }

    @Test
    void aSilentPeerIsGivenUpLongBeforeTheCallsTimeout() throws IOException {
        try (ServerSocket silent = freePort()) {
            address = "127.0.0.1:" + silent.getLocalPort();

            assertThatThrownBy(() -> echo(ofSize(1), Duration.ofMinutes(5))).hasMessageContaining("silent");
        }
    }

    @Test
    void aPeerOfAnotherProtocolVersionIsToldThisOneAndHungUpOn() throws IOException {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), Address.parse(address).port())) {
            socket.getOutputStream().write(new byte[] {0, 0, 0, 14, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1});

            assertThat(socket.getInputStream().readAllBytes())
                    .hasSize(18)
                    .startsWith(0, 0, 0, 14, Frame.VERSION, Frame.PING);
        }
    }

    @Test
    void aCallerIsToldOfAPeerThatNoLongerListens() {
        List<String> refused = new CopyOnWriteArrayList<>();
        var told = new CompletableFuture<String>();
        caller.rpc().onRefusal(refused::add);
        caller.rpc().onRefusal(told::complete);
        server.rpc().serve(ECHO, CompletableFuture::completedFuture);
        Futures.await(caller.rpc().call(address, ECHO, ofSize(1), PATIENCE));
        assertThat(refused).isEmpty();

        server.close();
        server = newProcess();
        caller.loop().every(Duration.ofMillis(10), () -> caller.rpc().send(address, TELL, ofSize(1)));

        assertThat(told).succeedsWithin(PATIENCE).isEqualTo(address);
    }

    @Test
    void aCallerRefusesAPeerWithWhichItSharesNoClusterVersion() throws IOException {
        ByteBuf hello = Unpooled.buffer(100);
        Frame.write(
                hello,
                Frame.HELLO,
                0,
                0,
                BuildDescription.newBuilder()
                        .setVersion("9.1.0")
                        .setOldestClusterVersion(9_000)
                        .build());
        try (ServerSocket newer = freePort()) {
            var answer = caller.rpc().call("127.0.0.1:" + newer.getLocalPort(), ECHO, ofSize(1), PATIENCE);
            try (Socket socket = newer.accept()) {
                socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
                assertThatThrownBy(() -> Futures.await(answer))
                        .hasMessageContaining("it is Minitable 9.1.0, for cluster versions 9.0 to 9.1");
            }
        }
    }

    @Test
    void anUnknownFieldFailsItsCallUnlessItIsInAnAnswerToAClient() {
        KeySpan later = KeySpan.newBuilder()
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().mergeVarintField(900, 1).build())
                .build();
        Method<KeySpan, KeySpan> method = Method.live("test.later", KeySpan.parser(), KeySpan.parser());
        List<KeySpan> handled = new CopyOnWriteArrayList<>();
        server.rpc().serve(method, request -> {
            handled.add(request);
            return CompletableFuture.completedFuture(later);
        });

        assertThatThrownBy(() -> Futures.await(caller.rpc().call(address, method.forClients(), later, PATIENCE)))
                .hasMessageContaining("field 900 of KeySpan");
        assertThat(handled).isEmpty();
        assertThatThrownBy(() -> Futures.await(caller.rpc().call(address, method, ofSize(1), PATIENCE)))
                .hasMessageContaining("field 900 of KeySpan");
        assertThat(Futures.await(caller.rpc().call(address, method.forClients(), ofSize(1), PATIENCE)))
                .isEqualTo(later);
    }

    @Test
    void aCallerNamesTheVersionOfAPeerThatRefusesIt() throws IOException {
        try (ServerSocket newer = freePort()) {
            var answer = caller.rpc().call("127.0.0.1:" + newer.getLocalPort(), ECHO, ofSize(1), PATIENCE);
            try (Socket socket = newer.accept()) {
                socket.getOutputStream().write(new byte[] {0, 0, 0, 14, 99, 6, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0});
                assertThatThrownBy(() -> Futures.await(answer)).hasMessageContaining("speaks protocol version 99");
            }
        }
    }
}
