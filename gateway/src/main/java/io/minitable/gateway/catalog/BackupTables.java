package io.minitable.gateway.catalog;

import static io.minitable.gateway.statement.Rows.row;

import com.google.common.base.Strings;
import io.minitable.control.backup.Jobs;
import io.minitable.core.Micros;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.protocol.BackupJob;
import io.minitable.types.value.Interval;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The system tables about backups. Only an admin sees locations, and the messages that may quote them. */
final class BackupTables {
    static final SystemTable JOBS = SystemTable.of(
            Schema.MINITABLE.sqlName(),
            "backup_jobs",
            "kind text, location text, gateway text, timestamp int8, rows int8, bytes int8, progress float8",
            view -> Rows.map(jobs(view, false), job -> running(view, job)));

    static final SystemTable HISTORY = SystemTable.of(
            Schema.MINITABLE.sqlName(),
            "backup_history",
            """
            kind text, location text, incremental_from text, schedule text, state text, started_at timestamptz,
            ended_at timestamptz, verified_at timestamptz, timestamp int8, rows int8, bytes int8, detail text""",
            view -> Rows.map(jobs(view, true), job -> ended(view, job)));

    static final SystemTable SCHEDULES = SystemTable.of(
            Schema.MINITABLE.sqlName(),
            "backup_schedules",
            "location text, every interval, keep interval, full_every interval, next_at timestamptz",
            view -> Rows.map(
                    view.await(view.services().backups().list()).getSchedulesList(),
                    schedule -> row(
                            forAdmin(view, schedule.getLocation()),
                            interval(schedule.getEveryMicros()),
                            interval(schedule.getKeepMicros()),
                            interval(schedule.getFullEveryMicros()),
                            time(Jobs.nextBackupAt(schedule)))));

    private static final long MICROS_A_DAY = TimeUnit.DAYS.toMicros(1);

    private BackupTables() {}

    private static List<BackupJob> jobs(SessionView view, boolean ended) {
        return view.await(view.services().backups().list()).getJobsList().stream()
                .filter(job -> job.getEnded() == ended)
                .toList();
    }

    private static @Nullable Object[] running(SessionView view, BackupJob job) {
        return row(
                Jobs.kindOf(job),
                forAdmin(view, job.getLocation()),
                Strings.emptyToNull(job.getGateway()),
                job.getTimestamp() == 0 ? null : job.getTimestamp(),
                job.getProgress().getRows(),
                job.getProgress().getFileBytes(),
                job.getProgress().getFraction());
    }

    private static @Nullable Object[] ended(SessionView view, BackupJob job) {
        List<String> details = new ArrayList<>(job.getNoticesList());
        if (job.hasFailure()) {
            details.addFirst(
                    job.getFailure().getSqlState() + ": " + job.getFailure().getMessage());
        }
        return row(
                Jobs.kindOf(job),
                forAdmin(view, job.getLocation()),
                forAdmin(view, job.getBase()),
                forAdmin(view, job.getSchedule()),
                Jobs.stateOf(job),
                time(job.getMarks().getStartedAt()),
                time(job.getMarks().getEndedAt()),
                time(job.getMarks().getVerifiedAt()),
                job.getTimestamp() == 0 ? null : job.getTimestamp(),
                job.getProgress().getRows(),
                job.getProgress().getFileBytes(),
                forAdmin(view, String.join("; ", details)));
    }

    private static @Nullable String forAdmin(SessionView view, String text) {
        return view.session().privilege() == Privilege.ADMIN ? Strings.emptyToNull(text) : null;
    }

    static @Nullable Instant time(long micros) {
        return micros == 0 ? null : Micros.toInstant(micros);
    }

    static @Nullable Interval interval(long micros) {
        return micros == 0 ? null : new Interval(0, (int) (micros / MICROS_A_DAY), micros % MICROS_A_DAY);
    }
}
