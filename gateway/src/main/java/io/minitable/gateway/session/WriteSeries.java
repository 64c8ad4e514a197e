package io.minitable.gateway.session;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.LoneStatement;
import io.minitable.gateway.write.LoneWrite;
import io.minitable.gateway.write.ReadSize;
import io.minitable.gateway.write.WriteGroup;
import io.minitable.query.fetch.Cancellation;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.syntax.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the single-row writes that follow each other in a pipeline or a query string together, as a {@link WriteGroup}.
 * Whatever else is left to be run in the ordinary way. One session has one of these.
 */
final class WriteSeries {
    private static final int FEWEST_GUESSES = 8;

    /**
     * A statement that has had no effect yet.
     *
     * @param onDone answers the client, given the command tag
     * @param isLast whether it is known to end its query string or pipeline
     */
    record Candidate(Portal portal, Consumer<String> onDone, boolean isLast) {}

    private final Services services;
    private final SessionState session;
    private final Activity activity;
    private final KeptPlans plans;

    /** How many rows to read ahead from the table that was last written. */
    private ReadSize readSize = new ReadSize(FEWEST_GUESSES, WriteGroup.MAX_STATEMENTS);

    private long tableId;
    private boolean hasAdvisedOnOrder;

    WriteSeries(Services services, SessionState session, Activity activity, KeptPlans plans) {
        this.services = services;
        this.session = session;
        this.activity = activity;
        this.plans = plans;
    }

    /** Runs some of the first candidates, perhaps none, and returns how many. A null ends the candidates. */
    int run(Supplier<@Nullable Candidate> candidates) {
        if (!session.transaction().sentWrites().areSettled()
                // A session that has just turned to writing row by row commits what it holds with its next write.
                || (session.transaction().owesCommit() && !session.transaction().spansStatements())
                || !services.controllers().isCatalogCertain()) {
            return 0;
        }
        plans.dropIfStale(services.cluster().catalog());
        session.transaction().held().requireSameTables(services.cluster().catalog());
        var run = new Run();
        try {
            run.gather(candidates);
        } catch (MinitableException failure) {
            // Any other error will come up again in that statement's own turn.
            if (failure.is(SqlState.QUERY_CANCELED)) {
                throw failure;
            }
        }
        return run.group == null ? 0 : run.group.run(run);
    }

    private final class Run implements WriteGroup.Progress {
        private final Cancellation cancellation = new Cancellation();
        private final StatementContext context = new StatementContext(
                services,
                session,
                new SessionNamespace(services, session, services.cluster().catalog(), cancellation)
                        .reportingTo(_ -> {
                            // It meets the wait for memory in its own turn.
                            throw SqlState.LIMIT_EXCEEDED.error("the statement is too large to be sent with others");
                        })
                        .withoutRoutines(),
                cancellation);
        private final Duration timeout = session.settings().changeTimeout();
        private final List<Candidate> members = new ArrayList<>();
        private final long startNanos = System.nanoTime();
        private @Nullable WriteGroup group;

        void gather(Supplier<@Nullable Candidate> candidates) {
            while (group == null || !group.isFull()) {
                Candidate candidate = candidates.get();
                LoneWrite write =
                        candidate == null ? null : asLoneWrite(candidate.portal).orElse(null);
                if (candidate == null || write == null || !groupFor(write).add(write)) {
                    return;
                }
                members.add(candidate);
            }
        }

        private Optional<LoneWrite> asLoneWrite(Portal portal) {
            if (!(portal.statement() instanceof Statement.Write statement)) {
                return Optional.empty();
            }
            return Optional.ofNullable(portal.prepared())
                    .flatMap(prepared -> plans.keep(prepared).write())
                    .flatMap(kept -> kept.with(session, portal.values()))
                    .or(() -> LoneStatement.of(Binder.bindWrite(statement, context.namespace(), portal.parameters()))
                            .flatMap(bound -> bound.with(session, List.of())));
        }

        private WriteGroup groupFor(LoneWrite first) {
            if (group == null) {
                if (tableId != first.table().id()) {
                    tableId = first.table().id();
                    readSize = new ReadSize(FEWEST_GUESSES, WriteGroup.MAX_STATEMENTS);
                }
                group = WriteGroup.of(context, context.source(first.table()), readSize);
            }
            return group;
        }

        @Override
        public <T> T await(Supplier<T> wait) {
            return activity.run(cancellation, timeout, wait);
        }

        @Override
        public void wasSlowedByOrder(int commits) {
            if (!hasAdvisedOnOrder) {
                hasAdvisedOnOrder = true;
                session.notice("a batch waited for " + commits
                        + " commits in turn, to keep its order across tablets; if its rows are independent, SET "
                        + KnownSettings.BATCH_ORDER + " = " + KnownSettings.BY_KEY + " is tens of times faster");
            }
        }

        @Override
        public boolean endsTransaction() {
            return !context.isInBlock() && members.getLast().isLast;
        }

        @Override
        public void succeeded(int statement, String tag) {
            services.meters().statements().increment();
            services.meters().writeLatency().record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            members.get(statement).onDone.accept(tag);
        }
    }
}
