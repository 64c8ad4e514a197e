package io.minitable.client;

import java.util.List;

/** What {@link CommitAttempt#commit} came to. */
public sealed interface CommitResult {
    /** All that was staged has taken effect at this timestamp. If nothing was, it is the latest that the client has seen. */
    record Committed(long timestamp) implements CommitResult {}

    /** Some write of the last batch was not staged. The others are, and the attempt is still open. */
    record Missed(List<StageResult> results) implements CommitResult {}
}
