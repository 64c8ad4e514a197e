package io.minitable.sample.replica;

import io.minitable.protocol.BandReport;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.FrontierReportReply;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.ReplicaReportOrBuilder;
import io.minitable.protocol.SavedBounds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * For each replica, a bound on the watermarks that can have rested on it, for controllers that may have forgotten them. It starts
 * from a watermark that was beyond doubt, and rises with every frontier that is reported after. It outlasts a clean stop.
 */
final class ServedBounds {
    private Map<Long, Long> byShard = new HashMap<>();

    /** Those from the last stop whose replicas have not been reported since. */
    private final Map<Long, Long> unopened = new HashMap<>();

    /** Those from the last stop whose use the controllers have yet to answer. */
    private final Set<Long> fromFile = new HashSet<>();

    void restore(SavedBounds saved) {
        unopened.putAll(saved.getHighestServedMap());
        fromFile.addAll(unopened.keySet());
    }

    /** Nothing may be reported afterwards. */
    SavedBounds save() {
        return SavedBounds.newBuilder()
                .putAllHighestServed(unopened)
                .putAllHighestServed(byShard)
                .build();
    }

    /** Call it for each report, before that is sent. A replica that is left out loses its bound. */
    void stamp(FrontierReport.Builder report, long reachedMicros) {
        Map<Long, Long> raised = new HashMap<>();
        for (ReplicaReport.Builder replica : report.getReplicasBuilderList()) {
            Long bound = byShard.getOrDefault(replica.getShardId(), unopened.remove(replica.getShardId()));
            if (bound != null) {
                replica.setHighestServed(Math.max(bound, frontier(replica)))
                        .setHighestServedAt(reachedMicros)
                        .setBoundIsFromFile(fromFile.contains(replica.getShardId()));
                raised.put(replica.getShardId(), replica.getHighestServed());
            }
        }
        byShard = raised;
    }

    void answered(FrontierReport report, FrontierReportReply reply) {
        Set<Long> doubtful = Set.copyOf(reply.getDoubtfulTableIdsList());
        for (ReplicaReport replica : report.getReplicasList()) {
            Long watermark = reply.getWatermarksMap().get(replica.getTableId());
            if (watermark != null && !doubtful.contains(replica.getTableId())) {
                byShard.merge(replica.getShardId(), Math.max(watermark, frontier(replica)), Math::max);
                fromFile.remove(replica.getShardId());
            }
        }
    }

    private static long frontier(ReplicaReportOrBuilder replica) {
        return replica.getBandsList().stream()
                .filter(band -> band.getMissingCount() == 0)
                .mapToLong(BandReport::getFrontier)
                .max()
                .orElse(0);
    }
}
