package io.minitable.replication;

import static io.minitable.replication.Packets.acknowledging;
import static io.minitable.replication.Packets.appending;
import static io.minitable.replication.Packets.promoting;
import static io.minitable.replication.Packets.reportsOf;
import static io.minitable.replication.Packets.sentTo;
import static io.minitable.replication.TestGroups.GROUP;

import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One seeded move, in which a disk goes back to its copy from the instant of the promotion. Messages of random kinds are
 * held across the restart and the catch-up, and some arrive much later. Then the leader is lost for a while.
 */
final class ForgetfulMove {
    private final TestGroups groups;
    private final World world;
    private final VirtualNetwork network;
    private final RandomGenerator random;

    ForgetfulMove(long seed) {
        groups = new TestGroups(seed, 4);
        world = groups.world;
        network = world.network();
        random = world.random();
    }

    void run() {
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        TestNode spare = groups.nodes.get(3);
        List<TestNode> wanted = List.of(leader, groups.followers(GROUP).getFirst(), spare);
        network.hold(promoting().and(sentTo(spare).negate()));
        leader.group(GROUP).setVoters(TestGroups.refs(wanted));
        var _ = world.runUntil(() -> network.heldCount() > 0, TestGroups.PATIENCE);
        TestNode forgetful = random.nextInt(4) == 0 ? groups.nodes.get(random.nextInt(3)) : spare;
        TestNode.Backup backup = forgetful.backUp();
        for (int write = random.nextInt(8, 30); write > 0; write--) {
            var _ = groups.propose(leader, GROUP);
        }
        long lastIndex = leader.group(GROUP).status().lastIndex();
        Predicate<Packet> lastWrite = appending(entry -> entry.getIndex() == lastIndex);
        Predicate<Packet> leadersReports = reportsOf(leader);

        holdMostOf(50, promoting().and(sentTo(spare).negate()), acknowledging(lastIndex));
        forgetful.restore(backup);
        holdMostOf(100, promoting(), lastWrite, leadersReports);
        for (int step = random.nextInt(1, 4); step > 0; step--) {
            if (random.nextInt(4) == 0) {
                forgetful.kill();
                forgetful.start();
            }
            holdMostOf(random.nextBoolean() ? 300 : 4000, lastWrite, leadersReports);
        }
        network.release(sentTo(leader));
        holdMostOf(50, lastWrite, leadersReports);

        leader.crash();
        network.release(sentTo(groups.nodes.get(random.nextInt(4))).and(_ -> random.nextInt(8) == 0));
        holdMostOf(5000, leadersReports);
        network.release();
        leader.start();
        groups.move(GROUP, wanted);
        groups.write(GROUP, 30);
        groups.awaitSettled(GROUP);
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private void holdMostOf(int maxMillis, Predicate<Packet>... kinds) {
        network.hold(Stream.of(kinds).filter(_ -> random.nextInt(8) > 0).reduce(_ -> false, Predicate::or));
        world.runFor(Duration.ofMillis(random.nextInt(maxMillis)));
    }
}
