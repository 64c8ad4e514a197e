package io.minitable.gateway.session;

import static io.minitable.gateway.settings.SessionSettings.IN_TRANSACTION;

import io.minitable.gateway.admin.BlockCommit;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.Transaction;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.function.Sql;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements about a session's settings and transaction. */
final class SessionCommands {

    private static final String ALL = "all";

    private final SessionState session;
    private final SessionSettings settings;
    private final Transaction transaction;
    private final Portals portals;
    private final PreparedStatements prepared;

    SessionCommands(SessionState session, Portals portals, PreparedStatements prepared) {
        this.session = session;
        this.settings = session.settings();
        this.transaction = session.transaction();
        this.portals = portals;
        this.prepared = prepared;
    }

    Plan plan(Statement.Control statement, StatementContext context) {
        return switch (statement) {
            case Statement.SetSetting set -> Plan.command("SET", () -> set(set));
            case Statement.Reset reset -> Plan.command("RESET", () -> reset(reset.name()));
            case Statement.Show show -> show.name().equals(ALL) ? showAll() : show(show.name());
            case Statement.Discard discard ->
                Plan.command(
                        "DISCARD " + discard.what().toUpperCase(Locale.ROOT), () -> discard(discard.what(), context));
            case Statement.Begin begin -> Plan.command(begin.tag(), () -> begin(begin.modes()));
            case Statement.SetTransaction set -> Plan.command("SET", () -> setModes(set.modes(), set.session()));
            case Statement.Commit _ -> end(transaction.status() != Transaction.Status.FAILED, context);
            case Statement.Rollback _ -> end(false, context);
            case Statement.Savepoint save ->
                Plan.command("SAVEPOINT", () -> transaction.save(save.name(), portals.opened()));
            case Statement.ReleaseSavepoint release ->
                Plan.command("RELEASE", () -> transaction.release(release.name()));
            case Statement.RollbackToSavepoint back ->
                Plan.command("ROLLBACK", () -> portals.closeAllAfter(transaction.rollBackTo(back.name())));
            case Statement.Unlisten _ -> Plan.command("UNLISTEN", () -> {});
            case Statement.Upkeep upkeep ->
                Plan.command(upkeep.isVacuum() ? "VACUUM" : "ANALYZE", () -> checkNames(upkeep, context));
            default -> throw new IllegalArgumentException("not about settings or the transaction: " + statement);
        };
    }

    /** It has nothing to do, and only fails where PostgreSQL's would. */
    private void checkNames(Statement.Upkeep upkeep, StatementContext context) {
        if (upkeep.isVacuum() && context.isInBlock()) {
            throw IN_TRANSACTION.error("VACUUM cannot run inside a transaction block");
        }
        for (Statement.Upkeep.Target target : upkeep.tables()) {
            String columns = target.columns().stream().map(Sql::identifier).collect(Collectors.joining(", "));
            String table = Stream.of(target.table().schema(), target.table().name())
                    .filter(Objects::nonNull)
                    .map(Sql::identifier)
                    .collect(Collectors.joining("."));
            var _ = Binder.bindQuery(
                    Parser.parseQuery("SELECT " + (columns.isEmpty() ? "1" : columns) + " FROM " + table),
                    context.namespace(),
                    Parameters.NONE);
        }
    }

    private void set(Statement.SetSetting set) {
        if (set.local() && transaction.status() == Transaction.Status.NO_BLOCK) {
            session.warn(
                    Transaction.NO_TRANSACTION, "outside a transaction block, SET LOCAL ends with its query string");
        }
        settings.set(set.name(), set.value(), set.local());
    }

    private void reset(String name) {
        if (name.equals(ALL)) {
            settings.resetAll();
        } else {
            settings.set(name, null, false);
        }
    }

    private Plan show(String name) {
        return new Plan(
                List.of(),
                Plan.textFields(SessionSettings.spelling(name)),
                () -> Result.of("SHOW", List.<@Nullable Object[]>of(Rows.row(settings.get(name)))));
    }

    private Plan showAll() {
        return new Plan(
                List.of(),
                Plan.textFields("name", "setting", "description"),
                () -> Result.of(
                        "SHOW",
                        Rows.map(
                                KnownSettings.all(), known -> Rows.row(known.name(), settings.get(known.name()), ""))));
    }

    private void discard(String what, StatementContext context) {
        Catalog seen = context.held()
                .definitions()
                .applyTo(context.services().cluster().catalog());
        boolean hasTables = !session.temporaries().isEmpty()
                || seen.relationNames()
                        .anyMatch(name -> session.temporaries().nameOf(name).isPresent());
        if (!what.equals(ALL) && !(what.equals("temp") && hasTables)) {
            return;
        }
        if (transaction.status() != Transaction.Status.NO_BLOCK) {
            throw IN_TRANSACTION.error(
                    "DISCARD " + what.toUpperCase(Locale.ROOT) + " cannot run inside a transaction block");
        }
        if (hasTables) {
            context.commitHeld();
            context.markWritten();
        }
        session.temporaries().discard();
        session.quota().close();
        if (!what.equals(ALL)) {
            return;
        }
        settings.resetAll();
        settings.publish(KnownSettings.LAST_WATERMARK, "");
        portals.closeAll();
        prepared.clear();
    }

    private void begin(Statement.TransactionModes modes) {
        if (transaction.status() == Transaction.Status.IN_BLOCK) {
            session.warn(IN_TRANSACTION, "there is already a transaction in progress");
        }
        transaction.begin();
        setModes(modes, false);
    }

    private void setModes(Statement.TransactionModes modes, boolean forSession) {
        String prefix = forSession ? KnownSettings.DEFAULT_PREFIX : "";
        if (modes.isolation() != null) {
            settings.set(prefix + KnownSettings.ISOLATION, modes.isolation(), !forSession);
        }
        if (modes.readOnly() != null) {
            settings.set(prefix + KnownSettings.READ_ONLY, modes.readOnly().toString(), !forSession);
        }
    }

    private Plan end(boolean commit, StatementContext context) {
        return Plan.command(commit ? "COMMIT" : "ROLLBACK", () -> {
            if (transaction.status() == Transaction.Status.NO_BLOCK) {
                session.warn(Transaction.NO_TRANSACTION, "there is no transaction in progress");
            }
            if (commit) {
                context.commitHeld();
                transaction.commitBlock(block -> BlockCommit.run(block, context));
            }
            portals.endTransaction(commit);
            if (commit) {
                transaction.commit();
            } else {
                transaction.rollBack();
            }
        });
    }
}
