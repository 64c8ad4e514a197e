package io.minitable.gateway.admin;

import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.gateway.backup.Backups;
import io.minitable.gateway.login.Users;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.BackupJob;
import io.minitable.protocol.BackupSchedule;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The procedures about backups, as a session sees them. */
final class BackupCalls {
    static final List<Table.Field> COLUMNS = Stream.of("timestamp", "tables", "rows", "bytes")
            .map(name -> new Table.Field(name, SqlType.BIGINT))
            .toList();

    private static final int BACKUPS_A_CHAIN = 7;
    private static final int MAX_TEXT_LENGTH = 1024;

    private final StatementContext context;
    private final Backups backups;
    private final String location;

    /** @param location as the user wrote it */
    BackupCalls(StatementContext context, String location) {
        this.context = context;
        this.backups = context.services().backups();
        this.location = location;
        context.markUnrepeatable();
    }

    Result backUp(Optional<String> base, boolean waits) {
        context.awaitEarlierWrites();
        BackupJob.Builder job = job(BackupJob.Kind.BACKUP);
        base.map(this::locate).ifPresent(job::setBase);
        return run(job, waits);
    }

    Result restore(Optional<String> table, Optional<String> newName, boolean waits) {
        if (table.isEmpty() && newName.isPresent()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("new_name is for one table", "Pass table_name too.");
        }
        BackupJob.Builder job = job(BackupJob.Kind.RESTORE);
        table.map(BackupCalls::bounded).ifPresent(job::setTable);
        newName.map(Parser::parseName).map(StatementContext::userTable).ifPresent(job::setNewName);
        if (context.services().hasAdminPasswordFile()) {
            job.addKeptRoles(Users.BUILT_IN);
        }
        Result result = run(job, waits);
        // Another gateway may have finished the job.
        var _ = context.newestCatalog();
        context.markWritten();
        return result;
    }

    Result verify(boolean waits) {
        return run(job(BackupJob.Kind.VERIFY), waits);
    }

    Result drop() {
        var _ = await(backups.start(job(BackupJob.Kind.DROP)));
        return Result.done("CALL");
    }

    Result cancel() {
        backups.cancelAt(locate(location), context.cancellation(), this::notice);
        return Result.done("CALL");
    }

    Result schedule(Duration every, Optional<Duration> keep, Optional<Duration> fullEvery, Optional<Instant> starting) {
        backups.schedule(BackupSchedule.newBuilder()
                .setLocation(locate(location))
                .setEveryMicros(micros(every))
                .setFullEveryMicros(micros(fullEvery.orElse(every.multipliedBy(BACKUPS_A_CHAIN))))
                .setKeepMicros(micros(keep.orElse(Duration.ZERO)))
                .setStartingAt(micros(Duration.between(Instant.EPOCH, starting.orElse(Instant.EPOCH)))));
        return Result.done("CALL");
    }

    Result unschedule() {
        backups.unschedule(location, context.cancellation());
        return Result.done("CALL");
    }

    private static long micros(Duration time) {
        return TimeUnit.MICROSECONDS.convert(time);
    }

    private BackupJob.Builder job(BackupJob.Kind kind) {
        return BackupJob.newBuilder().setKind(kind).setLocation(locate(location));
    }

    private String locate(String written) {
        return backups.locate(bounded(written), context.cancellation());
    }

    /** The controllers store what a job was asked. */
    private static String bounded(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "a location or a name may have at most " + MAX_TEXT_LENGTH + " characters");
        }
        return text;
    }

    private Result run(BackupJob.Builder asked, boolean waits) {
        BackupJob started = backups.start(asked);
        if (!waits) {
            notice("the job has begun: minitable.backup_jobs shows its progress, and minitable.backup_history its end");
            return Result.of("CALL", Rows.map(List.of(started), _ -> Rows.row(null, null, null, null)));
        }
        BackupJob job = await(started);
        notice("the backup is of timestamp %d (%s)"
                .formatted(job.getTimestamp(), Micros.toInstant(job.getTimestamp())));
        return Result.of(
                "CALL",
                Rows.map(
                        List.of(job.getProgress()),
                        total -> Rows.row(
                                job.getTimestamp(), (long) job.getTables(), total.getRows(), total.getFileBytes())));
    }

    private BackupJob await(BackupJob started) {
        return backups.await(started, context.cancellation(), this::notice);
    }

    private void notice(String message) {
        context.session().notice(message);
        context.session().connection().output().flush();
    }
}
