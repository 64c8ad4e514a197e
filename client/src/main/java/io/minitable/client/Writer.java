package io.minitable.client;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.rpc.Environment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;

/** What all of a client's requests share: one sequence, and the latest time that it has seen. */
final class Writer {
    // Well inside the time for which tablets remember requests, so that a retry can always be judged.
    private static final long MAX_TIMESTAMP_AGE_NANOS = 10_000_000_000L;

    private final Environment environment;
    private final Duration timeout;

    @SuppressWarnings("ThreadLocalUsage") // A thread's writes to another cluster say nothing about those to this one.
    private final ThreadLocal<Caller> threads = ThreadLocal.withInitial(Caller::new);

    private volatile boolean servesSessions;
    private volatile ClusterVersion clusterVersion = Build.CURRENT.oldest();
    private final LongAccumulator latestStart = new LongAccumulator(Math::max, 0);
    private long lastSequence;
    private long lastWriteNumber;
    private long seenTimestamp;
    private long seenAtNanos;

    /** The last sight of the time by which it had kept up with this machine's. */
    private long runningTimestamp;

    private long runningAtNanos;

    Writer(Environment environment, Duration timeout) {
        this.environment = environment;
        this.timeout = timeout;
    }

    /** How long a write may wait and be retried. */
    Duration timeout() {
        return timeout;
    }

    /** An id for one window. A restored process repeats its random numbers, but not at the same nanosecond. */
    long newId() {
        return environment.random().nextLong() ^ environment.loop().nanoTime();
    }

    /** The time is in it because a restored client may well repeat the very mutations, after others have undone them. */
    long fingerprint(List<PendingWrite> writes) {
        HashStream64 hash =
                Hashing.xxh3_64().hashStream().putLong(environment.loop().nanoTime());
        for (PendingWrite pending : writes) {
            Write write = pending.write;
            hash.putInt(write.kind().getNumber())
                    .putLong(write.ifCommitTimestamp())
                    .putByteArray(write.key().bytes())
                    .putByteArray(write.value().toByteArray());
        }
        return hash.getAsLong();
    }

    /** Notes that the client is a gateway's, which is told of each new catalog and opens its tables for each statement. Any thread may call. */
    void serveSessions() {
        servesSessions = true;
    }

    boolean servesSessions() {
        return servesSessions;
    }

    /** Any thread may call. */
    void hear(ClusterVersion active) {
        clusterVersion = active;
    }

    ClusterVersion clusterVersion() {
        return clusterVersion;
    }

    /** Any thread may call. */
    Caller callingThread() {
        return threads.get();
    }

    long nextSequence() {
        return ++lastSequence;
    }

    /** Numbers single writes as they are queued, which for one key is the order in which they were given. */
    long nextWriteNumber() {
        return ++lastWriteNumber;
    }

    long lastWriteNumber() {
        return lastWriteNumber;
    }

    /** Notes a tablet's present time, above which later requests commit. */
    void saw(long timestamp) {
        seenTimestamp = Math.max(seenTimestamp, timestamp);
        seenAtNanos = environment.loop().nanoTime();
        if (runningTimestamp == 0 || seenTimestamp - runningTimestamp >= (seenAtNanos - runningAtNanos) / 2_000) {
            runningTimestamp = seenTimestamp;
            runningAtNanos = seenAtNanos;
        }
    }

    /** About how far the cluster's clock will leap when it runs again. It is 0 while it runs. */
    long lostMicros() {
        return (seenAtNanos - runningAtNanos) / 1_000 - (seenTimestamp - runningTimestamp);
    }

    /** A recent time on the cluster's clock, or 0 to have the tablet tell us one. */
    long recentTimestamp() {
        return environment.loop().nanoTime() - seenAtNanos < MAX_TIMESTAMP_AGE_NANOS ? seenTimestamp : 0;
    }

    /** About what time it is on the cluster's clock, provided that there is a {@link #recentTimestamp}. */
    long estimatedTime() {
        return seenTimestamp + (environment.loop().nanoTime() - seenAtNanos) / 1_000;
    }

    /** Notes the start of a name that is about to be used, which must have come. Any thread may call. */
    void noteStart(long micros) {
        latestStart.accumulate(micros);
    }

    long latestStart() {
        return latestStart.get();
    }

    /** Later requests commit above it. */
    long latestTimestamp() {
        return Math.max(seenTimestamp, latestStart());
    }
}
