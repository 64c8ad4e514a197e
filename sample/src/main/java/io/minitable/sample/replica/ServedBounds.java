package io.minitable.sample.replica;

import io.minitable.protocol.BandReport;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.FrontierReportReply;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.ReplicaReportOrBuilder;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * For each replica, a bound on the watermarks that can have rested on it, for controllers that may have forgotten them. It starts
 * from a watermark that was beyond doubt, and rises with every frontier that is reported after.
 */
final class ServedBounds {
    private Map<Long, Long> byShard = Map.of();
    private boolean coversAll;

    /** Whether each replica of the last report had a bound. Only the answer to the latest report can give one. */
    boolean coversAll() {
        return coversAll;
    }

    /** Call it for each report, before that is sent. A replica that is left out loses its bound. */
    void stamp(FrontierReport.Builder report, long reachedMicros) {
        Map<Long, Long> raised = new HashMap<>();
        for (ReplicaReport.Builder replica : report.getReplicasBuilderList()) {
            Long bound = byShard.get(replica.getShardId());
            if (bound != null) {
                replica.setHighestServed(Math.max(bound, frontier(replica))).setHighestServedAt(reachedMicros);
                raised.put(replica.getShardId(), replica.getHighestServed());
            }
        }
        byShard = raised;
        coversAll = raised.size() == report.getReplicasCount();
    }

    /** For the latest report only, since a later one may have had a higher frontier. */
    void answered(FrontierReport report, FrontierReportReply reply) {
        Set<Long> doubtful = Set.copyOf(reply.getDoubtfulTableIdsList());
        for (ReplicaReport replica : report.getReplicasList()) {
            Long watermark = reply.getWatermarksMap().get(replica.getTableId());
            if (watermark != null && !doubtful.contains(replica.getTableId())) {
                byShard.merge(replica.getShardId(), Math.max(watermark, frontier(replica)), Math::max);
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
