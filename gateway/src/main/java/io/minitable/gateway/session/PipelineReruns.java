package io.minitable.gateway.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.minitable.gateway.statement.LocksLostException;
import io.minitable.gateway.statement.Transaction;
import io.minitable.gateway.wire.Formats;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipeline again from its start when it has lost its locks, as in a deadlock. Its counts may have been sent, so it goes on only if
 * they come out the same. It serves pipelines of writes that return no rows, which is what drivers' batches are.
 */
final class PipelineReruns {
    /** Each run but the last has given way to an older transaction, or met a fault. */
    static final int MAX_RUNS = 100;

    /** About what a statement's tree takes, if it is not shared with the one before. */
    private static final int BYTES_A_CHARACTER = 20;

    private static final int BYTES_A_STATEMENT = 100;

    private record Done(Statement statement, Parameters parameters, String tag) {}

    private final Transaction transaction;
    private final Dispatcher dispatcher;
    private final WriteSeries series;
    private final Claim claim;
    private final List<Done> done = new ArrayList<>();
    private long bytes;
    private boolean isPossible = true;

    PipelineReruns(Transaction transaction, Dispatcher dispatcher, WriteSeries series, MemoryAccount memory) {
        this.transaction = transaction;
        this.dispatcher = dispatcher;
        this.series = series;
        this.claim = memory.claim(Use.SPARE);
    }

    /** For the end of a pipeline. */
    void clear() {
        if (!done.isEmpty()) {
            done.clear();
            claim.close();
        }
        bytes = 0;
        isPossible = true;
    }

    /** For anything else that the pipeline does. */
    void ruleOut() {
        clear();
        isPossible = false;
    }

    /** Notes a write that has ended. */
    void note(Portal portal, String tag) {
        if (!isPossible || !transaction.owesCommit()) {
            return;
        }
        Statement statement = requireNonNull(portal.statement());
        @SuppressWarnings("ReferenceEquality") // Only then do they share their memory.
        boolean isShared = !done.isEmpty() && done.getLast().statement() == statement;
        bytes += BYTES_A_STATEMENT
                + portal.parameterBytes()
                + (isShared
                        ? 0
                        : (long) BYTES_A_CHARACTER
                                * requireNonNull(portal.prepared()).textLength());
        done.add(new Done(statement, portal.parameters(), tag));
        if (!claim.tryResizeLeavingRoom(bytes)) {
            ruleOut();
        }
    }

    /** Takes the pipeline's next step, which must have had no effect and no answer if it fails for lost locks. */
    <T> T next(Supplier<T> step) {
        @Nullable LocksLostException lost = null;
        for (int run = 1; ; run++) {
            boolean isSame = true;
            try {
                isSame = lost == null || repeatDone();
                if (isSame) {
                    return step.get();
                }
            } catch (LocksLostException failure) {
                lost = failure;
            }
            if (!isSame
                    || !isPossible
                    || run == MAX_RUNS
                    || transaction.status() != Transaction.Status.NO_BLOCK
                    || transaction.hasWritten()) {
                throw requireNonNull(lost);
            }
            transaction.discardHeld();
        }
    }

    /** Whether each has given its count again. */
    private boolean repeatDone() {
        boolean wasLast = transaction.isLastStatement();
        transaction.noteStatement(false);
        List<String> tags = new ArrayList<>();
        try {
            while (tags.size() < done.size()) {
                Iterator<Done> rest = done.listIterator(tags.size());
                if (series.run(() -> rest.hasNext()
                                ? new WriteSeries.Candidate(portalOf(rest.next()), tags::add, false)
                                : null)
                        == 0) {
                    try (Portal portal = portalOf(done.get(tags.size()))) {
                        dispatcher.run(portal, () -> tags.add(portal.tag(0)));
                    }
                }
            }
        } finally {
            transaction.noteStatement(wasLast);
        }
        return tags.equals(Lists.transform(done, Done::tag));
    }

    private static Portal portalOf(Done write) {
        return new Portal(write.statement(), write.parameters(), Formats.TEXT, null);
    }
}
