package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Decide;
import io.minitable.protocol.OutcomeRecord;
import io.minitable.protocol.Stage;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the steps of commits that one log entry has, and its lapses. Repeating a step changes nothing. */
final class EntrySteps {
    private final Tablet tablet;
    private final Parts parts;
    private final Outcomes outcomes;
    private final TabletCommand entry;
    private long time;

    EntrySteps(Tablet tablet, TabletCommand entry, long time) {
        this.tablet = tablet;
        this.parts = tablet.parts();
        this.outcomes = tablet.outcomes();
        this.entry = entry;
        this.time = time;
    }

    /** The tablet's time after the steps so far. */
    long time() {
        return time;
    }

    /** Gives a result for each step. */
    List<WriteResult> apply() {
        List<WriteResult> results = new ArrayList<>();
        for (TabletCommand.Commits.Step step : entry.getCommits().getStepsList()) {
            results.add(tablet.range().contains(Key.from(step.getKey())) ? apply(step) : new WriteResult.Elsewhere());
        }
        for (CommitId commit : entry.getCommits().getLapsedList()) {
            CommitPart part = parts.get(commit);
            if (part != null) {
                parts.lapse(part);
            }
        }
        entry.getCommits().getSetAsideList().stream()
                .flatMap(commit -> Stream.ofNullable(parts.get(commit)))
                .forEach(parts::endDoubt);
        return results;
    }

    private WriteResult apply(TabletCommand.Commits.Step logged) {
        CommitStep step = logged.getStep();
        CommitPart part = parts.get(step.getCommit());
        CommitOutcome outcome = null;
        CommitPart rival = null;
        switch (step.getStepCase()) {
            case HOLD -> {
                MinitableException refusal = tablet.refusalOfWrites();
                if (refusal != null && (part == null || part.heldAt() == 0) && !isSpared(part)) {
                    return new WriteResult.Refused(refusal);
                }
                parts.hold(part == null ? emptyPart(step.getCommit()) : part, step.getHold(), time, entry);
            }
            case DECIDE -> {
                outcome = decide(logged, part);
                // A part that cannot keep the doubt is set aside first, so it waits to be told.
                if (!outcome.hasDoubt() || entry.getCommits().getKeepsDoubts()) {
                    tell(part, outcome);
                }
            }
            case LOCK_TABLE -> {
                MinitableException refusal = tablet.refusalOfWrites();
                if (refusal != null) {
                    return new WriteResult.Refused(refusal);
                }
                rival = parts.lockTable(step.getCommit(), step.getLockTable().getBeganAt(), ++time);
            }
            case TELL -> tell(part, step.getTell());
            case ALL_TOLD -> outcomes.noteAllTold(step.getCommit());
            case RENEW, STEP_NOT_SET -> throw new IllegalStateException("the log holds a step that does nothing");
        }
        CommitState.Builder state = parts.state(
                        step.getCommit(), tablet.record().getKeys(), time)
                .setAheadMicros(Overrun.smallLead(entry, time));
        if (rival != null) {
            state.setRival(rival.id());
        }
        return new WriteResult.Staged(
                List.of(), List.of(), (outcome == null ? state : state.setOutcome(outcome)).build());
    }

    /** Any fence but its own commit's would have dropped it. */
    private boolean isSpared(@Nullable CommitPart part) {
        return part != null
                && part.record().getSpared()
                && part.state() == CommitPart.State.STAGED
                && !tablet.record().getSealed();
    }

    /** Once held, it keeps late copies of requests from making a part here that the coordinator has not counted. */
    private CommitPart emptyPart(CommitId commit) {
        return parts.open(Stage.newBuilder().setCommit(commit).build(), 0, ++time);
    }

    private void tell(@Nullable CommitPart part, CommitOutcome outcome) {
        if (part != null && entry.getCommits().getKeepsDoubts()) {
            parts.tellKeepingDoubt(part, outcome);
        } else if (part != null) {
            parts.tell(part, outcome);
        }
    }

    /**
     * The home commits only while its own part is held, and only on the branch that held it. So of all the histories that go on from
     * the hold, just one can commit, and an abort in that one is beyond doubt. A fence waits for that part too, which keeps the home
     * until the others are told.
     */
    private CommitOutcome decide(TabletCommand.Commits.Step logged, @Nullable CommitPart own) {
        CommitId commit = logged.getStep().getCommit();
        Decide decide = logged.getStep().getDecide();
        boolean isUnbroken = own != null && own.heldAt() != 0 && own.record().getHeldOnBranch() == entry.getBranchId();
        CommitOutcome standing = outcomes.standing(commit, decide.getDeadline(), time);
        if (standing != null) {
            return isUnbroken || outcomes.get(commit) != null ? standing : doubted(standing, logged);
        }
        OutcomeRecord.Builder record = OutcomeRecord.newBuilder()
                .setCommit(commit)
                .setHomeKey(logged.getKey())
                .setDeadline(decide.getDeadline())
                .setOutcome(isUnbroken ? Outcomes.ABORTED : doubted(Outcomes.ABORTED, logged));
        if (isUnbroken && isHeldFor(own, decide)) {
            record.setOutcome(Outcomes.committedAt(decide.getCommitTimestamp())).addAllUntold(decide.getPartsList());
        }
        outcomes.add(record.build());
        return record.getOutcome();
    }

    private static boolean isHeldFor(@Nullable CommitPart own, Decide decide) {
        return own != null && own.state() == CommitPart.State.HELD && own.heldAt() <= decide.getCommitTimestamp();
    }

    private CommitOutcome doubted(CommitOutcome abort, TabletCommand.Commits.Step logged) {
        long history = tablet.record().getHistoriesList().stream()
                .filter(absorbed -> Messages.range(absorbed.getKeys()).contains(Key.from(logged.getKey())))
                .mapToLong(TabletRecord.KeysHistory::getHistory)
                .reduce(tablet.record().getHistory(), Math::max);
        return abort.toBuilder()
                .setDoubt(CommitOutcome.Doubt.newBuilder().setHistory(history))
                .build();
    }
}
