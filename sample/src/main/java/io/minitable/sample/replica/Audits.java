package io.minitable.sample.replica;

import io.minitable.core.HashBand;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.AuditReply;
import io.minitable.protocol.AuditRequest;
import io.minitable.protocol.BandDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.methods.ShardMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the audits that are asked for, and in the background audits each replica in turn, slowly. */
final class Audits {
    private static final Logger LOG = LoggerFactory.getLogger(Audits.class);
    private static final int MAX_RUNNING = 64;
    private static final Duration COPIES_INTERVAL = Duration.ofSeconds(5);
    private static final Duration HOLD = Duration.ofSeconds(1);
    private static final Duration KEEP_RESULT = Duration.ofSeconds(10);

    private final ReplicaAudit.Tools tools;
    private final Loop loop;
    private final Replicas replicas;
    private final Duration interval;
    private final Throttle askedThrottle;
    private final Throttle backgroundThrottle;
    private final Map<Name, CompletableFuture<AuditReply>> asked = new HashMap<>();

    private record Name(long requestId, long shardId) {}

    Audits(ReplicaAudit.Tools tools, Replicas replicas) {
        Settings settings = tools.environment().settings();
        this.tools = tools;
        this.loop = tools.environment().loop();
        this.replicas = replicas;
        this.interval = settings.duration("sample.audit_interval", Duration.ofHours(1));
        this.askedThrottle = new Throttle(tools.environment(), LiveSettings.AUDIT_PACE);
        this.backgroundThrottle = new Throttle(tools.environment(), LiveSettings.BACKGROUND_AUDIT_PACE);
    }

    void start() {
        tools.environment().rpc().serve(ShardMethods.AUDIT, this::serve);
        long halfNanos = interval.toNanos() / 2;
        loop.schedule(Duration.ofNanos(halfNanos + tools.environment().random().nextLong(halfNanos + 1)), this::round);
        auditCopies();
    }

    private CompletableFuture<AuditReply> serve(AuditRequest request) {
        Name name = new Name(request.getRequestId(), request.getShardId());
        CompletableFuture<AuditReply> audit = asked.get(name);
        if (audit == null) {
            audit = begin(request);
            asked.put(name, audit);
            audit.whenComplete((_, _) -> loop.schedule(KEEP_RESULT, () -> asked.remove(name)));
        }
        CompletableFuture<AuditReply> reply = audit.copy();
        loop.schedule(HOLD, () -> reply.complete(AuditReply.getDefaultInstance()));
        return reply;
    }

    private CompletableFuture<AuditReply> begin(AuditRequest request) {
        ShardReplica replica = replicas.find(request.getShardId());
        if (replica == null) {
            throw SqlState.UNAVAILABLE.error("sample shard " + request.getShardId() + " is not here");
        }
        if (asked.values().stream().filter(audit -> !audit.isDone()).count() >= MAX_RUNNING) {
            throw SqlState.OVERLOADED.error("too many audits are running");
        }
        return new ReplicaAudit(tools, replica, request, askedThrottle).run();
    }

    private void round() {
        auditInTurn(List.copyOf(replicas.all())).thenRun(() -> loop.schedule(interval, this::round));
    }

    /** A copy has whatever was wrong with its donor behind a good checksum, and may have replaced a sound replica. */
    private void auditCopies() {
        auditInTurn(replicas.all().stream()
                        .filter(ShardReplica::takeAuditOfCopy)
                        .toList())
                .thenRun(() -> loop.schedule(COPIES_INTERVAL, this::auditCopies));
    }

    private CompletableFuture<Void> auditInTurn(List<ShardReplica> due) {
        CompletableFuture<Void> done = Futures.done();
        for (ShardReplica replica : due) {
            done = done.thenCompose(_ -> auditReadyBands(replica)).exceptionallyCompose(failure -> {
                LOG.info("The background audit of shard {} gave up: {}", replica.shardId(), failure.getMessage());
                return Futures.done();
            });
        }
        return done;
    }

    private CompletableFuture<Void> auditReadyBands(ShardReplica replica) {
        ShardReplica.Assignment assignment = replica.assignment();
        List<BandDescriptor> ready = assignment == null
                ? List.of()
                : assignment.table().descriptor().getBandsList().stream()
                        .filter(BandDescriptor::getReady)
                        .toList();
        CompletableFuture<Void> done = Futures.done();
        for (HashBand hashes : Messages.extents(ready)) {
            AuditRequest request = AuditRequest.newBuilder()
                    .setWatermark(Long.MAX_VALUE)
                    .setBy(Messages.of(hashes.by()))
                    .addLastHashes(hashes.last())
                    .build();
            done = done.thenCompose(_ -> new ReplicaAudit(tools, replica, request, backgroundThrottle).run())
                    .thenRun(() -> {});
        }
        return done;
    }
}
