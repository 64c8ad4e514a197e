package io.minitable.tablet.replica;

import io.minitable.protocol.CommitId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The commits whose coordinators this server has lately heard from. Word at any tablet counts for all that are led here, so a commit over
 * many tablets needs only one renewal for each server. On the loop only.
 */
final class HeardCommits {
    private static final int MAX_COMMITS = 16_384;

    private final SequencedMap<CommitId, Long> latestWords = new LinkedHashMap<>();
    private long words;

    void hear(CommitId commit) {
        latestWords.putLast(commit, ++words);
        if (latestWords.size() > MAX_COMMITS) {
            latestWords.pollFirstEntry();
        }
    }

    /** Stands for the present, in a later call of {@link #wasHeardAfter}. */
    long mark() {
        return words;
    }

    boolean wasHeardAfter(CommitId commit, long mark) {
        return latestWords.getOrDefault(commit, 0L) > mark;
    }
}
