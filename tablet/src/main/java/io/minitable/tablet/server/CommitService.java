package io.minitable.tablet.server;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitResponse;
import io.minitable.protocol.CommitState;
import io.minitable.rpc.Environment;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import java.util.concurrent.CompletableFuture;

/** Takes the steps of commits, from their coordinators and from other tablets. */
public final class CommitService {
    private final Environment environment;
    private final ClusterClock clock;
    private final Replicas replicas;

    public CommitService(Environment environment, ClusterClock clock, Replicas replicas) {
        this.environment = environment;
        this.clock = clock;
        this.replicas = replicas;
    }

    public void serve() {
        environment.rpc().serve(TabletMethods.COMMIT, this::step);
    }

    private CompletableFuture<CommitResponse> step(CommitRequest request) {
        CommitValidation.validate(request.getStep(), clock);
        Key key = Key.from(request.getKey());
        Replica replica = replicas.serving(request.getTabletId());
        if (replica == null
                || replica.tableId() != request.getTableId()
                || !replica.leading()
                || replica.isFrozen()
                || !replica.range().contains(key)) {
            return CompletableFuture.completedFuture(redirect(request));
        }
        return replica.step(key, request.getStep())
                .thenApply(CommitService::answer)
                .exceptionally(failure -> {
                    MinitableException error = MinitableException.from(failure);
                    if (error instanceof NotLeaderException) {
                        return redirect(request);
                    }
                    throw error;
                });
    }

    private static CommitResponse answer(CommitState state) {
        return CommitResponse.newBuilder().setState(state).build();
    }

    private CommitResponse redirect(CommitRequest request) {
        KeyRange onward = new KeyRange(Key.from(request.getKey()), Key.EMPTY);
        return CommitResponse.newBuilder()
                .setRedirect(Redirects.to(replicas, request.getTableId(), request.getTabletId(), onward))
                .build();
    }
}
