package io.minitable.tablet.replica;

import io.minitable.core.KeyRange;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.rpc.Messages;
import io.minitable.rpc.history.Parting;
import io.minitable.tablet.state.Tablet;
import java.util.ArrayList;
import java.util.List;

/** What the table lacks of a replica that was given up, by the lineages that its keys have now. */
record Shortfall(Tablet tablet, AbandonReplicaRequest request) {
    /** The table has what the replica's rows with timestamps up to this one have, or something later. It is 0 if any may be missing. */
    long inheritedUntil() {
        if (request.getPresentCount() == 0) {
            return request.getInheritedUntil();
        }
        long parted = partings().stream()
                .mapToLong(parting -> parting.time().orElse(0))
                .min()
                .orElse(0);
        if (parted >= tablet.promisedUntil()) {
            return parted;
        }
        long until = partings().stream()
                .mapToLong(parting -> parting.completeUntil().orElse(0))
                .reduce(Math.min(parted, request.getInheritedUntil()), Math::min);
        // Restored rows keep their old timestamps, whenever they came.
        return tablet.record().getWritten() && tablet.record().getWrittenSince() <= until ? until : 0;
    }

    /** Where the lineages cannot say, the force's own time counts, if it has one. */
    List<LostWrites> losses(boolean hasRows, String note) {
        List<LostWrites> losses = new ArrayList<>();
        for (Parting parting : partings()) {
            long from = parting.time().orElse(request.getInheritedUntil());
            if ((hasRows || tablet.record().getWritten())
                    && from < tablet.promisedUntil()
                    && (parting.time().isPresent() || from != 0)) {
                losses.add(LostWrites.newBuilder()
                        .setTableId(tablet.tableId())
                        .setKeys(Messages.of(parting.keys()))
                        .setFrom(parting.completeUntil().orElse(from))
                        .setTo(tablet.promisedUntil())
                        .addNotes(note)
                        .build());
            }
        }
        return losses;
    }

    private List<Parting> partings() {
        List<Parting> partings = new ArrayList<>();
        for (WitnessedKeys present : request.getPresentList()) {
            KeyRange keys = Messages.range(present.getKeys());
            if (present.hasLineage()) {
                partings.addAll(Parting.of(tablet.range(), tablet.lineage(), keys, present.getLineage()));
            } else {
                keys.intersection(tablet.range()).ifPresent(unknown -> partings.add(Parting.unknown(unknown)));
            }
        }
        return partings;
    }
}
