package io.minitable.control.keeper;

import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.BandReport;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.ReplicaReport;
import java.util.List;
import java.util.Optional;

/** The timestamps at which a replica can be read, both included. There are none while the floor is the higher. */
public record Span(long floor, long frontier) {

    /** The span that the bands share, or empty if the replica lacks some keys of one of them. */
    public static Optional<Span> of(ReplicaReport replica, List<BandDescriptor> bands) {
        long floor = Long.MIN_VALUE;
        long frontier = Long.MAX_VALUE;
        for (BandDescriptor band : bands) {
            BandReport report = band(replica, band.getId()).orElse(null);
            if (report == null || report.getMissingCount() > 0) {
                return Optional.empty();
            }
            floor = Math.max(floor, report.getFloor());
            frontier = Math.min(frontier, report.getFrontier());
        }
        return Optional.of(new Span(floor, frontier));
    }

    /** The part of that span whose timestamps were given in this era of the clock. */
    static Optional<Span> inEra(long era, ReplicaReport replica, List<BandDescriptor> bands) {
        List<ClockEra> eras = bands.stream()
                .flatMap(band -> band(replica, band.getId()).stream())
                .map(BandReport::getEra)
                .toList();
        return of(replica, bands)
                .filter(_ -> eras.stream().allMatch(reported -> reported.getId() == era))
                .map(span -> new Span(
                        eras.stream().mapToLong(ClockEra::getSince).reduce(span.floor, Math::max), span.frontier));
    }

    static Optional<BandReport> band(ReplicaReport replica, long bandId) {
        for (BandReport band : replica.getBandsList()) {
            if (band.getBandId() == bandId) {
                return Optional.of(band);
            }
        }
        return Optional.empty();
    }
}
