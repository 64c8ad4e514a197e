package io.minitable.gateway.session;

import io.minitable.core.SqlState;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.wire.Formats;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Cursors and prepared statements as SQL names them. They share their names with the protocol's own. */
final class CursorCommands {
    /** The least that a statement made by PREPARE counts for, in characters, and a cursor, in bytes. */
    private static final int MIN_SIZE = 4096;

    private final Dispatcher dispatcher;

    private final MemoryAccount memory;
    private final Portals portals;
    private final PreparedStatements prepared;

    CursorCommands(Dispatcher dispatcher, MemoryAccount memory, Portals portals, PreparedStatements prepared) {
        this.memory = memory;
        this.dispatcher = dispatcher;
        this.portals = portals;
        this.prepared = prepared;
    }

    /** Empty if the statement is about something else. */
    Optional<Plan> plan(Statement.Control statement, Parameters parameters, StatementContext context) {
        return Optional.ofNullable(
                switch (statement) {
                    case Statement.DeclareCursor declare -> declare(declare, parameters, context);
                    case Statement.Fetch fetch -> fetch.move() ? move(fetch) : fetch(fetch);
                    case Statement.CloseCursor close -> Plan.command("CLOSE CURSOR", () -> close(close.name()));
                    case Statement.Prepare prepare -> Plan.command("PREPARE", () -> prepare(prepare));
                    case Statement.Execute execute -> execute(execute, parameters, context);
                    case Statement.Deallocate deallocate ->
                        Plan.command(
                                deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE",
                                () -> deallocate(deallocate.name()));
                    default -> null;
                });
    }

    private Plan declare(Statement.DeclareCursor declare, Parameters parameters, StatementContext context) {
        List<PgType> types = parameters.values() == null
                ? dispatcher.plan(declare.query(), parameters, context).parameterTypes()
                : parameters.types();
        return new Plan(types, null, () -> {
            if (!declare.hold()) {
                context.session().transaction().requireBlock("DECLARE CURSOR");
            }
            Portal cursor =
                    new Portal(declare.query(), parameters, declare.binary() ? Formats.BINARY : Formats.TEXT, null);
            cursor.markDeclared();
            long sizeBytes = Math.max(MIN_SIZE, PreparedStatements.BYTES_PER_CHARACTER * declare.textLength())
                    + cursor.parameterBytes();
            portals.add(declare.name(), cursor, declare.hold(), sizeBytes);
            dispatcher.run(cursor, () -> {});
            return Result.done("DECLARE CURSOR");
        });
    }

    private Plan fetch(Statement.Fetch fetch) {
        Portal cursor = portals.get(fetch.cursor());
        return new Plan(
                List.of(), cursor.columns(), () -> new Result(take(cursor, fetch.rows()), count -> "FETCH " + count));
    }

    private Plan move(Statement.Fetch move) {
        return new Plan(List.of(), null, () -> {
            Rows rows = take(portals.get(move.cursor()), move.rows());
            long count = 0;
            while (rows.next() != null) {
                count++;
            }
            return Result.done("MOVE " + count);
        });
    }

    /** A count of 0 gives the current row again. */
    private Rows take(Portal cursor, long count) {
        cursor.finishFetch();
        if (count == 0) {
            return Rows.of(cursor.current());
        }
        FetchedRows rows = new FetchedRows(rowsOf(cursor), count, memory.claim(Use.KEPT));
        cursor.promiseTo(rows);
        return rows;
    }

    private Rows rowsOf(Portal cursor) {
        AtomicReference<@Nullable Object @Nullable []> row = new AtomicReference<>();
        return () -> {
            dispatcher.run(cursor, () -> row.set(cursor.next()));
            return row.get();
        };
    }

    private void close(@Nullable String name) {
        if (name == null) {
            portals.closeAll();
        } else {
            Portal cursor = portals.get(name);
            cursor.finishOpenFetch();
            portals.discard(cursor);
        }
    }

    private void prepare(Statement.Prepare prepare) {
        if (!(prepare.statement() instanceof Query || prepare.statement() instanceof Statement.Write)) {
            throw SqlState.SYNTAX_ERROR.error("only a query, INSERT, UPDATE or DELETE can be prepared");
        }
        List<PgType> declared = prepare.parameterTypes().stream()
                .map(name -> Binder.sqlType(name).kind())
                .toList();
        int textLength = Math.max(MIN_SIZE, prepare.textLength());
        prepared.add(
                prepare.name(),
                dispatcher.prepare(prepare.statement(), declared, "EXECUTE " + prepare.name(), textLength));
    }

    private Plan execute(Statement.Execute execute, Parameters parameters, StatementContext context) {
        Prepared target = prepared.toRun(execute.name());
        Statement statement = target.statement();
        if (statement == null
                || statement instanceof Statement.Execute
                || execute.arguments().size() != target.parameterTypes().size()) {
            throw SqlState.SYNTAX_ERROR.error(
                    "wrong number of parameters for prepared statement \"" + execute.name() + "\"");
        }
        BoundQuery arguments = context.bindValues(execute.arguments(), target.parameterTypes(), parameters);
        return new Plan(arguments.parameterTypes(), target.columns(), () -> {
            context.requireNoReadPastSample(arguments);
            Plan plan = dispatcher.plan(statement, target.with(context.values(arguments)), context);
            target.requireSameColumns(plan.columns());
            return plan.action().get();
        });
    }

    private void deallocate(@Nullable String name) {
        if (name == null) {
            prepared.clear();
        } else {
            Prepared _ = prepared.get(name);
            prepared.remove(name);
        }
    }
}
