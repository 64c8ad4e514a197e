package io.minitable.tablet.server;

import com.google.protobuf.ByteString;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Hold;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.Stage;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.state.Overrun;
import java.util.HashSet;
import java.util.Set;

/** Keeps out of a tablet's log the requests of commits that no coordinator would send. */
final class CommitValidation {
    private static final long MAX_LEAD_MICROS = 10 * Micros.PER_SECOND;

    /** With the steps that share its entry, the largest must fit in one command. */
    private static final int MAX_STEP_BYTES = WriteService.MAX_REQUEST_BYTES;

    private CommitValidation() {}

    static void validate(WriteRequest request, ClusterClock clock) {
        Stage stage = request.getStage();
        require(stage.hasCommit(), "a stage needs its commit's id");
        require(request.getOrder() == WriteRequest.Order.TOGETHER, "a commit's mutations share one timestamp");
        require(stage.getWhole() || !stage.hasLocks(), "only a whole commit takes the place of its locks");
        if (stage.hasHold() || stage.getWhole()) {
            validate(stage.getHold(), clock);
        }
        Set<ByteString> keys = HashSet.newHashSet(request.getMutationsCount());
        for (Mutation mutation : request.getMutationsList()) {
            require(mutation.getKind() != Mutation.Kind.RESTORE, "a commit cannot restore rows");
            require(keys.add(mutation.getKey()), "a commit can have each key only once");
        }
    }

    static void validate(CommitStep step, ClusterClock clock) {
        require(step.hasCommit(), "a step needs its commit's id");
        require(step.getSerializedSize() <= MAX_STEP_BYTES, "a commit's step is too large for a tablet's log");
        switch (step.getStepCase()) {
            case HOLD -> validate(step.getHold(), clock);
            case DECIDE -> {
                requireDeadline(step.getDecide().getDeadline(), clock);
                requireTime(step.getDecide().getCommitTimestamp(), clock);
            }
            case TELL -> {
                CommitOutcome outcome = step.getTell();
                require(outcome.getKind() != CommitOutcome.Kind.UNDECIDED, "a part can be told only of a decision");
                require(
                        (outcome.getKind() == CommitOutcome.Kind.COMMITTED) == (outcome.getCommitTimestamp() != 0),
                        "an outcome has a timestamp if, and only if, it is a commit");
                require(!outcome.hasDoubt() || outcome.getCommitTimestamp() == 0, "only an abort can be in doubt");
                requireTime(outcome.getCommitTimestamp(), clock);
            }
            case RENEW, ALL_TOLD, LOCK_TABLE -> {}
            case STEP_NOT_SET -> throw SqlState.INVALID_PARAMETER_VALUE.error("the request names no step");
        }
    }

    private static void validate(Hold hold, ClusterClock clock) {
        require(hold.hasHome(), "a hold needs its commit's home");
        require(0 <= hold.getLeadMicros() && hold.getLeadMicros() <= MAX_LEAD_MICROS, "a hold's lead is 0 to 10 s");
        requireDeadline(hold.getDeadline(), clock);
        Overrun.requirePlausible(hold.getAfterTimestamp(), clock);
    }

    private static void requireDeadline(long deadline, ClusterClock clock) {
        require(deadline > 0, "a commit needs a deadline");
        requireTime(deadline, clock);
    }

    private static void requireTime(long micros, ClusterClock clock) {
        require(micros >= 0, micros + " is not a timestamp");
        Overrun.requireNear(micros, clock);
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(rule);
        }
    }
}
