package io.minitable.client;

/** One write of a commit, and the table that it is for. */
public record TableWrite(Table table, Write write) {}
