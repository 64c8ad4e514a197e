package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.ShardWork;
import io.minitable.query.fetch.SourceChanged;
import io.minitable.query.gather.Rounds;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.sql.rewrite.Numbers;
import java.util.Optional;

/** Why an attempt at a query has failed, if another may do better. {@link QueryRun} has the remedy for each. */
enum RetryCause {
    /** The servers that held the query's own snapshot of the source have restarted. */
    SNAPSHOT_LOST(1),
    /** A sum of floats is infinite. That is no error if one of its values is. */
    OVERFLOW(1),
    /** A table without a sample, which keeps no old versions, has changed since the watermark. */
    SOURCE_CHANGED(4),
    /** Rows were computed from {@code minitable_age_ms()}, and the answer is older than that by now. */
    AGE_UNDERSTATED(2),
    /** The summaries of distinct counts or percentiles are too large for memory. */
    NO_ROOM(1),
    /** The attempt took so long that its answer would be stale. */
    OUTLASTED(3),
    /** The keeper did not confirm the watermark that it had offered. The query then takes no more offers. */
    UNCONFIRMED(Integer.MAX_VALUE),
    /** It waited long for another query's fetch of the same groups. {@link SampleAttempts} bounds these. */
    AGED(Integer.MAX_VALUE),
    /** A shard would not run it on the terms of its lane. The limit on waiting bounds these. */
    DECLINED(Integer.MAX_VALUE),
    /** No replica of some shard answered. The query's patience bounds these. */
    UNANSWERED(Integer.MAX_VALUE);

    private final int maxRetries;

    RetryCause(int maxRetries) {
        this.maxRetries = maxRetries;
    }

    int maxRetries() {
        return maxRetries;
    }

    /** Whether it says nothing of the rows at the attempt's watermark. */
    boolean isOfServers() {
        return this == UNCONFIRMED || this == OUTLASTED || this == AGED || this == DECLINED || this == UNANSWERED;
    }

    /** Empty if the failure is the query's result. */
    static Optional<RetryCause> of(MinitableException failure) {
        return Optional.ofNullable(
                switch (failure) {
                    case SourceChanged _ -> SOURCE_CHANGED;
                    case AnswerAge.Understated _ -> AGE_UNDERSTATED;
                    case Rounds.NoRoom _ -> NO_ROOM;
                    case QueryOffers.Unconfirmed _ -> UNCONFIRMED;
                    case ShardWork.Aged _ -> AGED;
                    case Freshness.Outlasted _ -> OUTLASTED;
                    case SampleFetcher.Unanswered _ -> UNANSWERED;
                    case MinitableException _ when failure.is(QueryMethods.DECLINED) -> DECLINED;
                    case MinitableException _ when failure.is(SqlState.SERIALIZATION_FAILURE) -> SNAPSHOT_LOST;
                    default -> Numbers.isOverflow(failure) ? OVERFLOW : null;
                });
    }
}
