package io.minitable.replication.group;

/** What a host counts, in {@code minitable_replication_events_total}. */
enum Event {
    ELECTED,
    REJOINED,
    /** Joined without hearing from every member, since the group is younger than the process. */
    JOINED_AS_NEW,
    /** Joined without one of the voters, since it was made a learner after the process started. */
    JOINED_AS_LEARNER,
    /** Joined without a member, since its own disk is shown to hold all that the two promised. */
    JOINED_AS_VOUCHED_FOR,
    /** A silent peer was fenced. */
    FENCED,
    SUSPECTED,
    /** A peer was found to be far later than the others. */
    PEER_LATE,
    /** The process learned that it was restored with its memory. */
    REWOUND,
    MEMBERS_CHANGED,
    REMOVED,
    PARTED,
    FORCED,
    PROPOSAL_REFUSED,
    APPEND_DROPPED,
    ENTRIES_FETCHED,
    ENTRIES_RELOCATED,
    SNAPSHOT_INSTALLED,
    SNAPSHOT_REFUSED,
    SNAPSHOT_FAILED
}
