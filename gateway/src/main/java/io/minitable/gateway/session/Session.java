package io.minitable.gateway.session;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.GatewayMeters;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.Transaction;
import io.minitable.gateway.wire.Disconnected;
import io.minitable.gateway.wire.Frame;
import io.minitable.gateway.wire.Output;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one logged-in client's messages until it leaves, and recovers from errors as the protocol says. */
final class Session implements Shortcut.Ending {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);

    private final SessionState state;
    private final GatewayMeters meters;
    private final Activity activity;
    private final Output output;
    private final Transaction transaction;
    private final Portals portals;
    private final PreparedStatements prepared;
    private final KeptPlans plans;
    private final StatementMemory memory;
    private final Conversation conversation;
    private final Shortcut shortcut;

    /** Whether the last thing sent was that it is ready. */
    private boolean isReady;

    /** The error in this pipeline, after which everything up to its Sync is dropped. */
    private @Nullable MinitableException reported;

    Session(Services services, SessionState state, Activity activity) {
        this.state = state;
        this.meters = services.meters();
        this.activity = activity;
        this.output = state.connection().output();
        this.transaction = state.transaction();
        this.portals = new Portals(services.memory());
        this.memory = new StatementMemory(services.memory(), state.settings(), activity);
        transaction.onLongWait(memory::park);
        this.prepared = new PreparedStatements(services.memory(), memory);

        this.plans = new KeptPlans(services, state);
        var dispatcher = new Dispatcher(services, state, activity, memory, portals, prepared);
        this.conversation = new Conversation(
                services,
                state,
                memory,
                portals,
                prepared,
                plans,
                dispatcher,
                new WriteSeries(services, state, activity, plans));
        this.shortcut = new Shortcut(services, state, activity, prepared, plans, dispatcher, conversation, this);
    }

    /** Returns when the client says goodbye. What it throws ends the session. */
    void serve() {
        try {
            ready();
            for (Frame frame = nextFrame(); frame.type() != Frame.TERMINATE; frame = nextFrame()) {
                handle(frame);
            }
        } catch (MinitableException fatal) {
            // A driver may show only the last error, so that too must tell of what stays written.
            throw reported != null && reported.is(SqlState.OUTCOME_UNKNOWN) ? reported : transaction.fail(fatal);
        } finally {
            transaction.abandon();
            conversation.forgetStatements();
            state.temporaries().discard();
            state.quota().close();
            prepared.clear();
            plans.clear();
            portals.closeAll();
        }
    }

    private Frame nextFrame() {
        activity.requireAlive();
        if (isInTransaction()) {
            long startNanos = System.nanoTime();
            state.connection().whileWaiting(() -> {
                requireWanted();
                Duration limit = state.settings().idleTimeout();
                if (!limit.isZero() && System.nanoTime() - startNanos > limit.toNanos()) {
                    throw new SqlState("25P03").error("terminating connection due to idle-in-transaction timeout");
                }
            });
        } else {
            state.connection().whenWoken(this::requireWanted);
        }
        Frame frame = isReady && transaction.status() == Transaction.Status.NO_BLOCK
                ? state.connection().nextUnless(shortcut)
                : state.connection().next();
        isReady = false;
        state.connection().whileWaiting(() -> {
            activity.check();
            memory.park();
        });
        return frame;
    }

    /** A pipeline that has written holds locks until its Sync, as a block does. */
    private boolean isInTransaction() {
        return transaction.status() != Transaction.Status.NO_BLOCK || transaction.owesCommit();
    }

    /** What a session holds while it waits is subject to its role as that is now. A gateway that stops lets a pipeline come to its end. */
    private void requireWanted() {
        activity.requireAlive();
        if (isInTransaction() || !state.temporaries().isEmpty()) {
            state.settings().follow(state.role().get());
        }
        if (isReady && state.connection().isStopping()) {
            throw new SqlState("57P01").error("terminating connection because the gateway is shutting down");
        }
    }

    private void handle(Frame frame) {
        switch (frame.type()) {
            case Frame.SYNC -> {
                if (transaction.status() == Transaction.Status.IN_BLOCK) {
                    attempt(conversation::startBoundPortal);
                } else if (transaction.owesCommit()) {
                    attempt(conversation::commit);
                }
                ready();
            }
            case Frame.COPY_DATA, Frame.COPY_DONE, Frame.COPY_FAIL -> {} // The rest of a COPY that has failed.
            default -> {
                if (reported == null) {
                    attempt(() -> conversation.answer(frame));
                    if (frame.type() == Frame.QUERY || frame.type() == Frame.FUNCTION_CALL) {
                        ready();
                    }
                }
            }
        }
    }

    private void attempt(Runnable work) {
        try {
            work.run();
        } catch (Disconnected gone) {
            throw gone;
        } catch (RuntimeException failure) {
            transaction.sentWrites().awaitBriefly();
            fail(MinitableException.from(failure));
        } catch (StackOverflowError tooDeep) {
            fail(new SqlState("54001").error("the statement is nested too deeply"));
        } finally {
            memory.release();
        }
    }

    @Override
    public void fail(MinitableException cause) {
        if (cause.is(SqlState.INTERNAL_ERROR)) {
            LOG.error("A statement of session {} failed", state.processId(), cause);
        }
        if (transaction.status() == Transaction.Status.NO_BLOCK) {
            portals.endTransaction(false);
        }
        MinitableException error = transaction.fail(cause);
        reported = error;
        meters.countError(error.state());
        output.error(error);
        output.flush();
    }

    /** Ends a query string or a pipeline. */
    @Override
    public void ready() {
        reported = null;
        conversation.forgetStatements();
        state.settings()
                .reportReceipt(
                        state.commandInDoubt().marked(transaction.sentWrites().receipt()));
        if (transaction.status() == Transaction.Status.NO_BLOCK) {
            portals.endTransaction(true);
            transaction.commit();
        }
        state.settleQuota();
        state.settings().reportHighestWatermark(state.seenWatermark().highest());
        state.settings().reportChanges(output::parameterStatus);
        isReady = true;
        output.ready(transaction.status().code());
        transaction.noteAnswered();
    }
}
