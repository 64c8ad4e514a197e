package io.minitable.core;

/**
 * Something that the previous release would refuse or read differently, and so is used only from a cluster version on. A gate can be
 * deleted once {@link Build#oldest} has reached its version.
 */
public enum Gate {
    /** Locks on whole tables, whole commits in the place of their own locks, and gateways that ask each other who waits. */
    TRANSACTION_LOCKS(7),

    /** A part that is aborted in doubt is dropped before its rows are set aside, and small ones share a file. */
    LOGGED_DOUBTS(7),

    /** Views have a start, a rename ends its old name at the tablets, and a block names the views that it means. */
    NAME_INTERVALS(7),

    /** Gateways tell each other their users' ids, and what those keep in temporary tables. */
    USERS_BY_ID(7),

    /** The catalog lists the backups that schedules have taken. */
    SCHEDULED_BACKUPS(7),

    /** A history keeps its rows' commit timestamps, has dates apart from watermarks, and remembers its source. */
    HISTORY_RECORDS(7);

    private final int since;

    Gate(int since) {
        this.since = since;
    }

    public ClusterVersion since() {
        return new ClusterVersion(since);
    }

    public boolean isOpenAt(ClusterVersion active) {
        return active.number() >= since;
    }
}
