package io.minitable.control.leader;

import io.minitable.control.leader.TabletCommands.Found;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.protocol.InspectReplicaResponse;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.history.Parting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** The replicas that a force has found, and what each of them lacks. */
record Survivors(Term term, List<Found> found) {
    private static final Comparator<InspectReplicaResponse> LEAST_COMPLETE_FIRST =
            Comparator.<InspectReplicaResponse>comparingLong(
                            replica -> replica.getTablet().getTabletId())
                    .thenComparingLong(InspectReplicaResponse::getLastLogTerm)
                    .thenComparingLong(InspectReplicaResponse::getLastLogIndex);

    List<Found> bestFirst() {
        return found.stream()
                .sorted(Comparator.comparing(this::isOutdone)
                        .thenComparing(Found::replica, LEAST_COMPLETE_FIRST.reversed()))
                .toList();
    }

    /** Old copies that have elected a leader have the latest term, though another replica has all their writes, and more. */
    private boolean isOutdone(Found one) {
        return found.stream()
                .filter(other -> other.tablet().getTabletId() == one.tablet().getTabletId())
                .anyMatch(other -> one.partingsFrom(other).stream()
                        .anyMatch(parting -> parting.time().isPresent()
                                && (parting.isFork() || !one.replica().getHasUnapplied())
                                && one.replica().getUnchangedSince()
                                        <= parting.time().orElseThrow()
                                && other.replica().getUnchangedSince()
                                        > parting.time().orElseThrow()));
    }

    /**
     * A time up to which the replica has every write. Its own clock says nothing of that, since old copies that elect a leader go
     * on from the present. It is 0 for one that may lack restored rows, which keep their old timestamps.
     */
    long completeUntil(Found survivor) {
        if (!survivor.replica().getWritten()) {
            return 0;
        }
        LongStream forks = found.stream()
                .flatMap(other -> other.partingsFrom(survivor).stream())
                .filter(Parting::isFork)
                .flatMapToLong(parting -> parting.completeUntil().stream());
        return LongStream.concat(forks, witnessed(survivor).stream().mapToLong(LostWrites::getFrom))
                .reduce(
                        Lineages.beforeHolds(
                                survivor.replica().getUnchangedSince(),
                                survivor.replica().getHeldFrom()),
                        Math::min);
    }

    /** Once old copies have led, the witness follows them, and only its list remembers where they parted. */
    private List<LostWrites> witnessed(Found survivor) {
        long tableId = survivor.tablet().getTableId();
        boolean mayHaveGoneBack = term.directory()
                .tablet(survivor.tablet().getTabletId())
                .map(TabletEntry::getTablet)
                .filter(listed -> listed.getKeys().equals(survivor.tablet().getKeys())
                        && listed.getVotersList().equals(survivor.tablet().getVotersList())
                        && listed.getVersion() <= survivor.tablet().getVersion())
                .isEmpty();
        List<LostWrites> losses = new ArrayList<>();
        for (ControlPlugin witness : term.state().plugins()) {
            losses.addAll(witness.lossesAfter(
                    tableId, survivor.keys(), survivor.replica().getLineage()));
            if (mayHaveGoneBack) {
                losses.addAll(witness.listedLosses(tableId, survivor.keys()));
            }
        }
        return losses;
    }
}
