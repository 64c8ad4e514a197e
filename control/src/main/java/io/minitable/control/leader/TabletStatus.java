package io.minitable.control.leader;

import io.minitable.control.placement.MergePolicy;
import io.minitable.control.placement.Move;
import io.minitable.control.placement.SplitPolicy;
import io.minitable.control.placement.Tablet;
import io.minitable.protocol.TabletReport;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What the controllers' leader knows of a tablet beyond the directory, and what it is doing with it. */
final class TabletStatus {
    /** A move copies the whole tablet, so it should answer load that lasts, not a burst. */
    private static final double SMOOTHING_NANOS = Duration.ofSeconds(60).toNanos();

    /** Paces the command that is being repeated. */
    final Deadline nextCommand = new Deadline();

    /** Paces an operator's split, which may overlap a move. */
    final Deadline nextSplit = new Deadline();

    /** Paces the steps of its merge into its left neighbour. */
    final Deadline nextFreeze = new Deadline();

    final Deadline nextAbsorb = new Deadline();

    /** Until then no merge of it begins, since a pin of its start may be on its way through the log. */
    final Deadline pinningUntil = new Deadline();

    /** Until then it absorbs no neighbour by itself, since its load may come back. */
    final Deadline apartUntil = new Deadline();

    /** Until then a split, a merge or a handover is taking effect. */
    final Deadline busyUntil = new Deadline();

    /**
     * The server that it is being handed to. Placement counts it there already. Otherwise, on disks so slow that a handover outlasts a pass,
     * each pass would correct the same imbalance again, and leaders would never come to rest.
     */
    long successorId = Tablet.NO_LEADER;

    /** Until then it is not moved for balance. */
    final Deadline pinnedUntil = new Deadline();

    /** The move under way. */
    @Nullable
    Move move;

    private TabletReport report = TabletReport.getDefaultInstance();
    private long reporterId = Tablet.NO_LEADER;
    private long outrankedId = Tablet.NO_LEADER;
    private double smoothedWritesPerSecond;
    private long reportedNanos;
    private long measuredSinceNanos;
    private OptionalLong hotSinceNanos = OptionalLong.empty();
    private OptionalLong slightSinceNanos = OptionalLong.empty();
    private OptionalLong behindSinceNanos = OptionalLong.empty();

    /**
     * Takes the report unless it is a deposed leader's, and says which. Versions and terms fall when a tablet goes back in
     * time, so the last report outranks others only while its sender leads.
     */
    boolean accept(long nodeId, TabletReport newer, long nowNanos) {
        long versionsAhead = newer.getTablet().getVersion() - report.getTablet().getVersion();
        boolean outranked = versionsAhead < 0 || (versionsAhead == 0 && newer.getTerm() < report.getTerm());
        if (outranked && reporterId != Tablet.NO_LEADER) {
            outrankedId = nodeId;
            return false;
        }
        if (report.hasTablet()
                && newer.getTablet().getKeys().equals(report.getTablet().getKeys())) {
            smoothedWritesPerSecond = writesPerSecond(nowNanos);
        } else {
            smoothedWritesPerSecond = newer.getWritesPerSecond();
            measuredSinceNanos = nowNanos;
            nextSplit.clear();
            nextFreeze.clear();
            hotSinceNanos = OptionalLong.empty();
        }
        reportedNanos = nowNanos;
        if (nodeId != reporterId || newer.getTerm() != report.getTerm()) {
            nextCommand.clear();
        }
        if (versionsAhead != 0) {
            behindSinceNanos = OptionalLong.empty();
        }
        reporterId = nodeId;
        report = newer;
        return true;
    }

    /** Returns the node whose report was turned down for that one's, if any. It does not repeat it by itself. */
    OptionalLong noLongerLedBy(long nodeId) {
        if (reporterId != nodeId) {
            return OptionalLong.empty();
        }
        long rivalId = outrankedId;
        reporterId = Tablet.NO_LEADER;
        outrankedId = Tablet.NO_LEADER;
        return rivalId == Tablet.NO_LEADER ? OptionalLong.empty() : OptionalLong.of(rivalId);
    }

    /** The node that last reported it as its leader. */
    long reporterId() {
        return reporterId;
    }

    TabletReport report() {
        return report;
    }

    /** The load over the last minute or so. It also bridges a new leader's first reports, which start from zero. */
    double writesPerSecond(long nowNanos) {
        // A tablet that has just split has no minute to look back on, and would seem idle beside the others.
        double remembered = Math.min(
                StrictMath.exp((reportedNanos - nowNanos) / SMOOTHING_NANOS),
                (reportedNanos - measuredSinceNanos + 1.0) / (nowNanos - measuredSinceNanos + 1.0));
        return report.hasTablet()
                ? remembered * smoothedWritesPerSecond + (1 - remembered) * report.getWritesPerSecond()
                : 0;
    }

    /** For how long its leader's report has been behind the directory whenever this was asked. */
    Duration behindFor(boolean isBehind, long nowNanos) {
        behindSinceNanos = isBehind ? OptionalLong.of(behindSinceNanos.orElse(nowNanos)) : OptionalLong.empty();
        return Duration.ofNanos(nowNanos - behindSinceNanos.orElse(nowNanos));
    }

    /** Whether it has been small and cool for long enough, whenever this was asked. A merge does not start that time again. */
    boolean staysSlight(MergePolicy policy, long nowNanos) {
        if (!report.getMeasured()) {
            return false;
        }
        slightSinceNanos = policy.isSlight(report.getBytes(), writesPerSecond(nowNanos))
                ? OptionalLong.of(slightSinceNanos.orElse(nowNanos))
                : OptionalLong.empty();
        return nowNanos - slightSinceNanos.orElse(nowNanos) > policy.patience().toNanos();
    }

    /** For how long it has been hot whenever this was asked. */
    Duration hotFor(SplitPolicy policy, long nowNanos) {
        if (!policy.isHot(report.getWritesPerSecond())) {
            hotSinceNanos = OptionalLong.empty();
        } else if (hotSinceNanos.isEmpty()) {
            hotSinceNanos = OptionalLong.of(nowNanos);
        }
        return Duration.ofNanos(nowNanos - hotSinceNanos.orElse(nowNanos));
    }
}
