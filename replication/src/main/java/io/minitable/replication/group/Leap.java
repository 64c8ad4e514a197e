package io.minitable.replication.group;

import io.minitable.core.SqlState;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupPosition;
import io.minitable.replication.log.GroupLog;
import io.minitable.rpc.Environment;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A forced recovery. The survivor leaps so far ahead that no other replica's term, log or members can pass for newer. */
final class Leap {
    private static final Logger LOGGER = LoggerFactory.getLogger(Leap.class);
    private static final int TERMS = 1 << 20;
    private static final long INDEXES = 1L << 36;

    private Leap() {}

    /** Applies and flushes all of a replica's log, then durably makes it the only voter. Its consensus is stopped. */
    static <R> CompletableFuture<Void> take(Host<R> host, Replica<R> replica) {
        GroupLog log = replica.log();
        LOGGER.warn("forcing group {} on with this replica alone", log.groupId());
        Environment environment = host.surroundings.environment();
        log.commit(log.lastIndex());
        CompletableFuture<Void> applied = new CompletableFuture<>();
        replica.applier().awaitApplied(log.lastIndex(), applied);
        return applied.thenComposeAsync(_ -> host.flusher.flush(), environment.loop())
                .thenCompose(_ -> {
                    if (!replica.applier().hasState()) {
                        throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                                "the replica of group " + log.groupId() + " was lost meanwhile");
                    }
                    long index = replica.appliedIndex() + INDEXES;
                    GroupMembers alone = GroupMembers.newBuilder()
                            .setIndex(index)
                            .addVoters(environment.self())
                            .build();
                    log.raiseTerm(log.term() + TERMS);
                    log.reset(GroupPosition.newBuilder()
                            .setIndex(index)
                            .setTerm(log.markTerm())
                            .setMembers(alone)
                            .setLeaptFromIndex(replica.appliedIndex())
                            .build());
                    replica.applier().followLeap();
                    host.count(Event.FORCED);
                    return replica.synced();
                });
    }
}
