package io.minitable.gateway.admin;

import io.minitable.core.Micros;
import io.minitable.gateway.backup.Backups;
import io.minitable.gateway.login.Users;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.sql.tree.Table;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** {@code minitable.backup} and {@code minitable.restore}, as a session sees them. */
final class BackupCalls {
    static final List<Table.Field> COLUMNS = Stream.of("timestamp", "tables", "rows", "bytes")
            .map(name -> new Table.Field(name, SqlType.BIGINT))
            .toList();

    private BackupCalls() {}

    static Result backUp(StatementContext context, String location) {
        context.awaitEarlierWrites();
        context.markUnrepeatable();
        Backups.Summary summary =
                context.services().backups().backUp(location, context.cancellation(), promptNotices(context));
        return report(context, summary);
    }

    static Result restore(StatementContext context, String location, Optional<String> table) {
        context.markUnrepeatable();
        Set<String> keptRoles = context.services().hasAdminPasswordFile() ? Set.of(Users.BUILT_IN) : Set.of();
        Backups.Summary summary = context.services()
                .backups()
                .restore(location, table, keptRoles, context.cancellation(), promptNotices(context));
        context.markWritten();
        return report(context, summary);
    }

    private static Consumer<String> promptNotices(StatementContext context) {
        return message -> {
            context.session().notice(message);
            context.session().connection().output().flush();
        };
    }

    private static Result report(StatementContext context, Backups.Summary summary) {
        context.session()
                .notice("the backup is of timestamp %d (%s)"
                        .formatted(summary.timestamp(), Micros.toInstant(summary.timestamp())));
        return Result.of(
                "CALL",
                Rows.map(
                        List.of(summary),
                        only -> Rows.row(only.timestamp(), only.tables(), only.rows(), only.fileBytes())));
    }
}
