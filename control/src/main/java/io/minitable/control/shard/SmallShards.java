package io.minitable.control.shard;

import io.minitable.control.keeper.Reports;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds neighbouring shards that have long had, together, far fewer rows than would make one split. */
final class SmallShards {
    private static final int SHARE_OF_A_SPLIT = 4;

    private final Reports reports;
    private final Settings settings;
    private final Map<Long, Long> smallSinceNanos = new HashMap<>();

    SmallShards(Reports reports, Settings settings) {
        this.reports = reports;
        this.settings = settings;
    }

    private long maxRows() {
        return settings.get(LiveSettings.SHARD_ROWS) / SHARE_OF_A_SPLIT;
    }

    /** A shard's rows mean nothing while it is silent, or a sample is being filled. */
    void observe(List<TableDescriptor> tables, long nowNanos) {
        Set<Long> smallIds = tables.stream()
                .filter(table -> table.getBandsCount() > 0
                        && table.getBandsList().stream().allMatch(BandDescriptor::getReady))
                .flatMap(table -> table.getShardsList().stream()
                        .filter(shard ->
                                !reports.spans(shard, table.getBandsList()).isEmpty()))
                .filter(shard -> reports.rows(shard) <= maxRows())
                .map(ShardDescriptor::getId)
                .collect(Collectors.toSet());
        smallSinceNanos.keySet().retainAll(smallIds);
        smallIds.forEach(id -> smallSinceNanos.putIfAbsent(id, nowNanos));
    }

    /** The first run of two or more that crosses no boundary of an operator's. */
    Optional<List<ShardDescriptor>> run(List<ShardDescriptor> shards, long nowNanos) {
        List<ShardDescriptor> run = new ArrayList<>();
        Counterparts counterparts = new Counterparts(shards);
        Duration patience = settings.get(LiveSettings.MERGE_PATIENCE);
        long rows = 0;
        for (ShardDescriptor shard : shards) {
            boolean small = nowNanos - smallSinceNanos.getOrDefault(shard.getId(), nowNanos) > patience.toNanos()
                    && counterparts.isAtRest(shard);
            if (!small || shard.getPinned() || rows + reports.rows(shard) > maxRows()) {
                if (run.size() > 1) {
                    break;
                }
                run.clear();
                rows = 0;
            }
            if (small) {
                run.add(shard);
                rows += reports.rows(shard);
            }
        }
        return Optional.of(run).filter(found -> found.size() > 1);
    }
}
