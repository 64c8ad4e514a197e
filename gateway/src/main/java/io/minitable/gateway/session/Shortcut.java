package io.minitable.gateway.session;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.InParallel;
import io.minitable.gateway.statement.KeyRead;
import io.minitable.gateway.statement.RowSender;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.wire.Connection;
import io.minitable.gateway.wire.Frame;
import io.minitable.gateway.wire.Message;
import io.minitable.gateway.wire.MessageParser;
import io.minitable.gateway.wire.Output;
import io.minitable.gateway.write.LoneStatement;
import io.minitable.gateway.write.LoneWrite;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a kept statement for one row on the socket's own thread, while the session's thread sleeps. Waking that for the
 * statement and again for its outcome would cost more than all the rest. Nothing here may block. Whatever is out of the ordinary
 * before the statement has had an effect is left to the session, frames and all.
 */
final class Shortcut implements Connection.Shortcut {
    private static final int MAX_FRAMES = 4;
    private static final int MAX_BIND_BYTES = 32 << 10;

    /** What the session does at the end of a statement and its Sync. */
    interface Ending {
        void fail(MinitableException error);

        void ready();
    }

    /**
     * A statement that is under way.
     *
     * @param reply once the answer has come or the statement is cancelled, gives what sends the result, unless it has to be run again
     */
    private record Errand(CompletableFuture<?> answer, Supplier<Optional<Runnable>> reply) {}

    private final Services services;
    private final SessionState session;
    private final Activity activity;
    private final PreparedStatements prepared;
    private final KeptPlans plans;
    private final Dispatcher dispatcher;
    private final Conversation conversation;
    private final Ending ending;
    private final Output output;

    Shortcut(
            Services services,
            SessionState session,
            Activity activity,
            PreparedStatements prepared,
            KeptPlans plans,
            Dispatcher dispatcher,
            Conversation conversation,
            Ending ending) {
        this.services = services;
        this.session = session;
        this.activity = activity;
        this.prepared = prepared;
        this.plans = plans;
        this.dispatcher = dispatcher;
        this.conversation = conversation;
        this.ending = ending;
        this.output = session.connection().output();
    }

    /** The frames must be a Bind and an Execute of the unnamed portal, perhaps with a Describe between them, and a Sync. */
    @Override
    public boolean start() {
        List<Frame> frames = session.connection().peek(MAX_FRAMES);
        int count = frames.size() == MAX_FRAMES && frames.get(1).type() != Frame.EXECUTE ? MAX_FRAMES : MAX_FRAMES - 1;
        try {
            return frames.size() >= count
                    && frames.getFirst().type() == Frame.BIND
                    && frames.get(count - 1).type() == Frame.SYNC
                    && frames.getFirst().body().length <= MAX_BIND_BYTES
                    && (count < MAX_FRAMES || Pipeline.DESCRIBE_PORTAL.equals(MessageParser.parse(frames.get(1))))
                    && MessageParser.parse(frames.get(count - 2)) instanceof Message.Execute execute
                    && execute.portal().isEmpty()
                    && MessageParser.parse(frames.getFirst()) instanceof Message.Bind bind
                    && bind.portal().isEmpty()
                    && start(bind, execute, count);
        } catch (RuntimeException | StackOverflowError _) {
            return false;
        }
    }

    private boolean start(Message.Bind bind, Message.Execute execute, int frameCount) {
        Prepared statement = prepared.get(bind.statement());
        KeptPlans.Kept kept = plans.find(statement);
        Optional<LoneStatement> write = kept.write().filter(LoneStatement::isPlain);
        // With a limit of one row, a portal that has one is left suspended.
        Optional<KeyRead> read = kept.read().filter(_ -> execute.maxRows() != 1);
        if ((write.isEmpty() && read.isEmpty())
                || !session.transaction().sentWrites().areSettled()) {
            return false;
        }
        Portal portal = conversation.portalOf(bind, statement);
        StatementContext context = dispatcher.context(
                requireNonNull(statement.statement()), services.cluster().catalog(), portal.cancellation());
        activity.begin(statement.shownText());
        activity.enter(portal.cancellation(), dispatcher.timeout(requireNonNull(statement.statement())));
        Optional<Errand> errand = Optional.empty();
        try {
            errand =
                    write.isPresent() ? write(write.get(), portal, context) : read(read.orElseThrow(), portal, context);
        } finally {
            if (errand.isEmpty()) {
                activity.leave();
            }
        }
        errand.ifPresent(started -> finishLater(started, portal, frameCount));
        return errand.isPresent();
    }

    private Optional<Errand> write(LoneStatement statement, Portal portal, StatementContext context) {
        return statement
                .with(session, portal.values())
                .flatMap(write -> write.trySend(context)
                        .map(outcome -> new Errand(
                                outcome,
                                () -> write.awaitTag(context, outcome).map(tag -> () -> output.commandComplete(tag)))));
    }

    private Optional<Errand> read(KeyRead query, Portal portal, StatementContext context) {
        return query.start(context, portal.values())
                .map(answer -> new Errand(answer, () -> {
                    try {
                        List<@Nullable Object[]> rows =
                                query.rows(portal.cancellation().await(answer));
                        return rows == null
                                        || rows.stream()
                                                        .mapToLong(InParallel::sizeBytes)
                                                        .sum()
                                                > RowSender.LARGE_ROW_BYTES
                                ? Optional.empty()
                                : Optional.of(() -> send(rows, portal));
                    } catch (MinitableException failure) {
                        if (LoneWrite.isOutdatedBy(failure) || failure.is(SqlState.LIMIT_EXCEEDED)) {
                            return Optional.empty();
                        }
                        throw failure;
                    }
                }));
    }

    private void send(List<@Nullable Object[]> rows, Portal portal) {
        for (@Nullable Object[] row : rows) {
            output.dataRow(portal.formats()
                    .encode(
                            requireNonNull(portal.columns()),
                            row,
                            session.settings().zone()));
        }
        output.commandComplete("SELECT " + rows.size());
    }

    private void finishLater(Errand errand, Portal portal, int frameCount) {
        var due = new AtomicBoolean();
        Runnable finishOnce = () -> {
            if (due.compareAndSet(false, true)) {
                session.connection().finishShortcut(() -> finish(errand, portal, frameCount));
            }
        };
        var _ = errand.answer.whenComplete((_, _) -> finishOnce.run());
        portal.cancellation().onCancel(finishOnce);
    }

    /** Returns how many frames it has answered. */
    private int finish(Errand errand, Portal portal, int frameCount) {
        try {
            Optional<Runnable> reply = errand.reply.get();
            if (reply.isEmpty()) {
                return 0;
            }
            output.signal(Output.Signal.BIND_COMPLETE);
            if (frameCount == MAX_FRAMES) {
                conversation.describeRows(portal.columns(), portal.formats());
            }
            reply.get().run();
            dispatcher.ranElsewhere(portal, null);
        } catch (RuntimeException failure) {
            MinitableException error = MinitableException.from(failure);
            dispatcher.ranElsewhere(portal, error.state());
            ending.fail(error);
        } finally {
            activity.leave();
        }
        ending.ready();
        return frameCount;
    }
}
