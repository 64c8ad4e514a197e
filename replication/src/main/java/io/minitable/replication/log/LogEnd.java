package io.minitable.replication.log;

import io.minitable.protocol.GroupLogEnd;

/** The last entry of a log. Of two logs, the one with the greater end is the more complete. */
public record LogEnd(long term, long index) implements Comparable<LogEnd> {
    /** After every real end. */
    static final LogEnd UNKNOWN = new LogEnd(Long.MAX_VALUE, Long.MAX_VALUE);

    static final LogEnd NONE = new LogEnd(0, 0);

    public static LogEnd of(GroupLogEnd stored) {
        return stored.getIndex() == UNKNOWN.index ? UNKNOWN : new LogEnd(stored.getTerm(), stored.getIndex());
    }

    public GroupLogEnd stored() {
        return GroupLogEnd.newBuilder().setTerm(term).setIndex(index).build();
    }

    @Override
    public int compareTo(LogEnd other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    /** Whether no log can have both entries, since terms never fall along one. An entry of an unknown term, 0, excludes none. */
    boolean excludes(LogEnd other) {
        return term != 0
                && other.term != 0
                && ((other.index <= index && other.term > term) || (other.index >= index && other.term < term));
    }

    public boolean isAfter(LogEnd other) {
        return compareTo(other) > 0;
    }
}
