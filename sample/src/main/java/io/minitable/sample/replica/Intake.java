package io.minitable.sample.replica;

import io.micrometer.core.instrument.Gauge;
import io.minitable.core.SqlState;
import io.minitable.protocol.BandChanges;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.DeliveryReply;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Gap;
import io.minitable.protocol.Segment;
import io.minitable.protocol.SnapshotChunk;
import io.minitable.rpc.Backoff;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.ForwardMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Takes segments and snapshots from tablet leaders. Live segments never wait; the others wait in bounded memory. */
final class Intake {
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(1);

    /** About how long the store takes over the most that it queues. */
    private static final Duration DIGESTION = Duration.ofSeconds(3);

    private final Environment environment;
    private final Cluster cluster;
    private final Replicas replicas;
    private final SampleMeters meters;
    private final FeedLists lists;
    private final AheadChanges ahead;
    private final Appetite appetite;
    private final long maxWaitingBytes;
    private final AtomicLong waitingSnapshotBytes = new AtomicLong();
    private final AtomicLong waitingCatchUpBytes = new AtomicLong();
    private long busyUntilNanos;

    Intake(Environment environment, Cluster cluster, Replicas replicas, SampleMeters meters, Appetite appetite) {
        this.environment = environment;
        this.cluster = cluster;
        this.replicas = replicas;
        this.meters = meters;
        this.lists = new FeedLists(environment.loop(), replicas, this::applyWholly);
        this.appetite = appetite;
        this.busyUntilNanos = environment.loop().nanoTime();
        this.maxWaitingBytes = environment.settings().bytes("sample.intake_bytes", 32 << 20);
        this.ahead = new AheadChanges(environment.loop(), 2 * maxWaitingBytes);
    }

    void start() {
        Gauge.builder(
                        "minitable.sample.intake",
                        () -> waitingSnapshotBytes.get() + waitingCatchUpBytes.get() + ahead.bytes())
                .description("Snapshots, old segments and large commits that wait to be stored")
                .baseUnit("bytes")
                .register(environment.meters());
        environment.rpc().serve(ForwardMethods.DELIVER, live -> CompletableFuture.completedFuture(deliver(live)));
        environment.rpc().serve(ForwardMethods.CATCH_UP, this::catchUp);
        environment.rpc().serve(ForwardMethods.INSTALL, this::install);
        environment.rpc().serve(ForwardMethods.SEND_AHEAD, chunk -> {
            ahead.add(chunk);
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    }

    boolean isCatchingUp() {
        return busyUntilNanos - environment.loop().nanoTime() > 0;
    }

    private DeliveryReply deliver(Delivery delivery) {
        DeliveryReply.Builder reply = DeliveryReply.newBuilder();
        for (int position = 0; position < delivery.getSegmentsCount(); position++) {
            Segment segment = delivery.getSegments(position);
            for (BandChanges band : segment.getBandsList()) {
                for (Gap.Builder gap : apply(segment, band)) {
                    reply.addGaps(gap.setSegment(position).setBandId(band.getBandId()));
                }
            }
        }
        reply.setIdleRefused(delivery.hasIdle() && !lists.apply(delivery.getIdle()));
        appetite.count(delivery, lists.size(delivery.getIdle().getId()));
        if (lists.shardIds(delivery.getIdle().getId()).stream().anyMatch(this::isRead)
                || delivery.getSegmentsList().stream().anyMatch(segment -> isRead(segment.getShardId()))) {
            reply.setOfferedIntervalMicros(appetite.intervalMicros());
        }
        replicas.changed();
        reply.setReached(cluster.clock().reached());
        return reply.build();
    }

    private boolean isRead(long shardId) {
        ShardReplica replica = replicas.find(shardId);
        OpenReplica open = replica == null ? null : replica.open();
        return open != null && appetite.isRead(open.tableId());
    }

    private boolean applyWholly(Segment segment) {
        boolean connects = true;
        for (BandChanges band : segment.getBandsList()) {
            connects &= apply(segment, band).isEmpty();
        }
        return connects;
    }

    private List<Gap.Builder> apply(Segment segment, BandChanges sent) {
        BandChanges band = ahead.complete(sent).orElse(null);
        ahead.release(sent);
        ShardReplica replica = replicas.find(segment.getShardId());
        OpenReplica open = replica == null ? null : replica.open();
        if (replica != null
                && open != null
                && band != null
                && open.canTake(band)
                && replica.admits(segment.getKeys(), segment.getLineage())) {
            try {
                return open.apply(segment, band).stream().map(Intake::describe).toList();
            } catch (RuntimeException failure) {
                replica.failed(open, failure);
            }
        }
        meters.declinedSegments().increment();
        return List.of(Gap.newBuilder().setDeclined(true));
    }

    private static Gap.Builder describe(Coverage.Gap gap) {
        Gap.Builder message = Gap.newBuilder().setKeys(Messages.of(gap.keys()));
        gap.frontier().ifPresent(message::setFrontier);
        return message;
    }

    private CompletableFuture<DeliveryReply> catchUp(Delivery delivery) {
        int bytes = reserve(waitingCatchUpBytes, delivery.getSerializedSize());
        CompletableFuture<DeliveryReply> reply = new CompletableFuture<>();
        deliverWhenDrained(delivery, new Backoff(environment.loop(), CATCH_UP_PATIENCE), reply);
        return reply.whenComplete((_, _) -> waitingCatchUpBytes.addAndGet(-bytes));
    }

    private void deliverWhenDrained(Delivery delivery, Backoff backoff, CompletableFuture<DeliveryReply> reply) {
        if (delivery.getSegmentsList().stream().noneMatch(this::isBacklogged)
                || !backoff.retry(() -> deliverWhenDrained(delivery, backoff, reply))) {
            busyUntilNanos = environment.loop().nanoTime() + DIGESTION.toNanos();
            reply.complete(deliver(delivery));
        }
    }

    private boolean isBacklogged(Segment segment) {
        ShardReplica replica = replicas.find(segment.getShardId());
        OpenReplica open = replica == null ? null : replica.open();
        return open != null && open.store().backlogged();
    }

    private CompletableFuture<Empty> install(SnapshotChunk chunk) {
        ShardReplica replica = replicas.find(chunk.getShardId());
        if (replica == null) {
            throw SqlState.UNAVAILABLE.error("sample shard " + chunk.getShardId() + " is not here");
        }
        int bytes = reserve(waitingSnapshotBytes, chunk.getSerializedSize());
        return replica.install(chunk)
                .whenComplete((_, _) -> waitingSnapshotBytes.addAndGet(-bytes))
                .thenApply(_ -> Empty.getDefaultInstance());
    }

    private int reserve(AtomicLong waitingBytes, int bytes) {
        if (waitingBytes.get() >= maxWaitingBytes) {
            throw SqlState.OVERLOADED.error("the sample server has too much waiting to be stored");
        }
        waitingBytes.addAndGet(bytes);
        return bytes;
    }
}
