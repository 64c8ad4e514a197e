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
 * rise, and none is applied after one that fails. A statement that needs its row reads it ahead, and its mutation
 * applies only if the row is still the same. Whatever else is left to be run in the ordinary way. One session has one of these.
 */
final class WriteSeries {
    static final int MAX_STATEMENTS = 1_000;
    private static final int MAX_BYTES = 2 << 20;
    private static final int FEWEST_GUESSES = 8;
    private static final int MAX_GUESSES = 256;

    /**
     * A statement that has had no effect yet.
     *
     * @param onDone answers the client, given the command tag
     */
    record Candidate(Portal portal, Consumer<String> onDone) {}

    private final Dispatcher dispatcher;

    /** How many rows to read ahead. It starts small, and follows how many guesses held, so that few reads are wasted. */
    private int maxGuesses = FEWEST_GUESSES;

    WriteSeries(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** Runs some of the first candidates, perhaps none, and returns how many. A null ends the candidates. */
    int run(Supplier<@Nullable Candidate> candidates) {
        var chain = new LoneWrite.Chain();
        List<Candidate> members = new ArrayList<>();
        untilFailure(() -> gather(candidates, chain, members));
        List<Candidate> ready = new ArrayList<>();
        untilFailure(() -> awaitGuesses(members, chain.statements(), ready));
        int done = ready.isEmpty() ? 0 : send(chain, ready);
        if (chain.statements().stream().anyMatch(LoneWrite::isGuess)) {
            maxGuesses = Math.clamp(4L * done, FEWEST_GUESSES, MAX_GUESSES);
        }
        return done;
    }

    private static void untilFailure(Runnable step) {
        try {
            step.run();
        } catch (MinitableException failure) {
            // Any other error will come up again in that statement's own turn.
            if (failure.is(SqlState.QUERY_CANCELED)) {
                throw failure;
            }
        }
    }

    private void gather(Supplier<@Nullable Candidate> candidates, LoneWrite.Chain chain, List<Candidate> members) {
        for (int bytes = 0, guesses = 0;
                members.size() < MAX_STATEMENTS && bytes < MAX_BYTES && guesses < maxGuesses; ) {
            Candidate candidate = candidates.get();
            if (candidate == null) {
                return;
            }
            LoneWrite write = dispatcher.asLoneWrite(candidate.portal).orElse(null);
            if (write == null || !chain.add(write)) {
                return;
            }
            members.add(candidate);
            bytes += write.sizeBytes();
            guesses += write.isGuess() ? 1 : 0;
        }
    }

    private void awaitGuesses(List<Candidate> members, List<LoneWrite> writes, List<Candidate> ready) {
        for (int i = 0, bytes = 0; i < members.size() && bytes < MAX_BYTES; i++) {
            LoneWrite write = writes.get(i);
            bytes += write.isGuess() ? dispatcher.awaitReady(members.get(i).portal, write) : write.sizeBytes();
            ready.add(members.get(i));
        }
    }

    private int send(LoneWrite.Chain chain, List<Candidate> members) {
        List<LoneWrite> writes = chain.statements().subList(0, members.size());
        List<CompletableFuture<WriteResult>> outcomes = chain.send(writes.size());
        try {
            for (int i = 0; i < writes.size(); i++) {
                Optional<String> tag = dispatcher.awaitTag(members.get(i).portal, writes.get(i), outcomes.get(i));
                if (tag.isEmpty()) {
                    return i;
                }
                answer(members.get(i), tag.get(), writes.subList(i + 1, writes.size()));
            }
            return writes.size();
        } finally {
            // After a cancel, a time limit or a lost client, those that have not left stay unsent.
            outcomes.forEach(outcome -> outcome.cancel(false));
        }
    }

    private static void answer(Candidate member, String tag, List<LoneWrite> behind) {
        try {
            member.onDone.accept(tag);
        } catch (RuntimeException failure) {
            behind.forEach(LoneWrite::markPerhapsWritten);
            throw failure;
        }
    }
}
