package io.minitable.estimate;

import java.util.HashMap;
import java.util.Map;

/** The tails and limits that the source has given for one query, as they were at its watermark. */
public record SourceExtremes(Map<StoredColumn, ColumnTail> tails, Map<StoredColumn, ColumnLimits> limits) {
    /** With room for what surveys find. */
    public Findings asFindings() {
        Map<StoredColumn, ColumnTail.Summary> summaries = new HashMap<>();
        tails.forEach((column, tail) -> summaries.put(column, tail.summary()));
        return new Findings(summaries, limits, new HashMap<>(), new HashMap<>(), new HashMap<>(), false);
    }
}
