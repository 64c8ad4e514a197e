package io.minitable.gateway.session;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.admin.Definitions;
import io.minitable.gateway.admin.Procedures;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.copy.CopyIn;
import io.minitable.gateway.copy.CopyOut;
import io.minitable.gateway.settings.HandOvers;
import io.minitable.gateway.statement.EarlyBinding;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Queries;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.statement.Transaction;
import io.minitable.gateway.write.Writes;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Interrupts;
import io.minitable.types.value.PgType;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plans each statement with the class for its kind, and runs it where it can be cancelled. */
final class Dispatcher {
    /** The errors that a catalog can cause when another gateway has only just changed it. */
    private static final Set<SqlState> PERHAPS_OLD_CATALOG = Set.of(
            SqlState.UNDEFINED_TABLE,
            SqlState.UNDEFINED_COLUMN,
            SqlState.SYNTAX_ERROR,
            SqlState.DATATYPE_MISMATCH,
            SqlState.NOT_IN_PREREQUISITE_STATE);

    /** A table can be truncated again while a statement starts over. */
    private static final int MAX_CATALOGS_TRIED = 100;

    private final Services services;
    private final SessionState session;
    private final Activity activity;
    private final StatementMemory memory;
    private final Portals portals;
    private final SessionCommands sessionCommands;
    private final CursorCommands cursorCommands;

    /** Of the statement that was prepared last, until something is planned. */
    private @Nullable EarlyBinding early;

    Dispatcher(
            Services services,
            SessionState session,
            Activity activity,
            StatementMemory memory,
            Portals portals,
            PreparedStatements prepared) {
        this.memory = memory;
        this.services = services;
        this.session = session;
        this.activity = activity;
        this.portals = portals;
        this.sessionCommands = new SessionCommands(session, portals, prepared);
        this.cursorCommands = new CursorCommands(this, services.memory(), portals, prepared);
    }

    Prepared prepare(Statement statement, List<PgType> declared, String shownText, int textLength) {
        requireUsable(statement);
        Cancellation cancellation = new Cancellation();
        Clock clock = session.clock();
        Plan plan = activity.run(
                cancellation,
                session.settings().statementTimeout(),
                () -> withCurrentCatalog(statement, cancellation, context -> {
                    boolean isPlain =
                            declared.isEmpty() && textLength <= KeptPlans.MAX_TEXT_LENGTH && !shownText.contains("$1");
                    early = (isPlain && statement instanceof Query query)
                            ? EarlyBinding.of(query, context.namespace(), clock).orElse(null)
                            : null;
                    return early == null
                            ? plan(statement, Parameters.toDescribe(declared), context)
                            : Queries.plan(early.bound(), context);
                }));
        List<PgType> types = new ArrayList<>(plan.parameterTypes());
        types.addAll(declared.subList(Math.min(types.size(), declared.size()), declared.size()));
        // The client sends a name for a parameter such as $1::regclass, and the cast looks it up.
        types.replaceAll(type -> type.isObjectName() ? PgType.TEXT : type);
        return new Prepared(statement, types, plan.columns(), shownText, textLength, clock);
    }

    /** Shows this text to other sessions, from now until the next. */
    void begin(String shownText) {
        activity.begin(shownText);
    }

    /** As {@link #run}, for what the client itself has asked for, which is timed. */
    void runTimed(Portal portal, Runnable reader) {
        Prepared prepared = portal.prepared();
        if (prepared != null) {
            begin(prepared.shownText());
        }
        var event = new StatementEvent(session.processId(), prepared == null ? "" : prepared.shownText());
        long startNanos = System.nanoTime();
        try {
            run(portal, reader);
        } catch (MinitableException failure) {
            ended(portal, startNanos, failure.state());
            throw failure;
        } finally {
            event.finish();
        }
        ended(portal, startNanos, null);
    }

    /** Counts a statement that was run in another way than through {@link #run}. */
    void ranElsewhere(Portal portal, @Nullable SqlState error) {
        services.meters().statements().increment();
        ended(portal, activity.statement().startedNanos(), error);
    }

    private void ended(Portal portal, long startNanos, @Nullable SqlState error) {
        long tookNanos = System.nanoTime() - startNanos;
        if (portal.statement() instanceof Statement.Write) {
            services.meters().writeLatency().record(tookNanos, TimeUnit.NANOSECONDS);
        }
        services.slowStatements().ended(session, tookNanos, error);
    }

    /** Starts the portal if it has not started, and then lets the reader take rows from it. */
    void run(Portal portal, Runnable reader) {
        run(portal, reader, () -> portals.discard(portal));
    }

    private void run(Portal portal, Runnable reader, Runnable onFailure) {
        Statement statement = requireNonNull(portal.statement());
        requireUsable(statement);
        try {
            portal.requireSound();
            activity.run(portal.cancellation(), timeout(statement), () -> {
                if (!portal.hasStarted()) {
                    services.meters().statements().increment();
                    withCurrentCatalog(statement, portal.cancellation(), context -> {
                        if (portal.isDeclared()) {
                            context.putOffRows();
                        }
                        Plan plan = plan(statement, portal.parameters(), context);
                        portals.grow(portal, memory.takeTreeBytes());
                        if (takesEffectAtOnce(statement)) {
                            context.commitEarly();
                        }
                        portal.start(plan);
                        return portal;
                    });
                }
                reader.run();
                return portal;
            });
        } catch (RuntimeException failure) {
            onFailure.run();
            throw failure;
        }
    }

    /** Outside a block, such a statement must follow the writes before it. */
    private boolean takesEffectAtOnce(Statement statement) {
        return statement instanceof Statement.Truncate
                ? !session.transaction().holdsNextTruncation()
                : statement instanceof Statement.Definition || statement instanceof Statement.Call;
    }

    /** Commits the writes that a query string or a pipeline holds. */
    void commitHeld() {
        if (session.transaction().owesCommit()) {
            var cancellation = new Cancellation();
            long _ = activity.run(
                    cancellation,
                    session.settings().changeTimeout(),
                    () -> new StatementContext(
                                    services,
                                    session,
                                    new SessionNamespace(
                                            services,
                                            session,
                                            services.cluster().catalog(),
                                            cancellation),
                                    cancellation)
                            .commitHeld());
        }
    }

    /** Starts a portal before its Execute if it queries a user's table. An error waits for that message. */
    void startAhead(Portal portal) {
        try {
            if (portal.statement() instanceof Query query && readsStoredTable(query, portal)) {
                memory.ensure(StatementMemory.toRun(requireNonNull(portal.prepared()), portal.parameterBytes()));
                session.transaction().expectMoreStatements();
                portal.markDeclared();
                run(portal, () -> {}, () -> {});
            }
        } catch (MinitableException failure) {
            portal.failLater(failure);
        }
    }

    private boolean readsStoredTable(Query query, Portal portal) {
        Parameters types =
                Parameters.toDescribe(requireNonNull(portal.prepared()).parameterTypes());
        return withCurrentCatalog(
                query, portal.cancellation(), context -> Queries.readsStoredTable(query, types, context));
    }

    Plan plan(Statement statement, Parameters parameters, StatementContext context) {
        EarlyBinding binding = early;
        early = null;
        if (binding != null && binding.holdsFor(statement, context.namespace())) {
            return Queries.plan(binding.bound(), context);
        }
        return Interrupts.checking(context.cancellation()::check, () -> bind(statement, parameters, context));
    }

    private Plan bind(Statement statement, Parameters parameters, StatementContext context) {
        return switch (statement) {
            case Query query -> Queries.plan(query, parameters, context);
            case Statement.Explain explain -> Queries.explain(explain, parameters, context);
            case Statement.Write write -> Writes.plan(write, parameters, context);
            case Statement.Copy copy ->
                copy.fromClient() ? CopyIn.plan(copy, context) : CopyOut.plan(copy, parameters, context);
            case Statement.Call call -> Procedures.plan(call, parameters, context);
            case Statement.Definition definition -> Definitions.plan(definition, parameters, context);
            case Statement.Control control ->
                cursorCommands
                        .plan(control, parameters, context)
                        .orElseGet(() -> sessionCommands.plan(control, context));
        };
    }

    /** Statements use the catalog that has reached this node, and ask the controllers only after such an error. */
    private <T> T withCurrentCatalog(
            Statement statement, Cancellation cancellation, Function<StatementContext, T> work) {
        Catalog catalog = recovers(statement) || HandOvers.mayHandOver(statement)
                ? services.cluster().catalog()
                : services.controllers().currentCatalog(cancellation);
        // That catalog may be the first to lack the user.
        requireUsable(statement);
        for (int attempt = 1; ; attempt++) {
            StatementContext context = context(statement, catalog, cancellation);
            try {
                return work.apply(context);
            } catch (MinitableException failure) {
                if (!PERHAPS_OLD_CATALOG.contains(failure.state())
                        || !context.isRepeatable()
                        || attempt == MAX_CATALOGS_TRIED) {
                    throw failure;
                }
                Catalog newest = failure.is(SqlState.UNDEFINED_TABLE) || failure.is(SqlState.UNDEFINED_COLUMN)
                        ? context.confirmedCatalog()
                        : context.newestCatalog();
                if (newest.version() == catalog.version() || !context.keepsMeaningIn(newest)) {
                    throw failure;
                }
                catalog = newest;
            }
        }
    }

    StatementContext context(Statement statement, Catalog catalog, Cancellation cancellation) {
        if (!recovers(statement) && session.transaction().status() != Transaction.Status.FAILED) {
            session.transaction().held().requireSameTables(catalog);
        }
        return new StatementContext(
                services,
                session,
                session.transaction()
                        .names(
                                new SessionNamespace(services, session, catalog, cancellation)
                                        .reportingTo(parts -> memory.coverTree(parts, cancellation)),
                                catalog),
                cancellation);
    }

    Duration timeout(Statement statement) {
        boolean changes = statement instanceof Statement.Write
                || statement instanceof Statement.Definition
                || statement instanceof Statement.Call
                || statement instanceof Statement.Commit
                || (statement instanceof Statement.Copy copy && copy.fromClient());
        return changes ? session.settings().changeTimeout() : session.settings().statementTimeout();
    }

    private static boolean recovers(Statement statement) {
        return statement instanceof Statement.Commit
                || statement instanceof Statement.Rollback
                || statement instanceof Statement.RollbackToSavepoint;
    }

    private void requireUsable(Statement statement) {
        session.require(Privilege.ANALYST, "any statement");
        session.settings().follow(session.role().get());
        if (session.transaction().status() == Transaction.Status.FAILED && !recovers(statement)) {
            throw new SqlState("25P02")
                    .error("current transaction is aborted, commands ignored until end of transaction block");
        }
    }
}
