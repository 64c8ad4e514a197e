package io.minitable.core;

/**
 * Something that the previous release would refuse or read differently, and so is used only from a cluster version on. A gate can be
 * deleted once {@link Build#oldest} has reached its version.
 */
public enum Gate {
    /** Columns that keep a collation, and the collation "C" of {@code convert_from}. */
    COLLATIONS(6),

    /** Clients ask the controllers which tablets have moved. */
    ROUTE_NEWS(6),

    /** Commits that stage their rows on tablets, and take effect at one timestamp. */
    ATOMIC_COMMITS(6),

    /** The catalog tells tablets that were made again before they started from those that were forced. */
    UNSTARTED_TABLETS(6),

    /** Sample servers own the hash partitions of large results. */
    EXCHANGE(6),

    /** Shards send the difference from a watermark that the gateway names. */
    DIFFERENCES(6),

    /** The replicas of a tablet copy its tails from each other. Gateways are sent only the rows that are new, and ask through relays. */
    COPIED_TAILS(6),

    /** The keeper offers watermarks to gateways before it commits them, and confirms them afterwards. */
    OFFERED_WATERMARKS(6),

    /** The answers to reports and deliveries say what time the clock has reached. */
    PASSED_TIME(6),

    /** Gateways ask each other for the rows of {@code minitable.panels}. */
    PANEL_LISTS(6),

    /** Tablet servers tell each other of their delays, and elect against one that is late. */
    LATE_LEADERS(6),

    /** {@code minitable.sample = 'best'} as a role's setting, {@code minitable_rate} and {@code minitable_error}. */
    ROUGH_ANSWERS(6),

    /** Columns that samples leave out. */
    UNSAMPLED_COLUMNS(6),

    /** Tables that keep another's sample as it was at past times. */
    HISTORY(6),

    /** {@code ALTER TABLE ... ADD PRIMARY KEY}. */
    ADDED_KEYS(6),

    /** Views under a temporary name. */
    TEMPORARY_VIEWS(6),

    /** Tablets report their reads. */
    READ_RATES(6),

    /** Adding the sources that a view of release 0.4 lacks. */
    MIGRATED_VIEWS(6);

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
