package io.minitable.lab.sim.history;

import io.minitable.core.Key;
import io.minitable.protocol.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** All that the clients of one run have seen. */
public final class History {
    private static final int RECENT = 300;

    private final LongSupplier nowNanos;
    private final Map<Long, NavigableMap<Key, KeyHistory>> tables = new TreeMap<>();
    private final Map<Long, List<WatermarkRead>> watermarks = new TreeMap<>();
    private final List<SampleRead> sampleReads = new ArrayList<>();
    private final List<Attempt> acknowledged = new ArrayList<>();
    private final List<SampleRead> snapshotReads = new ArrayList<>();
    private final List<Supplier<List<Attempt>>> commits = new ArrayList<>();
    private final ConservedSums sums = new ConservedSums();
    private final Replay replay = new Replay();
    private final Map<String, Double> counts = new TreeMap<>();
    private long attempts;
    private long writers;
    private long clearedWrites;
    private long clearedSampleReads;

    public History(LongSupplier nowNanos) {
        this.nowNanos = nowNanos;
    }

    public long nowNanos() {
        return nowNanos.getAsLong();
    }

    public Interval since(long invokedNanos) {
        return new Interval(invokedNanos, nowNanos());
    }

    public KeyHistory key(long tableId, Key key) {
        return table(tableId).computeIfAbsent(key, _ -> new KeyHistory("key " + key + " of table " + tableId));
    }

    public ConservedSums sums() {
        return sums;
    }

    public Replay replay() {
        return replay;
    }

    /** Counts something that the run has met. */
    public void count(String what) {
        counts.merge("simulation." + what, 1.0, Double::sum);
    }

    public Map<String, Double> counts() {
        return counts;
    }

    public long newWriter() {
        return ++writers;
    }

    /** Records that a write is being sent. */
    public Attempt attempt(long writer, long tableId, Key key, Mutation.Kind kind, long ifTimestamp) {
        Attempt attempt = new Attempt(key(tableId, key), writer, kind, ++attempts, ifTimestamp, nowNanos());
        key(tableId, key).attempts.add(attempt);
        return attempt;
    }

    /** Records that some writes are one commit. Which they are is asked at the check, since a commit may leave some out. */
    public void together(Supplier<List<Attempt>> writes) {
        commits.add(writes);
    }

    /** Records a write's commit timestamp, or 0 if its condition failed. */
    public void answered(Attempt attempt, long timestamp) {
        attempt.outcome = timestamp == 0 ? Attempt.Outcome.CONDITION_FAILED : Attempt.Outcome.APPLIED;
        attempt.timestamp = timestamp;
        attempt.knownNanos = nowNanos();
        if (timestamp != 0) {
            acknowledged.add(attempt);
        }
    }

    public void add(WatermarkRead read) {
        watermarks.computeIfAbsent(read.tableId(), _ -> new ArrayList<>()).add(read);
    }

    public void add(SampleRead read) {
        sampleReads.add(read);
    }

    /** Records what a pin of the source showed, as a sample of all its rows. */
    public void addSnapshot(SampleRead read) {
        snapshotReads.add(read);
    }

    public long acknowledgedWrites() {
        return clearedWrites + acknowledged.size();
    }

    public long sampleReadCount() {
        return clearedSampleReads + sampleReads.size();
    }

    public long latestTimestamp() {
        return acknowledged.stream()
                .mapToLong(attempt -> attempt.timestamp)
                .max()
                .orElse(0);
    }

    /** The highest known age that the keeper has given since a time. */
    public long worstAgeMicrosSince(long nanos) {
        return watermarks.values().stream()
                .flatMap(List::stream)
                .filter(read -> read.interval().answeredNanos() >= nanos)
                .mapToLong(read -> read.ageMicros().orElse(0))
                .max()
                .orElse(0);
    }

    public Optional<Long> recentTimestamp(RandomGenerator random) {
        return recent(acknowledged, random).map(attempt -> attempt.timestamp);
    }

    public Optional<Long> recentWatermark(long tableId, RandomGenerator random) {
        return recent(watermarks.getOrDefault(tableId, List.of()), random).map(WatermarkRead::watermark);
    }

    /** Forgets all that was seen, but for the counts. No operation may be under way. */
    public void clear() {
        clearedWrites = acknowledgedWrites();
        clearedSampleReads = sampleReadCount();
        tables.clear();
        watermarks.clear();
        sampleReads.clear();
        snapshotReads.clear();
        commits.clear();
        acknowledged.clear();
    }

    /** Takes the rows that have been read since {@link #clear} for written, whatever their past. */
    public void inheritRowsRead() {
        tables.values().forEach(keys -> keys.values().forEach(KeyHistory::inheritRowRead));
    }

    /** Throws the first {@link BrokenPromise}. */
    public void check(Excuses excuses) {
        List<SampleRead> datedReads =
                Stream.concat(sampleReads.stream(), snapshotReads.stream()).toList();
        datedReads.forEach(read -> read.rows().keySet().forEach(key -> key(read.tableId(), key)));
        tables.forEach((tableId, keys) -> keys.forEach((key, history) -> history.excuse(excuses.of(tableId, key))));
        for (SampleRead read : datedReads) {
            read.rows()
                    .forEach((key, versions) -> versions.forEach(
                            version -> key(read.tableId(), key).witness(version, read.answeredNanos())));
        }
        tables.values()
                .forEach(keys -> keys.values()
                        .forEach(key -> key.reads.forEach(read ->
                                key.witness(read.version(), read.interval().answeredNanos()))));
        commits.forEach(commit -> WholeCommits.complete(commit.get()));
        sums.check(sampleReads, outcome -> count("sums of samples " + outcome));
        sums.check(snapshotReads, outcome -> count("sums of snapshots " + outcome));
        replay.check(datedReads, name -> count("reads compared of " + name));
        tables.forEach((tableId, keys) -> {
            keys.values().forEach(LinearizableKeys::check);
            keys.values().forEach(GivenOrder::check);
            ExactSamples.check(
                    keys,
                    datedReads.stream()
                            .filter(read -> read.tableId() == tableId)
                            .toList());
            HonestAges.check(keys.values(), watermarks.getOrDefault(tableId, List.of()));
        });
        watermarks.values().forEach(RisingWatermarks::check);
    }

    private NavigableMap<Key, KeyHistory> table(long tableId) {
        return tables.computeIfAbsent(tableId, _ -> new TreeMap<>());
    }

    /** One of the last few hundred, and most often of the last few. */
    private static <T> Optional<T> recent(List<T> items, RandomGenerator random) {
        return items.isEmpty()
                ? Optional.empty()
                : Optional.of(items.get(
                        items.size() - 1 - random.nextInt(1 + random.nextInt(Math.min(RECENT, items.size())))));
    }
}
