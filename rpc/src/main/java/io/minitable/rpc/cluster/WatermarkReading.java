package io.minitable.rpc.cluster;

import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.SqlState;
import io.minitable.protocol.TableWatermark;
import io.minitable.protocol.WatermarkReply;
import java.util.OptionalLong;
import java.util.Set;

/** The keeper's answer to one linearizable read, or what it has {@linkplain WatermarkOffers offered}. Immutable, so any thread may use it. */
public final class WatermarkReading {
    private final WatermarkReply reply;
    private final Catalog catalog;
    private final ClusterClock clock;
    private final Set<Long> nearNodeIds;

    /** A reading whose {@code clock} has observed the reply. */
    public WatermarkReading(WatermarkReply reply, Catalog catalog, ClusterClock clock, Set<Long> nearNodeIds) {
        this.nearNodeIds = nearNodeIds;
        this.reply = reply;
        this.catalog = catalog;
        this.clock = clock;
    }

    WatermarkReply reply() {
        return reply;
    }

    /** A catalog at least as new as the watermarks, from which to take the shards. */
    public Catalog catalog() {
        return catalog;
    }

    /** Whether the table's watermark covers all the hashes of the row sample at this rate. */
    public boolean isReady(long tableId, Rate rate) {
        return isReady(tableId, Sample.ofRows(rate));
    }

    public boolean isReady(long tableId, Sample sample) {
        return new ReadyBands(table(tableId)).cover(sample);
    }

    /** Whether the table has a watermark of at least this. */
    public boolean hasReached(long tableId, long minimum) {
        return !table(tableId).getInDoubt() && table(tableId).getWatermark() >= minimum;
    }

    /** Whether the table's samples can be read at the timestamp. That holds even if a later watermark may have been forgotten. */
    public boolean covers(long tableId, long timestamp) {
        return table(tableId).getWatermark() >= timestamp;
    }

    /** The table's watermark, which counts only for the rates that are {@link #isReady ready}. Fails with 57P03 if it is in doubt. */
    public long watermark(long tableId) {
        if (table(tableId).getInDoubt()) {
            throw SqlState.UNAVAILABLE.error(
                    "the controllers may have forgotten the latest watermark of table \"%s\", and it has had no newer one"
                            .formatted(catalog.table(tableId)
                                    .map(Catalog.Table::name)
                                    .orElse("")),
                    ("They were restarted, restored or forced. minitable.samples says what holds the watermark back. To read the"
                                    + " last one that they know, SET minitable.read_at = %d and minitable.on_stale = 'mark'.")
                            .formatted(table(tableId).getWatermark()));
        }
        return table(tableId).getWatermark();
    }

    /** Roughly how many rows a ready row sample has. */
    public long approximateRows(long tableId, Rate rate) {
        return approximateRows(tableId, Sample.ofRows(rate));
    }

    public long approximateRows(long tableId, Sample sample) {
        return new ReadyBands(table(tableId)).approximateRows(sample);
    }

    /** Whether this replica was silent, incomplete or far behind, so that it is best tried last. */
    public boolean isLagging(long tableId, long shardId, long nodeId) {
        return table(tableId).getLaggingList().stream()
                .anyMatch(replica -> replica.getShardId() == shardId && replica.getNodeId() == nodeId);
    }

    /** Whether the sample server is in this gateway's zone, so that its answers cross no link between zones. */
    public boolean isNear(long nodeId) {
        return nearNodeIds.contains(nodeId);
    }

    /** No less than the age, as of this call, of any write to these tables above the timestamp. Empty if that is unknown. */
    public OptionalLong maxAgeMicros(long timestamp) {
        OptionalLong age = ageByClock(timestamp);
        long leadMicros = 0;
        for (TableWatermark table : reply.getTablesList()) {
            if (timestamp < table.getAgedSince()) {
                return OptionalLong.empty();
            }
            leadMicros = Math.max(leadMicros, Leads.microsFrom(table.getLeadsList(), timestamp));
        }
        return age.isEmpty() ? age : OptionalLong.of(age.getAsLong() + leadMicros);
    }

    /** Whether the timestamp has no age since the cluster's clock has had a break, and not only since a table's own time began later. */
    public boolean isBeforeBreak(long timestamp) {
        return ageByClock(timestamp).isEmpty();
    }

    private OptionalLong ageByClock(long timestamp) {
        return clock.maxAgeMicros(ClusterClock.eraOf(reply.getClock()), timestamp);
    }

    private TableWatermark table(long tableId) {
        return reply.getTablesList().stream()
                .filter(table -> table.getTableId() == tableId)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("table " + tableId + " was not asked for"));
    }
}
