package io.minitable.client;

import io.minitable.core.MinitableException;
import org.jspecify.annotations.Nullable;

/**
 * What became of one write that was given to a {@link CommitAttempt}. One that is not staged is no part of the commit. If only its
 * condition failed, the attempt has locked its row, so a write that is computed from that row as it is now cannot miss again.
 *
 * @param refusal why the tablet would not take it, unless only its condition failed
 */
public record StageResult(boolean isStaged, @Nullable MinitableException refusal) {
    static final StageResult STAGED = new StageResult(true, null);
    static final StageResult MISSED = new StageResult(false, null);
}
