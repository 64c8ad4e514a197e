package io.minitable.control.backup;

import io.micrometer.core.instrument.Gauge;
import io.minitable.control.plugin.Confirmation;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.control.plugin.PluginState;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupCommand;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupOrders;
import io.minitable.protocol.BackupProgress;
import io.minitable.protocol.BackupRecords;
import io.minitable.protocol.BackupRuns;
import io.minitable.protocol.BackupSchedule;
import io.minitable.protocol.ClockReading;
import io.minitable.protocol.Empty;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.methods.BackupMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers the gateways about backup jobs, commits the decisions one at a time, and notices the runs that have gone silent. */
public final class BackupKeeper implements ControlPlugin {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration HOLD = Duration.ofMillis(500);

    /** Well within the lease of a backup's pins, which the next run has to renew. */
    private static final Duration RUN_PATIENCE = Duration.ofSeconds(5);

    private static final int MAX_WAITING_DECISIONS = 256;
    private static final Duration SAVE_POLL = Duration.ofMillis(20);

    /** A server with a full disk never saves its catalog. */
    private static final int MAX_SAVE_POLLS = 100;

    private final ControlContext context;
    private final Loop loop;
    private final BackupLedger ledger = new BackupLedger();

    // The rest is the leader's.
    private final Map<Long, Report> reportsByJob = new HashMap<>();
    private CompletableFuture<?> lastDecision = Futures.done();
    private CompletableFuture<Void> nextChange = new CompletableFuture<>();
    private int waitingDecisions;
    private Loop.@Nullable Timer rounds;
    private volatile BackupHealth health = BackupHealth.UNKNOWN;

    private record Report(BackupProgress progress, long heardNanos) {}

    public BackupKeeper(ControlContext context) {
        this.context = context;
        this.loop = context.environment().loop();
        context.serve(BackupMethods.SAVE_JOB, this::save);
        context.serve(
                BackupMethods.REPORT_RUNS, runs -> context.confirmLeadership().thenApply(_ -> ordersFor(runs)));
        context.serve(BackupMethods.AWAIT_JOB, job -> await(job.getId()));
        context.serve(
                BackupMethods.COMMAND,
                command -> decide(now -> forCatalog(changeFor(command, now)))
                        .thenCompose(_ -> awaitSaved(context.catalog().version(), MAX_SAVE_POLLS))
                        .thenApply(_ -> Empty.getDefaultInstance()));
        context.serve(BackupMethods.LIST, _ -> context.confirmLeadership().thenApply(_ -> list()));
        Gauge.builder("minitable.control.backups.failed", () -> health.failed())
                .description(
                        "Backups, verifications and expiries that failed in the last day and have not succeeded since, on the controllers' leader")
                .register(context.environment().meters());
        Gauge.builder("minitable.control.backups.missing", () -> health.missing())
                .description(
                        "Schedules with no good backup for two periods, or 1 for tables with neither a schedule nor a backup in eight days, on the controllers' leader")
                .register(context.environment().meters());
    }

    @Override
    public String name() {
        return "backups";
    }

    @Override
    public PluginState state() {
        return ledger;
    }

    @Override
    public PluginState newDraft() {
        return new BackupLedger();
    }

    /** Schedules are watched even while no gateway is up. */
    @Override
    public void lead() {
        if (!ledger.schedules().isEmpty()) {
            keepRounds();
        }
    }

    @Override
    public void follow() {
        if (rounds != null) {
            rounds.cancel();
            rounds = null;
        }
        reportsByJob.clear();
        health = BackupHealth.UNKNOWN;
    }

    private void keepRounds() {
        if (rounds == null) {
            rounds = loop.every(INTERVAL, this::round);
        }
    }

    private void round() {
        var _ = decide(now -> {
            health = BackupHealth.of(ledger, !context.catalog().tables().isEmpty(), now);
            BackupRecords.Builder change = BackupRecords.newBuilder();
            // Any one server may be the last to remember that a schedule was ended, and expiry is in no hurry.
            boolean mayExpire = !ledger.schedules().isEmpty() && context.confirmation() == Confirmation.ALL;
            for (BackupSchedule schedule : schedules()) {
                var scheduler =
                        new Scheduler(ledger, schedule, now, context.clock().getUnmeasuredMicros());
                if (mayExpire) {
                    scheduler.addDueJobs(change, context.environment()::entropy);
                } else {
                    scheduler.addDueBackup(change, context.environment()::entropy);
                }
            }
            return change.build();
        });
    }

    private List<BackupSchedule> schedules() {
        return ledger.schedules().stream()
                .map(stored ->
                        Schedules.asMeant(stored, context.catalog().state().getScheduleChangesList()))
                .toList();
    }

    /** Each decision is made on the ledger as all the earlier ones have left it, and is given the cluster's time. */
    private CompletableFuture<?> decide(LongFunction<BackupRecords> decision) {
        if (waitingDecisions >= MAX_WAITING_DECISIONS) {
            return CompletableFuture.failedFuture(
                    new NotLeaderException(context.environment().self().getAddress()));
        }
        waitingDecisions++;
        CompletableFuture<?> earlier = lastDecision;
        CompletableFuture<Void> over = new CompletableFuture<>();
        lastDecision = over;
        return earlier.thenCompose(_ -> commit(decision.apply(context.clock().getNowMicros())))
                .whenComplete((_, _) -> loop.execute(() -> {
                    waitingDecisions--;
                    Futures.complete(over);
                }));
    }

    private CompletableFuture<Void> commit(BackupRecords change) {
        if (change.equals(BackupRecords.getDefaultInstance())) {
            return context.confirmLeadership();
        }
        return context.propose(this, change.toByteString()).thenRun(() -> {
            CompletableFuture<Void> changed = nextChange;
            nextChange = new CompletableFuture<>();
            Futures.complete(changed);
        });
    }

    private CompletableFuture<BackupJob> save(BackupJob asked) {
        return decide(now -> {
                    ClockReading clock = context.clock();
                    BackupRecords change = JobRules.save(
                            ledger, JobRules.afterBreak(ledger, asked, clock.getUnbrokenSinceMicros()), now);
                    return JobRules.withUnmeasured(change, asked.getId(), clock.getUnmeasuredMicros());
                })
                .thenApply(_ -> {
                    BackupJob stored = require(asked.getId());
                    if (stored.getEnded()) {
                        reportsByJob.remove(stored.getId());
                        round();
                    } else if (stored.getRun() == asked.getRun()) {
                        reportsByJob.put(stored.getId(), new Report(stored.getProgress(), loop.nanoTime()));
                    }
                    return stored;
                });
    }

    private BackupRecords changeFor(BackupCommand command, long now) {
        return switch (command.getCommandCase()) {
            case CANCEL_JOB_ID -> JobRules.cancel(ledger, job -> job.getId() == command.getCancelJobId());
            case SCHEDULE -> Schedules.set(ledger, command.getSchedule(), now);
            case UNSCHEDULE -> Schedules.end(ledger, command.getUnschedule());
            case COMMAND_NOT_SET -> throw SqlState.FEATURE_NOT_SUPPORTED.error("unknown command about backups");
        };
    }

    private BackupRecords forCatalog(BackupRecords change) {
        return change.getSchedulesCount() + change.getRemovedSchedulesCount() > 0
                ? change.toBuilder().setForCatalog(true).build()
                : change;
    }

    private CompletableFuture<Void> awaitSaved(long catalogVersion, int polls) {
        return polls == 0 || context.isSavedByServers(catalogVersion)
                ? Futures.done()
                : loop.after(SAVE_POLL).thenCompose(_ -> awaitSaved(catalogVersion, polls - 1));
    }

    private BackupOrders ordersFor(BackupRuns reported) {
        keepRounds();
        BackupOrders.Builder orders = BackupOrders.newBuilder();
        for (BackupRuns.Run run : reported.getRunsList()) {
            Optional<BackupJob> job = ledger.job(run.getJobId()).filter(stored -> stored.getRun() == run.getRun());
            if (job.isEmpty()) {
                orders.addDeposedRuns(run.getRun());
            } else if (!job.get().getEnded()) {
                reportsByJob.put(run.getJobId(), new Report(run.getProgress(), loop.nanoTime()));
                if (job.get().getMarks().getCancelled()) {
                    orders.addCancelledRuns(run.getRun());
                }
            }
        }
        for (BackupJob job : ledger.running()) {
            boolean isUnattended =
                    job.getRun() == 0 || loop.nanoTime() - reportOf(job).heardNanos() > RUN_PATIENCE.toNanos();
            if (isUnattended && !awaitsWitnesses(job)) {
                orders.addUnattended(job);
            }
        }
        return orders.build();
    }

    /** The tablet servers may remember that a restore has ended. */
    private boolean awaitsWitnesses(BackupJob job) {
        return job.getKind() == BackupJob.Kind.RESTORE
                && !job.getMarks().getCancelled()
                && context.confirmation() == Confirmation.TOO_FEW;
    }

    /** A new leader gives each run the whole time to report. */
    private Report reportOf(BackupJob running) {
        return reportsByJob.computeIfAbsent(running.getId(), _ -> new Report(running.getProgress(), loop.nanoTime()));
    }

    private CompletableFuture<BackupJob> await(long id) {
        return context.confirmLeadership()
                .thenCompose(_ -> require(id).getEnded()
                        ? Futures.done()
                        : CompletableFuture.anyOf(nextChange, loop.after(HOLD)).thenRun(() -> {}))
                .thenApply(_ -> withProgress(require(id)));
    }

    private BackupRecords list() {
        return BackupRecords.newBuilder()
                .addAllJobs(ledger.jobs().stream().map(this::withProgress).toList())
                .addAllSchedules(schedules())
                .build();
    }

    private BackupJob withProgress(BackupJob job) {
        Report report = reportsByJob.get(job.getId());
        return report == null || job.getEnded()
                ? job
                : job.toBuilder().setProgress(report.progress()).build();
    }

    private BackupJob require(long id) {
        return ledger.job(id)
                .orElseThrow(() -> SqlState.OUTCOME_UNKNOWN.error(
                        "the controllers no longer know the job", "Look for the manifest, or for the tables."));
    }
}
