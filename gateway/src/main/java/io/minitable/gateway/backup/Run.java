package io.minitable.gateway.backup;

import io.minitable.control.backup.Jobs;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupJob;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.BackupMethods;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One gateway's turn at a job. Its own thread does the work, and any other may count, cancel or ask. */
final class Run {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);
    private static final Duration SAVE_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_NOTICES = 50;

    /** A job that takes its gateways down with it must not do so for ever. */
    private static final int MAX_RUNS = 100;

    private final ControllerChannel controllers;
    private final BackupJob.Builder job;

    /** Ends when the job is no longer this run's, which then leaves all as it is for the next. */
    private final Cancellation tenure = new Cancellation();

    private final Cancellation cancellation = tenure.child();
    private volatile boolean isDeposed;

    /** @param job as the controllers have just stored it for this run */
    Run(BackupJob job, ControllerChannel controllers) {
        this.job = job.toBuilder();
        this.controllers = controllers;
        heed(job);
    }

    synchronized BackupJob job() {
        return job.build();
    }

    /** Stops the work, for a user or because the tenure has ended. */
    Cancellation cancellation() {
        return cancellation;
    }

    /** For the steps that a user cannot cancel. */
    Cancellation tenure() {
        return tenure;
    }

    boolean isDeposed() {
        return isDeposed;
    }

    void cancel() {
        cancellation.cancel(SqlState.QUERY_CANCELED.error("the job was cancelled"));
    }

    void depose() {
        isDeposed = true;
        tenure.cancel(SqlState.QUERY_CANCELED.error("this gateway has lost the job"));
    }

    /** Changes the record here. The controllers get that with the next save. */
    synchronized void edit(Consumer<BackupJob.Builder> change) {
        change.accept(job);
    }

    synchronized void notice(String message) {
        if (job.getNoticesCount() == MAX_NOTICES) {
            job.addNotices("further notices are left out");
        } else if (job.getNoticesCount() < MAX_NOTICES && !job.getNoticesList().contains(message)) {
            job.addNotices(message);
        }
    }

    /** Returns once the controllers have the changed record, which shows that the job was still this run's. Else the tenure ends. */
    void save(Consumer<BackupJob.Builder> change) {
        tenure.check();
        edit(change.andThen(next -> next.setRevision(next.getRevision() + 1)));
        BackupJob sent = job();
        try {
            BackupJob stored = tenure.await(controllers.call(BackupMethods.SAVE_JOB, sent, SAVE_TIMEOUT));
            heed(stored);
            if (stored.getRun() != sent.getRun() || stored.getRevision() != sent.getRevision()) {
                depose();
            }
        } catch (MinitableException inDoubt) {
            depose();
        }
        tenure.check();
    }

    private void heed(BackupJob stored) {
        if (stored.getMarks().getCancelled()) {
            cancel();
        }
    }

    /** Takes the job to its end, unless the tenure ends first. */
    void execute(Work work) {
        try {
            if (!job().hasFailure()) {
                attempt(work);
            }
            if (job().hasFailure()) {
                cleanUp(work);
            }
            save(next -> next.setEnded(true));
        } catch (MinitableException deposed) {
            LOG.info("Leaving the job to {} {} to its next run", Jobs.kindOf(job()), job().getLocation());
        }
    }

    private void attempt(Work work) {
        try {
            if (job().getRuns() > MAX_RUNS) {
                throw SqlState.OVERLOADED.error("the job has lost its gateway " + MAX_RUNS + " times");
            }
            work.carryOut();
        } catch (RuntimeException failure) {
            MinitableException error = MinitableException.from(failure);
            save(next -> next.setFailure(Messages.of(error)));
            LOG.warn("The job to {} {} has failed: {}", Jobs.kindOf(job()), job().getLocation(), error.getMessage());
        }
    }

    private void cleanUp(Work work) {
        try {
            work.cleanUp();
        } catch (RuntimeException failure) {
            notice("the job's unfinished files or tables may be left: " + failure.getMessage());
        }
    }
}
