package io.minitable.tablet.state;

import io.minitable.core.MinitableException;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.LockedKey;
import java.util.List;

/** What became of one attempt at a request. Unless it was committed or staged, the attempt wrote nothing. */
public sealed interface WriteResult {
    /**
     * For each mutation its commit timestamp, 0 if its condition did not hold, or the negated number of its refusal. Those
     * that the entry had no room for are missing at the end.
     */
    record Committed(List<Long> timestamps) implements WriteResult {}

    /**
     * Answers a commit's stage or step, as the fields of a WriteResponse do.
     *
     * @param results as the timestamps of {@link Committed}
     */
    record Staged(List<Long> results, List<LockedKey> locked, CommitState state) implements WriteResult {}

    /** The requests before it in its entry have read as many bytes of rows as one entry may. */
    record LeftOut() implements WriteResult {}

    /** Some key is not the tablet's, or the node does not lead it. */
    record Elsewhere() implements WriteResult {}

    /** An earlier attempt may have been applied and forgotten, or the client only asks for the time. */
    record TooOld() implements WriteResult {}

    /** Its client has finished with this sequence number, or has used it for another request. */
    record SequenceTaken() implements WriteResult {}

    /** It has overtaken an earlier write of its client to one of its keys. */
    record TooEarly() implements WriteResult {}

    /** The leader's clock showed a time past its deadline. */
    record Late(long nowMicros) implements WriteResult {}

    record Refused(MinitableException error) implements WriteResult {}
}
