package io.minitable.lab.sim;

import static io.minitable.lab.sim.CommitScene.PLAIN;
import static io.minitable.lab.sim.CommitScene.put;
import static io.minitable.lab.sim.CommitScene.puts;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.client.CommitAttempt;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.CommitScene.Program;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Futures;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A single write that meets a commit's lock waits in its order, is applied once, and holds up no other key. */
class LockedKeysTest {
    private static final long LOCKED = 1;

    private final CommitScene scene = new CommitScene();
    private final World world = scene.world;
    private final Program app = scene.start("app", Duration.ofSeconds(20));
    private final Program rival = scene.start("rival");

    @Test
    void onlyTheLockedKeyWaits() {
        CommitAttempt lock = lock(LOCKED);
        List<CompletableFuture<WriteResult>> parked = new ArrayList<>();
        for (long value = 0; value < 40; value++) {
            parked.add(app.plain.put(List.of(LOCKED, value)));
            assertThat(world.await(app.plain.put(List.of(2L, value))).applied()).isTrue();
        }
        assertThat(parked).noneMatch(CompletableFuture::isDone);

        world.await(lock.commit(List.of()));

        assertThat(world.await(Futures.all(parked)).stream().map(WriteResult::commitTimestamp))
                .isSorted();
        assertThat(scene.values(PLAIN, LOCKED)).containsExactly(39L);
    }

    @Test
    void itFailsAfterItsTimeoutAndIsNeverApplied() {
        CommitAttempt lock = lock(LOCKED);
        scene.network.rememberRequests(100);
        CompletableFuture<WriteResult> write = app.plain.put(List.of(LOCKED, 5L));
        scene.runMillis(19_000);
        assertThat(write).isNotDone();

        scene.assertFails(write, SqlState.OVERLOADED);

        world.await(lock.abort());
        scene.runMillis(100);
        scene.network.repeatOldRequests();
        scene.runMillis(100);
        assertThat(scene.values(PLAIN, LOCKED)).containsExactly(0L);
    }

    /** If the first write's request left the window, the next request would tell the tablet that the second may go. */
    @Test
    void aLateRequestDoesNotOvertakeTheParkedWriteThatItFollows() {
        CommitAttempt lock = lock(LOCKED);
        CompletableFuture<WriteResult> first = app.plain.put(List.of(LOCKED, 1L));
        scene.holdUntil(1, packet -> packet.to().equals(app.name) && packet.message() instanceof WriteResponse);
        CompletableFuture<WriteResult> second = app.plain.put(List.of(LOCKED, 2L));
        scene.holdUntil(2, this::writesLockedKey);
        scene.network.release(packet -> packet.message() instanceof WriteResponse);
        scene.runMillis(20);
        world.await(app.plain.put(List.of(2L, 1L)));
        world.await(lock.abort());
        scene.runMillis(100);

        scene.network.release();

        assertThat(world.await(first).commitTimestamp())
                .isLessThan(world.await(second).commitTimestamp());
        assertThat(scene.values(PLAIN, LOCKED)).containsExactly(2L);
    }

    private boolean writesLockedKey(Packet packet) {
        return packet.message() instanceof WriteRequest request
                && Key.from(request.getMutations(0).getKey()).equals(Key.of(LOCKED));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aListInOrderWaitsAtItsLockedKey(boolean holds) {
        CommitAttempt lock = lock(LOCKED);
        Write conditional = holds ? put(app.plain, LOCKED, 5) : Write.checkAbsent(Key.of(LOCKED));
        List<CompletableFuture<WriteResult>> list = app.plain.writeUntilMiss(
                List.of(put(app.plain, 2, 5), conditional, put(app.plain, 3, 5), put(app.plain, 60, 5)));
        CompletableFuture<WriteResult> behind = app.plain.put(List.of(3L, 6L));
        for (long value = 0; value < 20; value++) {
            world.await(app.plain.put(List.of(4L, value)));
        }
        assertThat(list).map(CompletableFuture::isDone).containsExactly(true, false, false, false);

        world.await(lock.abort());

        List<WriteResult> results = world.await(Futures.all(list));
        assertThat(results).map(WriteResult::applied).containsExactly(true, holds, holds, holds);
        assertThat(results.stream().filter(WriteResult::applied).map(WriteResult::commitTimestamp))
                .isSorted();
        world.await(behind);
        assertThat(scene.values(PLAIN, 3)).containsExactly(6L);
    }

    /** Inserts and deletes take turns, so one that is out of order or applied twice makes a later one miss. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void writesKeepTheirOrderAmongLocksThatComeAndGoOnALossyNetwork(int keysInAList) {
        long[] keys = LongStream.range(100, 106).toArray();
        scene.network.setConditions(
                new VirtualNetwork.Conditions(Duration.ofMillis(2), 0.005, 0.1, 0.1, Duration.ofMillis(30)));
        Map<Long, Boolean> exists = new HashMap<>();
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        CommitAttempt lock = rival.client.beginCommit();
        for (int step = 0; step < 900; step++) {
            if (step % 15 == 0) {
                var _ = lock.abort();
                lock = rival.client.beginCommit();
                var _ = lock.stage(puts(rival.plain, -1, keys[world.random().nextInt(keys.length)]));
            }
            if (step == 400) {
                var _ = scene.cluster.control().splitTablet(PLAIN, Key.of(103L));
            }
            List<Write> list = new ArrayList<>();
            for (int i = world.random().nextInt(keysInAList); i >= 0; i--) {
                long key = keys[world.random().nextInt(keys.length)];
                list.add(
                        exists.merge(key, true, (was, _) -> !was)
                                ? Write.insert(Key.of(key), app.plain.schema().valueOf(List.of(key, 1L)))
                                : Write.delete(Key.of(key)));
            }
            results.addAll(list.size() == 1 ? app.plain.writeAll(list) : app.plain.writeInOrder(list));
            world.runFor(Duration.ofNanos(world.random().nextInt(8_000_000)));
        }
        world.await(lock.abort());

        assertThat(world.await(Futures.all(results))).allMatch(WriteResult::applied);
        exists.forEach(
                (key, expected) -> assertThat(scene.row(PLAIN, key).isPresent()).isEqualTo(expected));
    }

    /** The write waits for the rival, which waits for the commit, which would wait for the write. */
    @Test
    void aCommitBehindAParkedWriteGivesUpItsLocks() {
        CommitAttempt older = lock(LOCKED);
        CompletableFuture<WriteResult> write = app.plain.put(List.of(LOCKED, 5L));
        scene.runMillis(100);
        CommitAttempt younger = app.client.beginCommit();
        world.await(younger.stage(puts(app.plain, 6, 30)));
        CompletableFuture<?> olderResult = older.commit(puts(rival.plain, 7, 30));

        scene.assertFails(younger.commit(puts(app.plain, 6, LOCKED)), SqlState.SERIALIZATION_FAILURE);

        world.await(younger.next().commit(puts(app.plain, 6, LOCKED, 30)));
        assertThat(List.of(olderResult, write))
                .allSatisfy(done -> assertThat(done).isCompleted());
        assertThat(scene.values(PLAIN, LOCKED, 30)).containsOnly(6L);
    }

    private CommitAttempt lock(long key) {
        CommitAttempt attempt = rival.client.beginCommit();
        world.await(attempt.stage(puts(rival.plain, -1, key)));
        return attempt;
    }
}
