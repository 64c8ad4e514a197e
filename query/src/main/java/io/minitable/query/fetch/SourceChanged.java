package io.minitable.query.fetch;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.OptionalLong;

/** A query has read a sample at one timestamp, and rows of the source that were others then. */
@SuppressWarnings("serial")
public final class SourceChanged extends MinitableException {
    private final transient OptionalLong rightWatermark;

    SourceChanged(String table, long watermark, OptionalLong rightWatermark) {
        super(
                SqlState.SERIALIZATION_FAILURE,
                "table \"%s\" has no sample, and has changed between the watermark %d and when it was read"
                        .formatted(table, watermark),
                "Join it in the transaction's first query, or give it a 100% sample, which is read at the watermark.");
        this.rightWatermark = rightWatermark;
    }

    /** A later watermark at which the source had the rows that were read, if there is one. */
    public OptionalLong rightWatermark() {
        return rightWatermark;
    }
}
