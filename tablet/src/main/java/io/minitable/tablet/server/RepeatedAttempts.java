package io.minitable.tablet.server;

import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Futures;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Gives a copy of an attempt the answer of the original. A tablet remembers what it has applied, but not what its server turned
 * away, and the client may have told its caller that such a write was not applied. On the loop only.
 */
final class RepeatedAttempts {
    private static final int MAX_ATTEMPTS = 4_096;

    private record Attempt(long clientId, long fingerprint, long sequence, int number) {}

    /** Those that are on their way, and the latest that were not applied whole. */
    private final LinkedHashMap<Attempt, CompletableFuture<WriteResponse>> answers = new LinkedHashMap<>();

    CompletableFuture<WriteResponse> answer(
            WriteRequest request, Function<WriteRequest, CompletableFuture<WriteResponse>> service) {
        if (request.getAttempt() == 0) {
            return service.apply(request);
        }
        var attempt = new Attempt(
                request.getClientId(), request.getFingerprint(), request.getSequence(), request.getAttempt());
        CompletableFuture<WriteResponse> answer = answers.get(attempt);
        if (answer == null) {
            int mutations = request.getMutationsCount();
            answer = Futures.done().thenCompose(_ -> service.apply(request));
            answers.put(attempt, answer);
            if (answers.size() > MAX_ATTEMPTS) {
                answers.pollFirstEntry();
            }
            answer.thenAccept(response -> {
                if (response.getCommitTimestampsCount() == mutations) {
                    answers.remove(attempt);
                }
            });
        }
        return answer;
    }
}
