package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.Method;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    private final VirtualProcess caller = start("caller");
    private final VirtualProcess target = start("target");
    private final List<VirtualProcess> relays = List.of(start("r1"), start("r2"));

    private VirtualProcess start(String name) {
        network.allowRelays();
        return world.start(name, Settings.defaults());
    }

    @BeforeEach
    void serve() {
        caller.rpc().useRelays(List.of("r1", "r2"));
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

    private void introduceTarget() {
        relays.forEach(relay -> relay.rpc().relayTo(List.of("target")));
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
