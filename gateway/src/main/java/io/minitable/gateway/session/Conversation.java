package io.minitable.gateway.session;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.settings.HandOvers;
import io.minitable.gateway.statement.InParallel;
import io.minitable.gateway.statement.LocksLostException;
import io.minitable.gateway.statement.RowSender;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.StatementText;
import io.minitable.gateway.statement.Transaction;
import io.minitable.gateway.wire.Formats;
import io.minitable.gateway.wire.Frame;
import io.minitable.gateway.wire.Message;
import io.minitable.gateway.wire.MessageParser;
import io.minitable.gateway.wire.Output;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.time.Clock;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the messages of the simple and the extended query protocols. */
final class Conversation {
    /** An unnamed statement stays until the next, which in an idle session is long. So the tree of a longer one may go. */
    private static final int MAX_KEPT_UNNAMED_CHARACTERS = 16 << 10;

    /** The unnamed portal may wait for memory before it runs, and arrays take many times the bytes that they came in. */
    private static final int MAX_KEPT_UNNAMED_VALUE_BYTES = 256 << 10;

    private final Services services;
    private final SessionState session;
    private final StatementMemory memory;
    private final Output output;
    private final Portals portals;
    private final PreparedStatements prepared;
    private final KeptPlans plans;
    private final Dispatcher dispatcher;
    private final WriteSeries series;
    private final HandOvers handOvers;
    private final BoundPortal bound;
    private final PipelineReruns reruns;

    Conversation(
            Services services,
            SessionState session,
            StatementMemory memory,
            Portals portals,
            PreparedStatements prepared,
            KeptPlans plans,
            Dispatcher dispatcher,
            WriteSeries series) {
        this.services = services;
        this.session = session;
        this.memory = memory;
        this.output = session.connection().output();
        this.portals = portals;
        this.prepared = prepared;
        this.dispatcher = dispatcher;
        this.plans = plans;
        this.series = series;
        this.bound = new BoundPortal(portals, dispatcher);
        this.reruns = new PipelineReruns(session.transaction(), dispatcher, series, services.memory());

        this.handOvers = new HandOvers(
                session.settings(), message -> output.warning(new SqlState("01000"), message), this::takeOver);
    }

    void answer(Frame frame) {
        handOvers.beforeMessage();
        bound.before(frame);
        try {
            memory.ensure(StatementMemory.toAnswer(frame));
        } catch (MinitableException refusal) {
            if (frame.type() == Frame.PARSE) {
                // It may have been meant to replace the unnamed statement, which no Bind may then find.
                prepared.remove("");
            }
            throw refusal;
        }
        if (frame.type() == Frame.PARSE || frame.type() == Frame.BIND) {
            if (runBatch(frame)) {
                return;
            }
        }
        switch (MessageParser.parse(frame)) {
            case Message.Query query -> runAll(query.sql());
            case Message.Parse parse -> parse(parse);
            case Message.Bind bind -> bind(bind);
            case Message.Describe describe -> describe(describe);
            case Message.Execute execute -> {
                bound.beforeExecuting(execute.portal());
                execute(portals.get(execute.portal()), execute.maxRows());
            }
            case Message.Close close -> close(close);
            case Message.Flush _ -> output.flush();
        }
    }

    /** Whether it has run some statements of a driver's batch, from this frame on. */
    private boolean runBatch(Frame frame) {
        Supplier<Pipeline> ahead = () -> new Pipeline(frame, session.connection(), memory, this, prepared, portals);
        return ahead.get().isBatch() && reruns.next(() -> ahead.get().runIn(series)) > 0;
    }

    /** Ends the answer to a statement. */
    void complete(Portal portal, String tag) {
        reruns.note(portal, tag);
        output.commandComplete(tag);
    }

    /** For a Sync outside a block. */
    void commit() {
        boolean _ = reruns.next(() -> {
            dispatcher.commitHeld();
            return true;
        });
    }

    /** For the end of a query string, a pipeline or the session. */
    void forgetStatements() {
        reruns.clear();
    }

    /** For a Sync that leaves a block open, and its portals with it. */
    void startBoundPortal() {
        bound.start();
    }

    private void runAll(String sql) {
        reruns.ruleOut();
        prepared.remove("");
        List<Statement> statements = handOvers.carryOut(sql, Parser.parse(sql));
        dispatcher.begin(StatementText.shown(sql, statements));
        if (statements.isEmpty()) {
            output.signal(Output.Signal.EMPTY_QUERY);
        } else if (statements.size() > 1) {
            session.transaction().expectMoreStatements();
        }
        Transaction transaction = session.transaction();
        boolean mayRunAgain =
                transaction.isUntouched() && statements.stream().allMatch(Conversation::leavesNoTraceUntilCommit);
        long start = output.position();
        for (int run = 1; ; run++) {
            try {
                runInOrder(statements);
                return;
            } catch (LocksLostException lost) {
                if (!mayRunAgain
                        || run == PipelineReruns.MAX_RUNS
                        || transaction.hasWritten()
                        || !output.takeBack(start)) {
                    throw lost;
                }
                transaction.rollBack();
            }
        }
    }

    private static boolean leavesNoTraceUntilCommit(Statement statement) {
        return statement instanceof Query
                || statement instanceof Statement.Write
                || statement instanceof Statement.Truncate;
    }

    private void runInOrder(List<Statement> statements) {
        for (int done = 0; done < statements.size(); ) {
            List<Statement> rest = statements.subList(done, statements.size());
            int together = rest.size() > 1 ? runTogether(rest.iterator()) : 0;
            if (together == 0) {
                session.transaction().noteStatement(rest.size() == 1);
                runAlone(rest.getFirst());
            }
            done += Math.max(1, together);
        }
        dispatcher.commitHeld();
    }

    /** Takes on what the server keeps for a pooler's next client, whose settings are in place. */
    private void takeOver(HandOvers.Belongings client) {
        session.transaction().sentWrites().exchange(session.commandInDoubt().takeOver(client.receipt()));
        session.seenWatermark().handOver(client.highestWatermark());
    }

    private int runTogether(Iterator<Statement> statements) {
        return series.run(() -> statements.hasNext()
                ? new WriteSeries.Candidate(
                        new Portal(statements.next(), Parameters.NONE, Formats.TEXT, null),
                        output::commandComplete,
                        !statements.hasNext())
                : null);
    }

    private void runAlone(Statement statement) {
        Formats formats = statement instanceof Statement.Fetch fetch
                ? portals.find(fetch.cursor()).map(Portal::formats).orElse(Formats.TEXT)
                : Formats.TEXT;
        try (Portal portal = new Portal(statement, Parameters.NONE, formats, null)) {
            execute(portal, 0, true);
        }
    }

    private void parse(Message.Parse parse) {
        if (parse.name().isEmpty()) {
            // Even if this Parse fails, no Bind may find the statement before it.
            prepared.remove("");
        }
        prepared.add(parse.name(), prepare(parse));
        output.signal(Output.Signal.PARSE_COMPLETE);
    }

    Prepared prepare(Message.Parse parse) {
        List<Statement> statements = Parser.parse(parse.sql());
        if (statements.size() > 1) {
            throw SqlState.SYNTAX_ERROR.error("cannot insert multiple commands into a prepared statement");
        }
        List<PgType> declared =
                parse.parameterOids().stream().map(Conversation::parameterType).toList();
        if (statements.isEmpty()) {
            return new Prepared(null, declared, null, "", 0, session.clock());
        }
        Prepared statement = dispatcher.prepare(
                statements.getFirst(),
                declared,
                StatementText.shown(parse.sql(), statements),
                parse.sql().length());
        return parse.name().isEmpty() && statement.textLength() > MAX_KEPT_UNNAMED_CHARACTERS
                ? statement.keepingOnly(parse.sql())
                : statement;
    }

    private static PgType parameterType(int oid) {
        return oid == 0
                ? PgType.UNKNOWN
                : PgType.ofOid(oid)
                        .orElseThrow(() -> SqlState.FEATURE_NOT_SUPPORTED.error("parameters of the type with OID "
                                + Integer.toUnsignedString(oid) + " are not supported"));
    }

    private void bind(Message.Bind bind) {
        Prepared statement = prepared.get(bind.statement());
        Portal portal = portalOf(bind, statement);
        if (statement.columns() != null) {
            // It may start ahead of the writes that follow.
            reruns.ruleOut();
        }
        long treeBytes = bind.portal().isEmpty() ? 0 : PreparedStatements.BYTES_PER_CHARACTER * statement.textLength();
        long parameterBytes = portal.parameterBytes();
        if (bind.portal().isEmpty() && parameterBytes > MAX_KEPT_UNNAMED_VALUE_BYTES) {
            Clock clock = session.clock();
            portal.keepOnly(() -> decode(bind, statement, clock));
            parameterBytes = InParallel.sizeBytes(bind.parameters().toArray());
        }
        portals.add(bind.portal(), portal, false, treeBytes + parameterBytes);
        bound.note(bind.portal());
        if (!bind.statement().isEmpty() && !bind.parameters().isEmpty()) {
            var _ = plans.keep(statement);
        }
        output.signal(Output.Signal.BIND_COMPLETE);
    }

    Portal portalOf(Message.Bind bind, Prepared statement) {
        dispatcher.begin(statement.shownText());
        List<PgType> types = statement.parameterTypes();
        if (bind.parameters().size() != types.size()) {
            throw SqlState.PROTOCOL_VIOLATION.error("bind message supplies %d parameters, but the statement requires %d"
                    .formatted(bind.parameters().size(), types.size()));
        }
        bind.parameterFormats().requireFits(types.size(), "parameters");
        if (statement.columns() != null) {
            bind.resultFormats().requireFits(statement.columns().size(), "columns");
        }
        return new Portal(null, decode(bind, statement, session.clock()), bind.resultFormats(), statement);
    }

    private static Parameters decode(Message.Bind bind, Prepared statement, Clock clock) {
        List<PgType> types = statement.parameterTypes();
        List<@Nullable Object> values = new ArrayList<>(types.size());
        for (int i = 0; i < types.size(); i++) {
            values.add(bind.parameterFormats()
                    .decode(i, types.get(i), bind.parameters().get(i), clock));
        }
        return statement.with(values);
    }

    private void describe(Message.Describe describe) {
        if (describe.target() == Message.Target.STATEMENT) {
            Prepared statement = prepared.get(describe.name());
            output.parameterDescription(statement.parameterTypes());
            describeRows(statement.columns(), Formats.TEXT);
        } else {
            Portal portal = portals.get(describe.name());
            describeRows(portal.columns(), portal.formats());
        }
    }

    void describeRows(@Nullable List<Table.Field> columns, Formats formats) {
        if (columns == null) {
            output.signal(Output.Signal.NO_DATA);
        } else {
            output.rowDescription(columns, formats);
        }
    }

    private void close(Message.Close close) {
        if (close.target() == Message.Target.STATEMENT) {
            prepared.remove(close.name());
        } else {
            portals.close(close.name());
        }
        output.signal(Output.Signal.CLOSE_COMPLETE);
    }

    private void execute(Portal portal, int maxRows) {
        if (portal.hasStarted() && portal.columns() == null) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error("the portal has run, and cannot be run again");
        }
        Prepared statement = portal.prepared();
        if (statement != null && !portal.hasStarted()) {
            memory.ensure(StatementMemory.toRun(statement, portal.parameterBytes()));
        }
        boolean isLast = Pipeline.beginsWithSync(session.connection().peek(2));
        session.transaction().noteStatement(isLast);
        if (!isLast) {
            session.transaction().expectMoreStatements();
        }
        if (!(portal.statement() instanceof Statement.Write) || portal.columns() != null || statement == null) {
            reruns.ruleOut();
        }
        boolean _ = reruns.next(() -> {
            execute(portal, maxRows, false);
            return true;
        });
    }

    private void execute(Portal portal, int maxRows, boolean describeFirst) {
        if (portal.statement() == null) {
            output.signal(Output.Signal.EMPTY_QUERY);
            return;
        }
        dispatcher.runTimed(portal, () -> {
            portal.finishFetch();
            List<Table.Field> columns = portal.columns();
            if (describeFirst && columns != null) {
                output.rowDescription(columns, portal.formats());
            }
            sendRows(portal, Objects.requireNonNullElse(columns, List.of()), maxRows > 0 ? maxRows : Long.MAX_VALUE);
        });
        output.endAnswer();
        portals.restAll();
    }

    private void sendRows(Portal portal, List<Table.Field> columns, long maxRows) {
        ZoneId zone = session.settings().zone();
        try (RowSender<byte[][]> rows = new RowSender<>(
                services,
                output,
                portal.cancellation(),
                row -> portal.formats().encode(columns, row, zone),
                output::dataRow)) {
            for (long sent = 0; sent < maxRows; sent++) {
                @Nullable Object[] row = portal.next();
                if (row == null) {
                    rows.finish();
                    complete(portal, portal.tag(sent));
                    return;
                }
                rows.add(row);
            }
            rows.finish();
        }
        output.signal(Output.Signal.PORTAL_SUSPENDED);
    }
}
