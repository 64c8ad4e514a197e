package io.minitable.replication.log;

import io.minitable.protocol.GroupPosition;
import java.util.ArrayList;
import java.util.List;

/** What a log's base remembers of the entries before it, so that a trimmed log does not match every history. */
final class TrimmedTerms {
    private static final int MAX_TERMS = 64;

    private TrimmedTerms() {}

    /** The earlier terms of the base that the last of these entries becomes. */
    static List<Long> before(GroupPosition base, List<Entry> trimmed) {
        List<Long> terms = new ArrayList<>(base.getEarlierTermsList());
        long latest = base.getTerm();
        for (Entry entry : trimmed) {
            if (entry.term() != latest) {
                terms.add(latest);
                latest = entry.term();
            }
        }
        return terms.subList(Math.max(0, terms.size() - MAX_TERMS), terms.size());
    }

    /** Whether an entry before the base can have had a term. */
    static boolean mayInclude(GroupPosition base, long term) {
        long oldest = base.getEarlierTermsCount() == 0 ? base.getTerm() : base.getEarlierTerms(0);
        return term < oldest
                || term == base.getTerm()
                || base.getEarlierTermsList().contains(term);
    }
}
