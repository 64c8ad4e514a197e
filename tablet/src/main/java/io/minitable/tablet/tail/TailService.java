package io.minitable.tablet.tail;

import io.minitable.core.KeyRange;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.tablet.replica.PartTimes;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Answers gateways' requests for tails and limits, and keeps those of a table current for a day after the last one. */
public final class TailService {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final Duration KEPT_FOR = Duration.ofDays(1);
    private static final int MAX_SCANS = 2;

    private final Environment environment;
    private final Replicas replicas;
    private final Worker scanner;
    private final Worker folder;
    private final Map<Long, Wanted> tables = new TreeMap<>();
    private int scans;

    private record Wanted(TableTails tails, long askedAtNanos) {}

    private TailService(Environment environment, Replicas replicas) {
        this.environment = environment;
        this.replicas = replicas;
        this.scanner = environment.newBackgroundWorker("tablet-tail-scan", MAX_SCANS);
        this.folder = environment.newWorker("tablet-tail", 1);
    }

    /** Starts serving, on the tablets' loop. */
    public static void start(Environment environment, Replicas replicas) {
        var service = new TailService(environment, replicas);
        environment.rpc().serve(QueryMethods.TAILS, service::serve);
        environment.loop().every(INTERVAL, service::maintain);
        replicas.onCommitsChange(service::noteCommits);
    }

    private CompletableFuture<TailsReply> serve(TailsRequest request) {
        Wanted known = tables.get(request.getTableId());
        TableTails tails;
        if (known != null
                && known.tails.schema().columns().size() >= request.getSchema().getColumnsCount()) {
            tails = known.tails;
        } else {
            if (known != null) {
                known.tails.close(replicasOf(request.getTableId()));
            }
            tails = new TableTails(Messages.schema(request.getSchema()), folder, environment);
        }
        tables.put(request.getTableId(), new Wanted(tails, environment.loop().nanoTime()));
        maintain(request.getTableId(), tails);
        return tails.reply(request);
    }

    private void maintain() {
        new TreeMap<>(tables).forEach((tableId, wanted) -> {
            if (environment.loop().nanoTime() - wanted.askedAtNanos > KEPT_FOR.toNanos()) {
                wanted.tails.close(replicasOf(tableId));
                tables.remove(tableId);
            } else {
                maintain(tableId, wanted.tails);
            }
        });
    }

    private void noteCommits(Replica replica) {
        Wanted wanted = tables.get(replica.tableId());
        if (wanted != null
                && replica.tablet().parts().all().stream()
                        .anyMatch(part -> part.isDecided() && PartTimes.isShownAhead(part))) {
            environment.loop().execute(wanted.tails::previewCommits);
        }
    }

    private List<Replica> replicasOf(long tableId) {
        return replicas.serving(tableId, KeyRange.ALL)
                .filter(replica -> !replica.isSealed())
                .toList();
    }

    private void maintain(long tableId, TableTails tails) {
        tails.retain(replicasOf(tableId));
        tails.foldWhenIdle();
        tails.previewCommits();
        if (scans < MAX_SCANS) {
            tails.scanNext(scanner).ifPresent(scan -> {
                scans++;
                // After a failure the next try waits for the timer.
                scan.whenComplete((_, _) -> scans--).thenRun(this::maintain);
            });
        }
    }
}
