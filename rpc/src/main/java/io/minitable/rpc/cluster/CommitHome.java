package io.minitable.rpc.cluster;

import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.Decide;
import java.util.concurrent.CompletableFuture;

/**
 * Decides a commit in the place of one of its tablets, as the controllers do for one that changes definitions. The parts of such a commit
 * are held with a home whose table id is 0. The home tells them itself, and keeps the outcome until all have it. Any thread may call.
 */
public interface CommitHome {
    /** Takes the steps that may last seconds, once all rows are staged. It decides nothing, so after a failure the attempt is aborted. */
    CompletableFuture<?> beforeHold(CommitId commit);

    /**
     * Gives the outcome that stands, whose timestamp may be higher than was asked. An outcome of ABORTED means that another attempt may succeed.
     * It fails with 40003 if the outcome is unknown, and otherwise with the reason for which it has aborted the commit.
     */
    CompletableFuture<CommitOutcome> decide(CommitId commit, Decide decision);
}
