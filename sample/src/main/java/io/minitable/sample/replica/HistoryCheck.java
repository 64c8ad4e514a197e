package io.minitable.sample.replica;

import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.history.Witness;
import io.minitable.rpc.history.Witness.Verdict;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets only one history into a replica. When the source has left it, the replica starts over and the loss is told. */
final class HistoryCheck {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCheck.class);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final ControllerChannel controllers;
    private final SampleMeters meters;

    HistoryCheck(Environment environment, ControllerChannel controllers, SampleMeters meters) {
        this.environment = environment;
        this.controllers = controllers;
        this.meters = meters;
    }

    void start(Replicas replicas) {
        environment.loop().every(REPORT_INTERVAL, () -> replicas.all().forEach(this::report));
    }

    /** Whether the replica, which is open, may take rows of this lineage. */
    boolean admits(ShardReplica replica, OpenReplica open, KeySpan span, Lineage lineage) {
        KeyRange keys = Messages.range(span);
        Witness witness = open.history().witness();
        Verdict verdict = witness.hear(keys, lineage);
        if (verdict instanceof Verdict.Forked(List<LostWrites> losses)) {
            noteLosses(replica, open, losses);
        } else if (verdict == Verdict.Plain.WITNESS_BEHIND && lineage.getBranchesCount() >= Lineages.MAX_BRANCHES) {
            witness.forget(keys);
            if (open.mayHold(keys)) {
                replica.condemn(Defect.UNVERIFIABLE);
            }
        }
        return verdict == Verdict.Plain.AGREED;
    }

    /** The first tablet to show a loss empties the store, so it mostly holds nothing of the others that do. */
    private void noteLosses(ShardReplica replica, OpenReplica open, List<LostWrites> losses) {
        boolean held = losses.stream().anyMatch(loss -> open.mayHold(Messages.range(loss.getKeys())));
        String note = "%s had seen a later history in shard %d%s"
                .formatted(environment.self().getName(), replica.shardId(), held ? ", and set its files aside" : "");
        for (LostWrites loss : losses) {
            LOG.error(
                    "Acknowledged writes were lost. The keys {} have gone back to {}, though they had reached {}: {}",
                    Messages.range(loss.getKeys()),
                    Micros.toInstant(loss.getFrom()),
                    Micros.toInstant(loss.getTo()),
                    note);
            meters.lostHistories().increment();
            open.history()
                    .addUnreported(loss.toBuilder()
                            .setTableId(open.tableId())
                            .addNotes(note)
                            .build());
        }
        if (held) {
            replica.condemn(Defect.LOST_HISTORY);
        }
    }

    private void report(ShardReplica replica) {
        ShardHistory history = replica.history();
        List<LostWrites> losses = history == null ? List.of() : history.unreported();
        if (history != null && !losses.isEmpty()) {
            controllers
                    .call(
                            KeeperMethods.REPORT_HISTORY,
                            HistoryReport.newBuilder().addAllLosses(losses).build(),
                            REPORT_INTERVAL)
                    .thenRun(() -> history.reported(losses));
        }
    }
}
