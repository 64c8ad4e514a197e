package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.SampleView;
import io.minitable.sql.tree.Relation;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The age of one attempt's answer, from when the samples have been read until the first rows are sent. What the rows say of
 * it is never less than it is then. Most such columns are filled in last. Any other use is given an age with an allowance
 * for the time to come, and the answer is dropped if that was too short.
 */
final class AnswerAge {
    static final long FIRST_ALLOWANCE_MILLIS = 250;

    /** So much of an allowance must be left for sending the rows, once they are computed. */
    private static final long SENDING_MILLIS = FIRST_ALLOWANCE_MILLIS / 2;

    private final SampleView view;
    private final ReadSettings settings;
    private final AgeUses uses;
    private final Freshness atStart;
    private final long allowanceMillis;
    private final Function<Relation, @Nullable Object[]> local;

    /** The rows were computed from too small an age. */
    @SuppressWarnings("serial")
    static final class Understated extends MinitableException {
        private final long tookMillis;

        private Understated(long tookMillis) {
            super(
                    SqlState.TOO_STALE,
                    "the answer has grown %d ms older since minitable_age_ms() was computed".formatted(tookMillis),
                    "Select minitable_age_ms() as a column of its own, which is filled in as the rows are sent.");
            this.tookMillis = tookMillis;
        }

        /** One that should do for another attempt. */
        long allowanceMillis() {
            return tookMillis * 3 / 2 + FIRST_ALLOWANCE_MILLIS;
        }
    }

    /** {@code local} gives the one row of a query that reads no table. */
    AnswerAge(
            SampleView view,
            ReadSettings settings,
            Relation finalQuery,
            long allowanceMillis,
            Function<Relation, @Nullable Object[]> local) {
        this.view = view;
        this.settings = settings;
        this.uses = AgeUses.in(finalQuery);
        this.atStart = Freshness.ofAnswer(view, settings);
        this.allowanceMillis = allowanceMillis;
        this.local = local;
    }

    /** What the final query is run with. */
    Freshness assumed() {
        return atStart.olderBy(uses.needed().contains(AgeUses.AGE) ? allowanceMillis : 0);
    }

    /** The age once the first rows are computed. */
    Freshness whenComputed() {
        return requireAssumed(Freshness.ofAnswer(view, settings), SENDING_MILLIS);
    }

    /** The age when they are sent, which for a cursor can be much later. */
    Freshness whenSent() {
        return requireAssumed(Freshness.now(view, settings).requireAccepted(settings), 0);
    }

    private Freshness requireAssumed(Freshness now, long spareMillis) {
        if (uses.needed().contains(AgeUses.STALE) && now.isStale() && !atStart.isStale()) {
            throw SqlState.TOO_STALE.error(
                    "the answer became stale after minitable_stale() was computed as false",
                    "Run the query again, or raise minitable.max_staleness.");
        }
        long tookMillis = now.ageMillis() - atStart.ageMillis();
        if (uses.needed().contains(AgeUses.AGE) && tookMillis + spareMillis > allowanceMillis) {
            throw new Understated(tookMillis);
        }
        return now;
    }

    /** The values of the columns that are filled in last, by position, in the engine's forms. */
    Map<Integer, @Nullable Object> columnsAt(Freshness freshness) {
        Map<Integer, @Nullable Object> values = new HashMap<>();
        if (!uses.columns().isEmpty()) {
            var row = local.apply(PreparedQuery.withAge(uses.columnsQuery(), freshness));
            uses.columns().keySet().forEach(position -> values.put(position, row[values.size()]));
        }
        return values;
    }
}
