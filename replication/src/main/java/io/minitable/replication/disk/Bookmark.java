package io.minitable.replication.disk;

/**
 * How far a log had been synced.
 *
 * @param run random for each start of the process that wrote the log
 */
public record Bookmark(long run, long position) {}
