package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.key;

import io.minitable.core.KeyRange;
import io.minitable.protocol.AllTold;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitKeys;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Decide;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Hold;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.Stage;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import java.util.List;

/** Short ways to write what a coordinator sends for one commit, to the table of {@link Requests}. */
public record CommitRequests(long number, long homeKey, long deadline) {
    public static final long LEAD_MICROS = 60_000;
    public static final CommitOutcome ABORTED =
            CommitOutcome.newBuilder().setKind(CommitOutcome.Kind.ABORTED).build();

    public static CommitOutcome committedAt(long timestamp) {
        return CommitOutcome.newBuilder()
                .setKind(CommitOutcome.Kind.COMMITTED)
                .setCommitTimestamp(timestamp)
                .build();
    }

    public CommitId id() {
        return CommitId.newBuilder().setLow(number).build();
    }

    public WriteRequest stage(Mutation... mutations) {
        return stage(List.of(mutations));
    }

    public WriteRequest stage(List<Mutation> mutations) {
        return request(mutations, Stage.newBuilder());
    }

    public WriteRequest stageAndHold(Mutation... mutations) {
        return request(List.of(mutations), Stage.newBuilder().setHold(hold().getHold()));
    }

    public WriteRequest whole(Mutation... mutations) {
        return request(
                List.of(mutations), Stage.newBuilder().setHold(hold().getHold()).setWhole(true));
    }

    private WriteRequest request(List<Mutation> mutations, Stage.Builder stage) {
        return Requests.request(0, 0, mutations).toBuilder()
                .clearFirstSentTimestamp()
                .setStage(stage.setCommit(id()).setBeganAt(number))
                .build();
    }

    public CommitStep renew() {
        return step().setRenew(Empty.getDefaultInstance()).build();
    }

    public CommitStep hold() {
        return step().setHold(Hold.newBuilder()
                        .setHome(keys(KeyRange.only(key(homeKey))))
                        .setDeadline(deadline)
                        .setLeadMicros(LEAD_MICROS))
                .build();
    }

    /** A timestamp of 0 asks to abort. */
    public CommitStep decide(long timestamp) {
        return step().setDecide(Decide.newBuilder()
                        .setCommitTimestamp(timestamp)
                        .setDeadline(deadline)
                        .addParts(keys(KeyRange.ALL)))
                .build();
    }

    public CommitStep tell(CommitOutcome outcome) {
        return step().setTell(outcome).build();
    }

    public CommitStep allTold() {
        return step().setAllTold(AllTold.getDefaultInstance()).build();
    }

    private CommitStep.Builder step() {
        return CommitStep.newBuilder().setCommit(id());
    }

    private static CommitKeys.Builder keys(KeyRange range) {
        return CommitKeys.newBuilder().setTableId(TABLE).setKeys(Messages.of(range));
    }
}
