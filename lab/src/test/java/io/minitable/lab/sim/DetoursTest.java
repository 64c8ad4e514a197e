package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.RelayedCall;
import io.minitable.protocol.Roster;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.detour.Detours;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One caller, its target, and two nodes that could relay. */
class DetoursTest {
    private static final Method<NodeRef, NodeRef> ECHO = Method.live("echo", NodeRef.parser(), NodeRef.parser());
    private static final Method<NodeRef, Empty> NOTE = Method.bulk("note", NodeRef.parser(), Empty.parser());

    private final World world = new World(1);
    private final VirtualNetwork network = world.network();
    private final List<NodeRef> notes = new ArrayList<>();
    private final VirtualProcess bare = world.start("late", Settings.defaults());
    private final VirtualProcess caller = start("caller");
    private final VirtualProcess target = start("target");
    private final List<VirtualProcess> relays = List.of(start("r1"), start("r2"));

    private VirtualProcess start(String name) {
        network.allowRelays();
        return world.start(name, Settings.defaults());
    }

    @BeforeEach
    void serve() {
        caller.rpc()
                .nameNodes(Roster.newBuilder().addServers("r1").addServers("r2").build(), true);
        target.rpc().receive(NOTE, notes::add);
        target.rpc()
                .serve(
                        ECHO,
                        request -> request.getId() == 0
                                ? CompletableFuture.failedFuture(new NotLeaderException("elsewhere"))
                                : CompletableFuture.completedFuture(request));
    }

    @ParameterizedTest
    @CsvSource({"caller, target", "target, caller"})
    void answersAndErrorsComeRoundACutAndTheCallsInFlightEnd(String from, String to) {
        introduceTarget();
        network.cutOneWay(from, to);
        CompletableFuture<NodeRef> stuck = caller.rpc().call("target", ECHO, caller.self(), Duration.ofHours(1));

        assertThat(failureOf(stuck))
                .isInstanceOfSatisfying(
                        NoAnswerException.class,
                        none -> assertThat(none.mayHaveArrived()).isTrue());
        assertThat(world.await(echo(caller.self()))).isEqualTo(caller.self());
        assertThat(failureOf(echo(NodeRef.getDefaultInstance())))
                .isInstanceOfSatisfying(
                        NotLeaderException.class,
                        redirect -> assertThat(redirect.leaderAddress()).isEqualTo("elsewhere"));
    }

    @Test
    void messagesWithoutAnswersFindTheirWayToo() {
        introduceTarget();
        network.cutOneWay("caller", "target");
        caller.every(Duration.ofMillis(100), () -> caller.rpc().send("target", NOTE, caller.self()));

        assertThat(world.runUntil(() -> !notes.isEmpty(), Duration.ofSeconds(5)))
                .isTrue();
    }

    @Test
    void aLinkThatComesAndGoesIsLeftAloneUntilItStays() {
        introduceTarget();
        keepCalling();
        for (int round = 0; round < 10; round++) {
            network.cut("caller", "target");
            world.runFor(Duration.ofSeconds(3));
            network.heal();
            world.runFor(Duration.ofSeconds(5));
        }
        assertThat(changes()).isEqualTo(1);

        world.runFor(Duration.ofSeconds(15));
        assertThat(caller.rpc().detours()).isEmpty();
    }

    @Test
    void aRelayThatStopsIsReplaced() {
        introduceTarget();
        keepCalling();
        network.cut("caller", "target");
        world.runFor(Duration.ofSeconds(3));
        int first = caller.rpc().detours().containsValue("r1") ? 0 : 1;

        relays.get(first).pause();
        world.runFor(Duration.ofSeconds(3));

        assertThat(caller.rpc().detours())
                .isEqualTo(Map.of("target", relays.get(1 - first).self().getAddress()));
    }

    @Test
    void aPeerThatRunsOnlyBetweenLongStallsGetsNoDetour() {
        introduceTarget();
        caller.every(Duration.ofMillis(100), () -> caller.rpc().send("target", NOTE, caller.self()));
        for (int millis = 100; millis < 3_000; millis += 100) {
            target.pause();
            world.runFor(Duration.ofMillis(millis));
            target.resume();
            world.runFor(Duration.ofNanos(100_000));
        }
        assertThat(changes()).isZero();
    }

    @Test
    void aNodeRelaysNothingToAnAddressThatItDoesNotKnow() {
        keepCalling();
        network.cut("caller", "target");
        List<String> senders = new ArrayList<>();
        network.observe(packet -> senders.add(packet.to().equals("target") ? packet.from() : "caller"));
        world.runFor(Duration.ofSeconds(10));

        assertThat(senders).containsOnly("caller");
    }

    @Test
    void aChannelDoesNotWaitForAControllerThatItsProcessHasFoundSilent() {
        relays.getFirst().rpc().serve(ECHO, CompletableFuture::completedFuture);
        keepCalling();
        target.pause();
        world.runFor(Duration.ofSeconds(3));

        CompletableFuture<NodeRef> answer = new ControllerChannel(caller, caller.rpc(), List.of("target", "r1"))
                .call(ECHO, caller.self(), Duration.ofSeconds(10));
        world.runFor(Duration.ofMillis(100));

        assertThat(answer).isCompleted();
    }

    @Test
    void aPeerThatReturnsToOthersAMomentSoonerGetsNoDetour() {
        introduceTarget();
        keepCalling();
        for (int tenths = 50; tenths < 80; tenths++) {
            network.isolate("target");
            world.runFor(Duration.ofMillis(100L * tenths));
            network.heal();
            network.cut("caller", "target");
            world.runFor(Duration.ofMillis(450));
            network.heal();
            world.runFor(Duration.ofSeconds(2));
        }
        assertThat(changes()).isZero();
    }

    @Test
    void aControllerRelaysOnlyToItsLike() {
        Roster roster = Roster.newBuilder().addServers("target").build();
        for (VirtualProcess relay : relays) {
            relay.rpc().nameNodes(roster, false);
            world.await(relay.rpc().call("target", ECHO, relay.self(), Duration.ofSeconds(1)));
        }
        keepCalling();
        network.cut("caller", "target");
        world.runFor(Duration.ofSeconds(10));
        assertThat(changes()).isZero();

        relays.forEach(relay -> relay.rpc()
                .nameNodes(Roster.newBuilder().addControllers("target").build(), false));
        world.runFor(Duration.ofSeconds(5));
        assertThat(caller.rpc().detours()).containsKey("target");
    }

    @Test
    void aLinkThatBringsOtherAnswersIsNotCutHoweverLongThePingsWait() {
        introduceTarget();
        network.hold(packet -> packet.from().equals("target") && packet.to().equals("caller"));
        caller.every(
                Duration.ofMillis(100), () -> caller.rpc().call("target", ECHO, caller.self(), Duration.ofMinutes(1)));
        for (int round = 0; round < 20; round++) {
            world.runFor(Duration.ofMillis(900));
            network.release(packet -> packet.method().equals(ECHO));
        }
        assertThat(changes()).isZero();
    }

    @Test
    void aProcessWhoseThreadIsLateWaitsLongerButStillGetsRoundACut() {
        introduceTarget();
        Rpc late = withLateThread(bare, Duration.ofMillis(1_500));
        late.nameNeighbours("target", List.of("r1"));
        caller.every(Duration.ofMillis(100), () -> late.send("target", NOTE, caller.self()));
        world.runFor(Duration.ofSeconds(30));
        assertThat(late.detours()).isEmpty();

        network.cut("late", "target");
        assertThat(world.runUntil(() -> late.detours().containsKey("target"), Duration.ofSeconds(30)))
                .isTrue();
    }

    @Test
    void aLostZoneCostsTheRelaysFewPingsAndHoldsUpNoDetour() {
        introduceTarget();
        for (int number = 0; number < 300; number++) {
            String lost = "lost-" + number;
            List.of("caller", "r1", "r2").forEach(name -> network.cut(name, lost));
            relays.forEach(relay -> relay.rpc().nameControllers(List.of(lost)));
            caller.every(Duration.ofMillis(100), () -> caller.rpc().send(lost, NOTE, caller.self()));
        }
        List<String> pinged = new ArrayList<>();
        network.observe(packet -> {
            if (packet.from().equals("caller") && packet.message() instanceof RelayedCall call) {
                pinged.add(call.getTarget());
            }
        });
        world.runFor(Duration.ofSeconds(10));
        assertThat(pinged).hasSizeBetween(1, 300);

        keepCalling();
        network.cut("caller", "target");
        assertThat(world.runUntil(() -> caller.rpc().detours().containsKey("target"), Duration.ofSeconds(3)))
                .isTrue();
    }

    /** The calls of a process whose connection to the target is served by a thread that is so late to send, and again to read. */
    private Rpc withLateThread(VirtualProcess process, Duration lateness) {
        Rpc direct = new Rpc() {
            @Override
            public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                    String address, Method<Q, R> method, Q request, Duration timeout) {
                CompletableFuture<R> answer = process.rpc().call(address, method, request, timeout);
                return !address.equals("target")
                        ? answer
                        : timeout.compareTo(lateness) > 0
                                ? process.after(lateness.multipliedBy(2)).thenCompose(_ -> answer)
                                : process.after(lateness.plus(timeout))
                                        .thenCompose(_ -> CompletableFuture.failedFuture(
                                                new NoAnswerException(address, "timed out", true)));
            }

            @Override
            public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {
                process.rpc().send(address, method, message);
            }

            @Override
            public <Q extends MessageLite, R extends MessageLite> void serve(
                    Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
                process.rpc().serve(method, handler);
            }
        };
        return new Detours(process.self().getAddress(), process, direct, _ -> {}, world.random(), process.meters())
                .rpcOn(process, direct);
    }

    private void introduceTarget() {
        relays.forEach(relay ->
                relay.rpc().nameNodes(Roster.newBuilder().addServers("target").build(), true));
    }

    private void keepCalling() {
        caller.every(Duration.ofMillis(100), () -> echo(caller.self()).exceptionally(_ -> caller.self()));
    }

    private CompletableFuture<NodeRef> echo(NodeRef request) {
        return caller.rpc().call("target", ECHO, request, Duration.ofSeconds(1));
    }

    private MinitableException failureOf(CompletableFuture<?> call) {
        return world.await(call.handle((_, failure) -> MinitableException.from(failure)));
    }

    private double changes() {
        return caller.meters().counter("minitable.rpc.detour.changes").count();
    }
}
