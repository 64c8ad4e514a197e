package io.minitable.replication.group;

/** What a host counts, in {@code minitable_replication_events_total}. */
enum Event {
    ELECTED,
    REJOINED,
    /** Joined without hearing from every member, since the group is younger than the process. */
    JOINED_AS_NEW,
    /** Joined without one of three voters, since it is only a learner and has the leader's log. */
    JOINED_AS_LEARNER,
    /** Joined without a member whose disk was emptied, since its own is shown to be no old copy. */
    JOINED_AS_VOUCHED_FOR,
    /** The process learned that it was restored with its memory. */
    REWOUND,
    MEMBERS_CHANGED,
    REMOVED,
    FORCED,
    PROPOSAL_REFUSED,
    APPEND_DROPPED,
    ENTRIES_FETCHED,
    ENTRIES_RELOCATED,
    SNAPSHOT_INSTALLED,
    SNAPSHOT_REFUSED,
    SNAPSHOT_FAILED
}
