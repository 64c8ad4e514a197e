package io.minitable.control.state;

import io.minitable.core.Gate;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TableHistory;
import io.minitable.protocol.TableHistory.Time;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.KeptTimes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Recalls the records of tables' histories, for controllers that went back in time.
 *
 * @param own the controllers' catalog from before this recall
 */
record HistoryRecall(CatalogStore store, Catalog own, Catalog remembered) {
    /** A record that one side has not changed since they parted gives way to the other's. Empty if the present one stays. */
    Optional<TableHistory> merged(TableDescriptor present, TableDescriptor recalled) {
        TableHistory ours = present.getHistory();
        TableHistory theirs = recalled.getHistory();
        if (!recalled.hasHistory() || (present.hasHistory() && own.accountsFor(theirs.getVersion()))) {
            return Optional.empty();
        }
        // A table that is being restored gets its record only at the end.
        return Optional.of(
                !present.hasHistory() || remembered.accountsFor(ours.getVersion())
                        ? theirs
                        : joined(new KeptTimes(ours), new KeptTimes(theirs)));
    }

    /**
     * Has the later schedule, and the times of both but those that one side has let expire. A side may also have deleted rows of a time
     * that it did not know. Each read counts the rows, so that time then shows as lost.
     */
    private TableHistory joined(KeptTimes ours, KeptTimes theirs) {
        TableHistory.Builder joined = (theirs.history().getScheduledVersion()
                                > ours.history().getScheduledVersion()
                        ? theirs
                        : ours)
                .history().toBuilder();
        // Either side's unfinished copies may lie in any gap.
        Map<Long, Time> byAsOf = new TreeMap<>();
        Stream.concat(ours.times().stream(), theirs.times().stream())
                .forEach(time -> byAsOf.put(
                        time.getAsOf(),
                        time.toBuilder().setFollowsAbandoned(true).build()));
        List<Time> times = List.copyOf(byAsOf.values());
        var all = new KeptTimes(joined.clearTimes().addAllTimes(times).build());
        List<Time> expired = times.stream()
                .limit(all.expiredCount())
                .filter(time -> ours.isDead(time.getAsOf()) || theirs.isDead(time.getAsOf()))
                .toList();
        if (Gate.HISTORY_RECORDS.isOpenAt(store.catalog().clusterVersion())) {
            joined.setListedSince(Math.max(ours.changedAt(), theirs.changedAt()));
        }
        return joined.clearTimes()
                .addAllTimes(times.subList(expired.isEmpty() ? 0 : times.indexOf(expired.getLast()) + 1, times.size()))
                .clearLimits()
                .addAllLimits(Stream.concat(
                                ours.history().getLimitsList().stream(), theirs.history().getLimitsList().stream())
                        .distinct()
                        .sorted(Comparator.comparingLong(TableHistory.Limits::getLastAsOf))
                        .toList())
                .setDueAt(Math.max(ours.history().getDueAt(), theirs.history().getDueAt()))
                .setCopy(TableHistory.Copy.newBuilder().setAsOf(Math.max(ours.lastBegun(), theirs.lastBegun()) + 1))
                .setVersion(store.nextVersion())
                .build();
    }
}
