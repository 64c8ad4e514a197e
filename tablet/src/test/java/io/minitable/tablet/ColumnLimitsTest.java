package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.delete;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Micros;
import io.minitable.core.ValueRange;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What tablet servers report of a column's extremes holds at every timestamp for which they say that it does. */
class ColumnLimitsTest extends OnTails {
    ColumnLimitsTest() {
        super(Map.of());
    }

    @Test
    void anAppendedTimeIsInTheNextReplyWithoutAScan() {
        assertThat(limits(awaitReply(0, _ -> true))).isEqualTo(ValueRange.EMPTY);
        long version = ask(cluster.leader(0), AT, 0).getVersion();
        for (long second = 1; second < 20; second++) {
            long timestamp = write(put(second, second));
            TailsReply reply = ask(cluster.leader(0), AT, timestamp);
            assertThat(limits(reply)).isEqualTo(seconds(1, second));
            assertThat(timestamp).isBetween(reply.getSince(), reply.getThrough());
            assertThat(reply.getVersion()).isEqualTo(version);
        }
    }

    @Test
    void deletedExtremesLeaveTheLimitsButNotThoseOfAnEarlierWatermark() {
        long before = cluster.write(List.of(put(1, -500), put(2, 5), put(3, 7), put(4, 900)))
                .getLast();
        awaitReply(before, _ -> true);
        long after = cluster.write(List.of(delete(1), put(4, 6))).getLast();

        awaitReply(after, reply -> limits(reply).equals(seconds(5, 7)));
        TailsReply earlier = ask(cluster.leader(0), AT, before);
        assertThat(earlier.getSince()).isLessThanOrEqualTo(before);
        assertThat(limits(earlier)).isEqualTo(seconds(-500, 900));

        cluster.world.runFor(Duration.ofMinutes(1));
        assertThat(ask(cluster.leader(0), AT, before).getSince()).isGreaterThan(before);
    }

    @Test
    void bothHalvesOfASplitAreReportedAtOnceAndCountNoRowTwice() {
        cluster.write(List.of(put(1, 10), put(8, 20)));
        awaitReply(0, _ -> true);
        Server server = cluster.leader(0);
        cluster.split(5, 2);
        cluster.lead(5, server);
        long timestamp = write(put(9, 30));

        TailsReply reply = ask(server, AMOUNT, 0);
        assertThat(reply.getRangesList()).hasSize(2);
        assertThat(reply.getSince()).isLessThan(timestamp);
        assertThat(reply.getRowsList()).map(TailRow::getSize).containsExactlyInAnyOrder(10.0, 20.0, 30.0);
    }

    @Test
    void underChurnAndNewLeadersEachReplyHoldsAtAllItsTimestamps() {
        var random = new SplittableRandom(1);
        Map<Long, Long> rows = new HashMap<>();
        var history = new TreeMap<Long, List<Long>>(Map.of(0L, List.of()));
        int checked = 0;
        for (int step = 1; step <= 300; step++) {
            long key = random.nextLong(20);
            long number = random.nextLong(1, 1_000) * (random.nextBoolean() ? 1 : -1);
            boolean isDeleted = rows.containsKey(key) && random.nextInt(3) == 0;
            rows.compute(key, (_, _) -> isDeleted ? null : number);
            history.put(write(isDeleted ? delete(key) : put(key, number)), List.copyOf(rows.values()));
            cluster.world.runFor(Duration.ofMillis(random.nextLong(400)));
            if (step % 70 == 0) {
                cluster.lead(0, cluster.follower(0));
            }
            long since = history.lastKey() - random.nextLong(3_000_000);
            TailsReply ends = ask(cluster.leader(0), AT, since);
            for (long timestamp : timestamps(history, ends)) {
                ValueRange limits = limits(ends);
                assertThat(history.get(timestamp))
                        .allMatch(value ->
                                limits.with(Instant.ofEpochSecond(value)).equals(limits));
                checked++;
            }
            TailsReply tail = ask(cluster.leader(0), AMOUNT, since);
            for (long timestamp : timestamps(history, tail)) {
                assertThat(sizesAt(timestamp, tail))
                        .containsExactlyInAnyOrderElementsOf(
                                history.get(timestamp).stream().map(Math::abs).toList());
                checked++;
            }
        }
        assertThat(checked).isGreaterThan(3_000);
    }

    @Test
    void aTailStaysBelowAHeldCommitAndHasALargeOneBeforeItIsDrained() {
        long last = 20_000;
        long before = write(put(last, 1_000_000));
        awaitReply(before, _ -> true);
        var commit = new CommitRequests(1, 0, before + Micros.PER_SECOND);
        for (long first = 0; first < last; first += 2_000) {
            cluster.write(commit.stage(LongStream.range(first, first + 2_000)
                    .mapToObj(key -> put(key, 1))
                    .toList()));
        }
        cluster.write(commit.stage(put(last, 2_000_000)));
        long timestamp = step(commit.hold()).getHeldAt();
        write(put(-1, 1));
        assertThat(ask(cluster.leader(0), AMOUNT, before).getThrough()).isLessThan(timestamp);

        Server leader = cluster.leader(0);
        step(commit.decide(timestamp));
        // Without them the drain cannot go on.
        cluster.servers.stream().filter(server -> !server.equals(leader)).forEach(server -> server.process.freeze());
        cluster.world.runFor(Duration.ofMillis(100));

        TailsReply reply = ask(leader, AMOUNT, before);
        assertThat(leader.rowsAround(0)).hasSizeLessThan((int) last);
        assertThat(reply.getThrough()).isGreaterThanOrEqualTo(timestamp);
        assertThat(sizesAt(timestamp - 1, reply)).containsExactly(1_000_000L);
        assertThat(sizesAt(timestamp, reply)).contains(2_000_000L).doesNotContain(1_000_000L);

        cluster.servers.stream().filter(server -> !server.equals(leader)).forEach(server -> server.process.thaw());
        cluster.until(() ->
                leader.holds(0, tablet -> tablet.view().get(Requests.key(last)).commitTimestamp() == timestamp));
        assertThat(sizesAt(timestamp, ask(leader, AMOUNT, before))).containsOnlyOnce(2_000_000L);
    }

    private CommitState step(CommitStep step) {
        CommitRequest request = CommitRequest.newBuilder()
                .setTableId(TABLE)
                .setTabletId(Requests.TABLET)
                .setKey(Requests.key(0).toByteString())
                .setStep(step)
                .build();
        return cluster.call(cluster.leader(0), TabletMethods.COMMIT, request).getState();
    }

    @Test
    void aRemovedOutlierOutlastsHeavyChurn() {
        long before = write(put(0, 1_000_000));
        awaitReply(before, _ -> true);
        write(delete(0));
        for (int round = 0; round < 20; round++) {
            cluster.write(
                    LongStream.range(1, 1_000).mapToObj(key -> put(key, 1)).toList());
        }
        TailsReply reply = ask(cluster.leader(0), AMOUNT, before);
        assertThat(reply.getSince()).isLessThanOrEqualTo(before);
        assertThat(sizesAt(before, reply)).containsExactly(1_000_000L);
        assertThat(reply.getRowsCount()).isLessThan(6_000);
    }
}
