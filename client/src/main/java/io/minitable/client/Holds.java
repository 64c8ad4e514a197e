package io.minitable.client;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.CommitState;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The tablets' answers to the hold of one commit. A tablet may answer twice, and before and after it splits, so an answer counts only
 * unless another has all its keys. For example, [a, c) is held and splits, and then [b, c) answers too: the first counts. On the loop only.
 */
final class Holds {
    private final Loop loop;
    private final long sentNanos;
    private final Map<Long, KeyRangeMap<CommitState>> counted = new HashMap<>();
    private boolean isSound = true;
    private long highest;
    private long latestTime;

    /** The most by which the cluster's time, as a tablet showed it, was ahead of this machine's when the answer came. */
    private long offsetMicros = Long.MIN_VALUE;

    Holds(Loop loop) {
        this.loop = loop;
        this.sentNanos = loop.nanoTime();
    }

    void add(long tableId, CommitState state) {
        noteTime(state);
        latestTime = Math.max(latestTime, state.getTime());
        highest = Math.max(highest, state.getHeldAt());
        isSound &= state.getHeldAt() != 0 || state.getStagedKeys() == 0;
        KeyRange keys = Messages.range(state.getKeys());
        KeyRangeMap<CommitState> ofTable = counted.computeIfAbsent(tableId, _ -> new KeyRangeMap<>());
        List<KeyRangeMap.Part<CommitState>> others = ofTable.overlapping(keys);
        if (others.stream().allMatch(other -> keys.encloses(other.range()))) {
            ofTable.put(keys, state);
        } else {
            isSound &= others.getFirst().range().encloses(keys);
        }
    }

    void noteTime(CommitState state) {
        offsetMicros = Math.max(offsetMicros, state.getTime() - state.getAheadMicros() - elapsedNanos() / 1_000);
    }

    /** Throws unless just the keys that were staged are held. */
    void requireAll(Tally staged) {
        Tally held = Tally.NONE;
        for (KeyRangeMap<CommitState> ofTable : counted.values()) {
            for (KeyRangeMap.Part<CommitState> part : ofTable.parts()) {
                CommitState state = part.value();
                held = held.plus(state.getStagedKeys(), state.getStagedHashSum(), state.getPartMadeAt());
            }
        }
        if (!isSound || !held.equals(staged)) {
            throw RestartCommitException.lostRows();
        }
    }

    /** The lowest timestamp that the commit can have. */
    long highest() {
        return highest;
    }

    /** The highest time that a tablet had when it answered. */
    long latestTime() {
        return latestTime;
    }

    long sentNanos() {
        return sentNanos;
    }

    long elapsedNanos() {
        return loop.nanoTime() - sentNanos;
    }

    /** Completes once the timestamp has come, to judge by the tablets' answers. */
    CompletableFuture<Void> reaching(long timestamp) {
        long nanos = offsetMicros == Long.MIN_VALUE ? 0 : 1_000 * (timestamp - offsetMicros) - elapsedNanos();
        return nanos > 0 ? loop.after(Duration.ofNanos(nanos)) : Futures.done();
    }
}
