package io.minitable.gateway.session;

import io.minitable.client.WriteResult;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.write.LoneWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the single-row writes that follow each other in a pipeline or a query string together. Their timestamps still
 * rise, and none is applied after one that fails. Whatever is not plain sailing is left to be run in the ordinary way.
 */
final class WriteSeries {
    static final int MAX_STATEMENTS = 1_000;
    private static final int MAX_BYTES = 2 << 20;

    /**
     * A statement that has had no effect yet.
     *
     * @param onDone answers the client, given the command tag
     */
    record Candidate(Portal portal, Consumer<String> onDone) {}

    private final Dispatcher dispatcher;
    private final List<Candidate> members = new ArrayList<>();
    private final List<LoneWrite> writes = new ArrayList<>();

    private WriteSeries(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** Runs some of the first candidates, perhaps none, and returns how many. A null ends the candidates. */
    static int run(Dispatcher dispatcher, Supplier<@Nullable Candidate> candidates) {
        var series = new WriteSeries(dispatcher);
        try {
            series.gather(candidates);
        } catch (MinitableException failure) {
            // Any other error will come up again in that statement's own turn.
            if (failure.is(SqlState.QUERY_CANCELED)) {
                throw failure;
            }
        }
        return series.writes.isEmpty() ? 0 : series.send();
    }

    private void gather(Supplier<@Nullable Candidate> candidates) {
        for (int bytes = 0; writes.size() < MAX_STATEMENTS && bytes < MAX_BYTES; ) {
            Candidate candidate = candidates.get();
            if (candidate == null) {
                return;
            }
            LoneWrite write = dispatcher.asLoneWrite(candidate.portal).orElse(null);
            if (write == null || !(writes.isEmpty() || write.goesWith(writes.getFirst()))) {
                return;
            }
            members.add(candidate);
            writes.add(write);
            bytes += write.sizeBytes();
        }
    }

    private void answer(int member, String tag) {
        try {
            members.get(member).onDone.accept(tag);
        } catch (RuntimeException failure) {
            writes.subList(member + 1, writes.size()).forEach(LoneWrite::markPerhapsWritten);
            throw failure;
        }
    }

    private int send() {
        List<CompletableFuture<WriteResult>> outcomes = LoneWrite.sendInOrder(writes);
        try {
            for (int i = 0; i < writes.size(); i++) {
                Optional<String> tag = dispatcher.awaitTag(members.get(i).portal, writes.get(i), outcomes.get(i));
                if (tag.isEmpty()) {
                    return i;
                }
                answer(i, tag.get());
            }
            return writes.size();
        } finally {
            // After a cancel, a time limit or a lost client, those that have not left stay unsent.
            outcomes.forEach(outcome -> outcome.cancel(false));
        }
    }
}
