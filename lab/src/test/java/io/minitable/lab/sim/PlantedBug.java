package io.minitable.lab.sim;

import io.minitable.simulation.Patch;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.stream.LongStream;

/** A bug, as a change to the text of one production class. Spaces and line breaks in that text do not matter. */
enum PlantedBug {
    APPLYING_CHANGES_AT_OR_BELOW_THE_FRONTIER(
            2437, "sample.replica.Coverage", "&& frontier < change.getTimestamp()", ""),
    ACCEPTING_A_GAP(20, "sample.replica.Coverage", "if (part.value() < from) {", "if (false) {"),
    ACCEPTING_AN_OLD_SNAPSHOT(3313, "sample.replica.Coverage", "if (part.value() >= at) {", "if (false) {"),
    FORGETTING_THE_FLOOR(
            82,
            "sample.replica.Coverage",
            "highestFloor, slowest.value(),",
            "Math.min(highestFloor, 0), slowest.value(),"),
    TAKING_THE_SNAPSHOT_BEFORE_CAPTURE_STARTS(
            3717,
            "tablet.state.Capture",
            "OptionalLong completeFrom(TabletRecord tablet, HashBand band) {",
            "OptionalLong completeFrom(TabletRecord tablet, HashBand band) { if (true) return OptionalLong.of(tablet.getLogFrom());"),
    A_SPLITS_CHILD_FORGETTING_LAST(
            3812,
            "tablet.state.Tablet",
            "right, TabletProgress.newBuilder().setLast(last)",
            "right, TabletProgress.newBuilder().setLast(0)"),
    SHIPPING_FROM_A_TRUNCATED_LOG(
            53, "tablet.state.Capture", "Math.max(step.since, tablet.getLogFrom())", "step.since"),
    CAPTURING_FOR_ONE_SAMPLING_ONLY(
            404, Runs.SITES, "tablet.state.Capture", "i < filters.size()", "i < Math.min(1, filters.size())"),

    A_WRITE_OVERTAKING_THE_LAST_TO_ITS_KEY(290, "tablet.state.EntryWrites", "retries.isTooEarly(write)", "false"),
    A_LEADER_IGNORING_ITS_FLOOR(0, "tablet.replica.Proposer", ".setFloor(floor)", ""),
    CLOSING_PAST_AN_ENTRY_IN_FLIGHT(
            76, "tablet.replica.Proposer", "Math.min(reached, inFlight.getFirst().command.getFloor())", "reached"),
    A_FEED_RESTING_THROUGH_AN_ENTRY(
            225, "tablet.forward.ListedFeeds", "member.tablet.appliedIndex() != member.appliedIndex", "false"),
    CLOSED_TIME_PASSING_FOR_ENTRIES(
            751, Runs.DISASTERS, "rpc.history.Lineages", "&& lastEntry(end) >= lastEntry(point)", ""),
    A_MERGE_FORGETTING_THE_RIGHT_HALFS_CHANGES(
            770,
            "tablet.state.Absorption",
            "Space.valueOf(chunk.getSpace()) != Space.STATE",
            "Space.valueOf(chunk.getSpace()) == Space.ROWS"),
    A_MERGE_FORGETTING_THE_RIGHT_HALFS_LINEAGE(
            1749, "tablet.state.Absorption", "Tablet.lineage(right, progress.getLast())", "leftLineage"),
    A_MISSING_FSYNC(2626, "replication.log.Segments", "buffer.flip()); disk.sync(name);", "buffer.flip());"),
    A_RESTARTED_REPLICA_VOTING_TOO_EARLY(
            2312,
            "replication.group.CatchUp",
            "private boolean mayJoin() {",
            "private boolean mayJoin() { if (!log.isBlank()) return true;"),
    A_SPLITS_CHILD_FORGETTING_ITS_LINEAGE(
            120,
            "tablet.state.Tablet",
            ".setTabletId(split.getChildId())",
            ".setTabletId(split.getChildId()).clearBranches()"),
    A_SAMPLE_TAKING_A_SECOND_HISTORY(395, Runs.DISASTERS, "sample.replica.HistoryCheck", "if (held) {", "if (false) {"),
    THE_CONTROLLERS_WITNESSING_NOTHING(
            91, Runs.DISASTERS, "control.keeper.Histories", "!abandonedIds.contains(tabletId)", "false"),
    EVERY_LEADER_ON_ONE_BRANCH(751, Runs.DISASTERS, "tablet.replica.Proposer", "random.nextLong() | 1", "1"),
    A_COMMAND_THAT_IS_NEVER_WITHDRAWN(3626, "control.Requests", "!request.hasPermit() || isShown", "true"),
    A_HUNG_DISK_GOING_UNNOTICED(
            1562,
            "replication.log.SharedLog",
            "public Duration hungFor() {",
            "public Duration hungFor() { if (true) return Duration.ZERO;"),
    CANDIDATES_GIVING_UP_BEFORE_A_VOTE_IS_SYNCED(
            3624, "replication.consensus.Raft", "if (waitedTicks > 1) {", "election = null; if (false) {"),
    BEATS_WAITING_BEHIND_A_LARGE_ENTRY(2624, "replication.exchange.Pulses", "bytes >= LARGE_BYTES", "false"),
    A_FORCES_NOTICE_GIVING_TOO_LATE_A_TIME(
            3755,
            Runs.DISASTERS,
            "control.leader.ForcedRecovery",
            "Micros.toInstant(completeUntil)",
            "Micros.toInstant(term.state().clock().getCeilingMicros())"),
    A_LISTED_LOSS_BEGINNING_TOO_LATE(
            6375,
            Runs.DISASTERS,
            "control.keeper.Histories",
            "loss.setNoticedAt(noticedAt)",
            "loss.setNoticedAt(noticedAt).setFrom(loss.getTo() - 1)"),
    RESTORED_CONTROLLERS_HALTING(
            2627,
            Runs.DISASTERS,
            "control.leader.Reminders",
            "LOG.error(",
            "if (true) throw term.environment().halt(\"it went back\", SqlState.CONFIGURATION_ERROR.error(\"\")); LOG.error("),
    A_TABLET_THAT_WENT_BACK_AND_CANNOT_BE_FORCED(
            8735,
            Runs.DISASTERS,
            "control.leader.ForcedRecovery",
            "if (hasLeader && !(",
            "if (tablets.isBehind(entry.getTablet()) || hasLeader && !("),

    A_COMMIT_BELOW_SOME_HOLD(
            0,
            Runs.COMMITS,
            "client.Holds",
            "highest = Math.max(highest, state.getHeldAt());",
            "highest = highest == 0 ? state.getHeldAt() : Math.min(highest, state.getHeldAt());"),
    A_FRONTIER_PASSING_A_HELD_PART(
            3437, Runs.COMMITS, "tablet.state.Parts", "part.hasCapturedRows() && !isPast", "false"),
    A_HELD_PART_WAITING_FOR_ITS_COORDINATOR(
            2624,
            Runs.COMMITS,
            "tablet.commit.CommitRecovery",
            "if (part.state() == CommitPart.State.HELD) {",
            "if (false) {");

    /** The seeds that can show a bug. Only the last kind is run with commits, so that a change to those leaves the others as they were. */
    enum Runs {
        ORDINARY,
        SITES,
        DISASTERS,
        COMMITS
    }

    /** The seed that last caught it. If it no longer does, the test searches for another. */
    private final long likelySeed;

    private final Runs runs;
    private final String className;
    private final String right;
    private final String wrong;

    PlantedBug(long likelySeed, String className, String right, String wrong) {
        this(likelySeed, Runs.ORDINARY, className, right, wrong);
    }

    PlantedBug(long likelySeed, Runs runs, String className, String right, String wrong) {
        this.likelySeed = likelySeed;
        this.runs = runs;
        this.className = className;
        this.right = right;
        this.wrong = wrong;
    }

    long likelySeed() {
        return likelySeed;
    }

    boolean needsCommits() {
        return runs == Runs.COMMITS;
    }

    LongStream seeds() {
        return LongStream.iterate(0, seed -> seed + 1)
                .filter(seed -> Simulation.hasDisasters(seed) == (runs == Runs.DISASTERS))
                .filter(seed -> runs != Runs.SITES || Simulation.hasSites(seed));
    }

    URLClassLoader plant(Path folder) throws IOException {
        return new Patch(className, right, wrong).plant(folder);
    }
}
