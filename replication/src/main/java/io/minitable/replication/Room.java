package io.minitable.replication;

/** Whether a group's voters have room on their disks for its entries. */
public enum Room {
    ENOUGH,

    /** Only with voters that are silent would most have room. */
    AWAITED,

    /** Too many have none. */
    NONE
}
