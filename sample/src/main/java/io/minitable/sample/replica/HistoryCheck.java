package io.minitable.sample.replica;

import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.Recollection;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.history.Witness;
import io.minitable.rpc.history.Witness.Verdict;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets only one history into a replica. When the source has left it, the replica starts over and the loss is told. One that
 * loses its shard will hear no tablet again, so the controllers judge what it has witnessed before its files go.
 */
final class HistoryCheck {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryCheck.class);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final SampleMeters meters;

    HistoryCheck(Environment environment, Cluster cluster, ControllerChannel controllers, SampleMeters meters) {
        this.environment = environment;
        this.controllers = controllers;
        this.cluster = cluster;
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
        } else if (verdict == Verdict.Plain.WITNESS_BEHIND && lineage.getBranchesCount() > 1) {
            // With one branch it was abridged, and the whole one follows.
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
        String note = note(replica) + (held ? ", and set its files aside" : "");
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
        Catalog catalog = cluster.catalog();
        if (history == null || catalog.version() == 0) {
            return;
        }
        boolean retired = replica.isRetired();
        List<LostWrites> losses = history.unreported();
        List<Recollection> superseded = history.superseded();
        HistoryReport.Builder report =
                HistoryReport.newBuilder().addAllLosses(losses).setCatalogVersion(catalog.version());
        Optional<Recollection> last = retired ? history.recollection(catalog) : Optional.empty();
        Stream.concat(last.stream(), superseded.stream())
                .forEach(memory -> report.addRecollections(memory.toBuilder().setNote(note(replica))));
        CompletableFuture<HistoryReportReply> told = losses.isEmpty() && report.getRecollectionsCount() == 0
                ? CompletableFuture.completedFuture(HistoryReportReply.getDefaultInstance())
                : controllers.call(KeeperMethods.REPORT_HISTORY, report.build(), REPORT_INTERVAL);
        var _ = told.thenAccept(reply -> {
            history.reported(losses, superseded);
            if (retired && replica.isRetired() && last.equals(history.recollection(catalog))) {
                // Controllers that have only just gone back may not have heard the tablets yet, and so see no fork.
                if (last.isPresent() && (reply.getForkedList().contains(0) || history.wasForgotten(catalog))) {
                    replica.condemn(Defect.LOST_HISTORY);
                }
                history.noteHandedOver();
                replica.assign(null);
            }
        });
    }

    private String note(ShardReplica replica) {
        return "%s had seen a later history in shard %d"
                .formatted(environment.self().getName(), replica.shardId());
    }
}
