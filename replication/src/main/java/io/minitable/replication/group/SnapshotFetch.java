package io.minitable.replication.group;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.protocol.GroupPosition;
import io.minitable.protocol.GroupSnapshotRequest;
import io.minitable.protocol.GroupSnapshotResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.SnapshotSink;
import io.minitable.replication.StateMachine;
import io.minitable.replication.log.LogEnd;
import io.minitable.rpc.Futures;
import io.minitable.rpc.NoAnswerException;
import io.minitable.rpc.Patience;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pulls one snapshot from another replica, with at most one chunk arriving while one is stored. */
final class SnapshotFetch<R> {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetch.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int ATTEMPTS = 3;

    private final Host<R> host;
    private final Replica<R> replica;
    private final NodeRef source;
    private final Patience patience;
    private final GroupSnapshotRequest request;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    SnapshotFetch(Host<R> host, Replica<R> replica, NodeRef source) {
        this.host = host;
        this.replica = replica;
        this.source = source;
        this.patience = new Patience(host.surroundings.environment().loop(), TIMEOUT);
        this.request = GroupSnapshotRequest.newBuilder()
                .setGroupId(replica.id())
                .setSourceId(source.getId())
                .setReaderId(host.surroundings.selfId())
                .setHandle(host.surroundings.environment().random().nextLong())
                .build();
    }

    /** Completes when the transfer is over, whether it installed a machine or not. */
    CompletableFuture<Void> run() {
        then(call(0, 1), this::open, this::end);
        return ended;
    }

    private void open(GroupSnapshotResponse response) {
        GroupPosition position = response.getPosition();
        if (replica.log().damage().excludes(new LogEnd(position.getTerm(), position.getIndex()))) {
            end();
            return;
        }
        if (replica.isOpen() && position.getIndex() <= replica.appliedIndex()) {
            // The machine is ahead of a log that was damaged, which only needs a place to begin again.
            then(replica.prepareFor(position).thenApply(_ -> true), _ -> end(), this::end);
            return;
        }
        boolean useful =
                replica.isOpen() && position.getIndex() >= replica.log().baseIndex();
        Optional<SnapshotSink<R>> sink =
                useful ? host.store.receive(replica.id(), response.getContent()) : Optional.empty();
        if (sink.isEmpty()) {
            host.count(Event.SNAPSHOT_REFUSED);
            end();
            return;
        }
        replica.applier().detach();
        store(sink.get(), position, 1, call(1, ATTEMPTS));
    }

    private void store(
            SnapshotSink<R> sink,
            GroupPosition position,
            long sequence,
            CompletableFuture<GroupSnapshotResponse> arriving) {
        Runnable abort = () -> {
            sink.abort();
            end();
        };
        then(
                arriving,
                chunk -> {
                    if (!replica.isOpen()) {
                        abort.run();
                    } else if (chunk.hasContent()) {
                        CompletableFuture<GroupSnapshotResponse> next = call(sequence + 1, ATTEMPTS);
                        then(
                                sink.write(chunk.getContent()).thenApply(_ -> true),
                                _ -> store(sink, position, sequence + 1, next),
                                abort);
                    } else {
                        then(
                                replica.prepareFor(position).thenCompose(_ -> sink.finish(position.getIndex())),
                                machine -> install(machine, position),
                                abort);
                    }
                },
                abort);
    }

    private void install(StateMachine<R> machine, GroupPosition position) {
        if (replica.isOpen()) {
            LOGGER.info("group {} took a snapshot at {} from {}", replica.id(), position.getIndex(), source.getName());
            host.count(Event.SNAPSHOT_INSTALLED);
            replica.install(machine);
        }
        end();
    }

    private void end() {
        var _ = call(Sources.CLOSE, 1);
        Futures.complete(ended);
    }

    private CompletableFuture<GroupSnapshotResponse> call(long sequence, int attempts) {
        return patience.call(timeout -> host.surroundings
                        .environment()
                        .rpc()
                        .call(
                                source.getAddress(),
                                host.methods.snapshot(),
                                request.toBuilder().setSequence(sequence).build(),
                                timeout))
                .exceptionallyCompose(
                        failure -> attempts > 1 && MinitableException.from(failure) instanceof NoAnswerException
                                ? call(sequence, attempts - 1)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Goes on in a task of its own, so that a long run of finished steps neither deepens the stack nor holds the loop. */
    private <T> void then(CompletableFuture<T> step, Consumer<T> onSuccess, Runnable onFailure) {
        var _ = step.whenComplete((value, failure) -> host.surroundings
                .environment()
                .loop()
                .execute(() -> {
                    if (failure == null) {
                        onSuccess.accept(requireNonNull(value));
                    } else {
                        LOGGER.info(
                                "a snapshot of group {} from {} failed: {}",
                                replica.id(),
                                source.getName(),
                                MinitableException.from(failure).getMessage());
                        host.count(Event.SNAPSHOT_FAILED);
                        onFailure.run();
                    }
                }));
    }
}
