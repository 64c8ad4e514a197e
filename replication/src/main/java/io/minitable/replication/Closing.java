package io.minitable.replication;

/** How far a leader's group has closed time. Groups that close together have equal ones, so one look serves them all. */
public interface Closing {
    /** A time that the {@link ReplicationHost#floor} of this leader and of every later one has reached, or 0. */
    long time();

    /** Whether the time may have stopped rising, so that the group has to be asked again. */
    boolean isOver();
}
